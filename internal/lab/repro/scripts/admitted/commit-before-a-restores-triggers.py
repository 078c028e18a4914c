"""A dump that has every commit is restored with a plain `pg_restore --clean`. That makes the primary keys first, Sluice's among them,
then the other indexes, and the triggers and foreign keys last. While a large table's index is being built, Sluice takes the restore
for finished. A seat that was sold is sold again and mailed, past its unique index, and the trigger that bills it does not fire.
--control: the second sale comes after the restore."""

import _lab
import _shop

SCHEMA = """
CREATE TABLE archive AS SELECT md5(n::text) AS line FROM generate_series(1, 60000) n;
CREATE TABLE tickets (customer text PRIMARY KEY, seat text NOT NULL);
CREATE UNIQUE INDEX one_for_each_seat ON tickets (seat);
CREATE TABLE bills (customer text);
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.bills VALUES (NEW.customer); RETURN NEW; END';
CREATE TRIGGER bill AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION bill();
CREATE INDEX archive_lines ON archive (md5(repeat(line, 600)))  -- takes as long as an index of a few million rows
"""
CONFIG = """
[records]
tickets = { service = "a", table = "tickets", key_columns = ["customer"], columns = ["seat"] }
""" + _shop.record_tools("tickets")


def story(lab):
    db, web = _lab.Postgres(lab, SCHEMA), _shop.Services()
    lab.configure(CONFIG + web.config, a=db)
    gateway = _lab.Cluster(lab).gateway()
    client = gateway.client()

    def sell(customer, seat):
        def workflow(tx):
            tx.call("put_tickets", {"key": customer, "value": {"seat": seat}})
            tx.call("mail", {"key": customer})

        return _lab.attempt(client, customer, workflow)

    assert sell("ann", "1A") == "committed"
    dump = lab.folder("dumps") / "dump"
    db.tool("pg_dump", "-Fc", "-f", dump, db.url)
    restore = _lab.Later(db.tool, "pg_restore", "--clean", "--if-exists", "-d", db.url, dump)
    building = "SELECT count(*) FROM pg_stat_activity WHERE starts_with(query, 'CREATE INDEX archive_lines')"
    assert _lab.until(lambda: db.one(building), 30, 0.02), restore.error
    if lab.control:
        restore.get(60)
    ended = {"bob": sell("bob", "1A"), "cy": sell("cy", "2B")}
    restore.get(60)
    tickets, bills = db.sql("SELECT * FROM tickets ORDER BY 1"), db.sql("SELECT * FROM bills ORDER BY 1")
    return (
        ended["bob"] != "committed" and len(bills) == len(tickets),
        "one ticket for 1A, and a bill for each ticket",
        f"{ended}, tickets {tickets}, bills {bills}, parked {gateway.parked()}; pg_restore: {restore.error}",
    )


_lab.main(story)
