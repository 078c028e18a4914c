"""Production's backup is restored under the name "staging", as
docs/operations.md advises, while production runs on. The first workflow that
is run on staging writes production's database and mails through production's service.
Production's next workflow then shows whether its lane has stopped.
--control: staging is first given a database and a mail service of its own."""

import time

import _lab
import _shop

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
""" + _shop.take_tool("take", "stock", "qty")


def story(lab):
    db = _lab.Postgres(
        lab, "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 10)"
    )
    web = _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    cluster = _lab.Cluster(lab, "prod")
    production = cluster.gateway()
    client = production.client()

    def sell(tx):
        tx.call("take", {"key": "pallet", "n": 1})
        tx.call("mail", {"key": tx.id})

    _lab.commit(client, "real-1", sell)
    assert _lab.until(lambda: web.made("mail"), 20)
    time.sleep(2)  # so that the backup owes nothing
    staging = _lab.Cluster(lab, "staging", cluster.backup()).gateway(file=False, wait=lab.control)
    if lab.control:
        own = _lab.Postgres(lab)
        own.restore(db.dump())
        (lab.dir / "staging.toml").write_text(
            staging.cli("config")[1].replace(db.url, own.url).replace(web.url, _shop.Services().url)
        )
        applied, said = staging.cli("config", "apply", "staging.toml")
        assert applied, said
    test = _lab.attempt(staging.client(), "test", sell, 20)
    _lab.until(lambda: "test" in web.made("mail"), 3)
    stock, mails = db.one("SELECT qty FROM stock"), web.made("mail")
    real = _lab.attempt(client, "real-2", sell, 15)
    return (
        (stock, mails, real) == (9, ["real-1"], "committed"),
        "production keeps stock 9 and its one mail, and its next workflow commits",
        f"staging's test: {test}; production has stock {stock} and mails {mails}; its next workflow: {real}; it has parked {_shop.brief(production.parked())}",
    )


_lab.main(story)
