"""A snapshot reads Ann's wallet, and a rival then changes it. The caller sets Eve's wallet, which no snapshot has read.
That fails if the write is an upsert or a function, or if the read has a join. --control: the rival stays away."""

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
    _, client = _shop.start(lab, SCHEMA, CONFIG)

    def commits(read, write):
        def deposit(tx):
            tx.call("deposit", {"key": "ann"})

        def caller(tx):
            tx.snapshot(lambda view: view.call(read, {"key": "ann"}))
            assert control or database_lab.Later(lambda: client.run(deposit, id=f"rival-{read}-{write}")).get(30)
            tx.call(write, {"key": "eve"})

        (run := database_lab.Later(lambda: client.run(caller, id=f"{read}-{write}"))).get(60)
        assert run.value or "snapshot" in str(run.error), run.error
        return bool(run.value)

    pairs = [("select", "update"), ("select", "upsert"), ("select", "function"), ("join", "update")]
    failed = [pair for pair in pairs if not commits(*pair)]
    return not failed, "no write to Eve's wallet to fail", failed


database_lab.main(story)
