"""A primary and two standbys share a WAL archive. The primary dies, one standby
is promoted, and two workflows commit there and mail.
Then the other standby is promoted too, and gets timeline 3. Sluice leaves the
live server that has those commits, and parks them as lost.
--control: the second standby is not promoted."""

import _lab
import _shop

CONFIG = (
    '[records]\norders = { service = "a", table = "orders", key_columns = ["id"], columns = ["qty"] }\n'
    + _shop.record_tools("orders")
)


def story(lab):
    archive = lab.folder("archive")
    shared = dict(
        archive_mode="on",
        archive_command=f"cp %p {archive}/%f.new && mv {archive}/%f.new {archive}/%f",
        restore_command=f"cp {archive}/%f %p",
    )
    primary = _lab.Postgres(lab, "CREATE TABLE orders (id text PRIMARY KEY, qty bigint NOT NULL)", **shared)
    heir, rival = (_lab.Postgres(lab, follows=primary, **shared) for _ in range(2))
    web = _shop.Services()
    lab.configure(CONFIG + web.config + _lab.database("a", primary, heir, rival, lossy=True), a=primary)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def order(tx):
        tx.call("put_orders", {"key": tx.id, "value": {"qty": 1}})
        tx.call("mail", {"key": tx.id})

    _lab.commit(client, "o0", order)
    heir.catch_up(primary), rival.catch_up(primary)
    primary.process.stop(), heir.promote()
    _lab.commit(client, "o1", order), _lab.commit(client, "o2", order)
    assert _lab.until(lambda: len(web.made("mail")) == 3 and (archive / "00000002.history").exists(), 30)
    if not lab.control:
        rival.promote()
        assert rival.one("SELECT pg_walfile_name(pg_current_wal_lsn())").startswith("00000003")
    lost = _lab.until(lambda: [p for p in gateway.parked() if p.get("workflow") in ("o1", "o2")], 12)

    def look(tx):
        return tx.snapshot(lambda tx: tx.call("get_orders", {"key": "o1"}))

    reading = _lab.Later(lambda: client.run(look, id="look"))
    read = reading.get(8)
    return (
        not lost and (not read or read.value == {"qty": 1}),
        "Sluice stays on the live server that has o1 and o2, or stops and asks",
        f"the first promoted server is up with {[r[0] for r in heir.sql('SELECT id FROM orders ORDER BY 1')]}, mails {web.made('mail')}, "
        f"a snapshot of o1 gives {read.value if read else reading.error or 'no answer'}, parked {_shop.brief(lost)}",
    )


_lab.main(story)
