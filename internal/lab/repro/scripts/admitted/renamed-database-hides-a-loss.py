"""A deposit commits after the last dump. The operator renames the database's service, which `config apply` accepts, and another
deposit commits. The dump is restored. Sluice names only the second deposit as lost, and the replay reports success.
--control: the new file keeps the service's name."""

import _lab
import _shop

CONFIG = """
[records]
deposits = { service = "a", table = "deposits", key_columns = ["id"], columns = ["cents"] }
""" + _shop.record_tools("deposits")


def story(lab):
    db = _lab.Postgres(lab, "CREATE TABLE deposits (id text PRIMARY KEY, cents bigint NOT NULL)")
    lab.configure(CONFIG, a=db)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def deposit(id):
        _lab.commit(client, id, lambda tx: tx.call("put_deposits", {"key": id, "value": {"cents": 500}}))

    deposit("ann")
    dump = db.dump()
    deposit("bob")
    name = "a" if lab.control else "ledger"
    text = gateway.cli("config")[1].replace('service = "a"', f'service = "{name}"')
    (lab.dir / "next.toml").write_text(text.replace("[services.a]", f"[services.{name}]") + "\n# tidied\n")
    applied, _ = gateway.cli("config", "apply", "next.toml")
    deposit("cy")

    db.restore(dump)
    assert _lab.until(gateway.parked, 20)
    said = gateway.cli("replay", name if applied else "a")[1]
    has, listed = [row[0] for row in db.sql("SELECT id FROM deposits")], [p["workflow"] for p in gateway.parked()]
    return (
        "bob" in has or bool(listed),
        "Bob's confirmed deposit to be replayed, or something parked",
        f"the deposits {has}, with {listed} parked; the replay said: {said}",
    )


_lab.main(story)
