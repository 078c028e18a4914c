"""A snapshot reads Ann's wallet, and a rival then changes it. The caller sets Eve's wallet, which no snapshot has read.
That may fail, since they share a table, but must commit once the caller repeats the read, as the error says.
--control: the rival stays away."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE wallets (id text PRIMARY KEY, cents int, currency text DEFAULT 'EUR');
INSERT INTO wallets VALUES ('ann', 100), ('eve', 100);
CREATE TABLE currencies (currency text PRIMARY KEY, title text); INSERT INTO currencies VALUES ('EUR', 'euro');
CREATE FUNCTION empty(text) RETURNS void LANGUAGE sql AS 'UPDATE wallets SET cents = 0 WHERE id = $1';"""
READS = {
    "select": "SELECT cents FROM wallets WHERE id = $1",
    "join": "SELECT cents, title FROM wallets JOIN currencies USING (currency) WHERE id = $1",
}
WRITES = {
    "deposit": "UPDATE wallets SET cents = cents + 50 WHERE id = $1",
    "update": "UPDATE wallets SET cents = 0 WHERE id = $1",
    "upsert": "INSERT INTO wallets VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET cents = 0",
    "function": "SELECT empty($1)",
}
CONFIG = "".join(
    f'[tools.{name}]\nservice = "a"\nresources = ["wallet/{{key}}"]\n'
    f'request = {{ sql = "{sql}", params = ["{{key}}"] }}\n' + ('tier = "read"\n' if name in READS else "")
    for name, sql in (READS | WRITES).items()
)


def story(lab, control):
    db, client = _shop.start(lab, SCHEMA, CONFIG)

    def commits(read, write, repeats):
        name = f"{read}-{write}-{repeats}"

        def deposit(tx):
            tx.call("deposit", {"key": "ann"})

        def caller(tx):
            tx.snapshot(lambda view: view.call(read, {"key": "ann"}))
            assert control or database_lab.Later(lambda: client.run(deposit, id=f"rival-{name}")).get(30)
            if repeats:
                tx.call(read, {"key": "ann"})
            tx.call(write, {"key": "eve"})

        db.sql("UPDATE wallets SET cents = 100 WHERE id = 'eve' RETURNING id")
        (run := database_lab.Later(lambda: client.run(caller, id=name))).get(60)
        assert run.value or "repeat that very call" in str(run.error), run.error
        assert db.sql("SELECT cents FROM wallets WHERE id = 'eve'") == [(0 if run.value else 100,)]
        return bool(run.value)

    pairs = [("select", "update"), ("select", "upsert"), ("select", "function"), ("join", "update")]
    failed = [
        pair for pair in pairs if not commits(*pair, repeats=False) and (control or not commits(*pair, repeats=True))
    ]
    return not failed, "each write to Eve's wallet to commit", failed


database_lab.main(story)
