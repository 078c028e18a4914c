"""A program above READ COMMITTED closes an account that has no orders, while somebody who has read the account inserts an order.

That somebody is a plain transaction, an ordinary commit of Sluice's, or a promise. The program's snapshot is older than the order, and it
either waits for the account's lock or comes after it. Sluice is right if the program goes wrong beside it only where it does beside the plain
transaction too, and if it never does once it locks the orders before its snapshot.
--binary PATH runs another build. --control: the program is at READ COMMITTED."""

import itertools
import sys

import _closing
import _lab
import _shop

# An ordinary commit stays open for as long as the script has an advisory lock.
STALL = """; CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    WHILE NOT pg_try_advisory_xact_lock_shared(1) LOOP PERFORM pg_sleep(0.02); END LOOP; RETURN new; END $$;
CREATE TABLE slow_orders (LIKE orders INCLUDING ALL); CREATE TRIGGER stall AFTER INSERT ON slow_orders FOR EACH ROW EXECUTE FUNCTION stall()"""
SLOW = 'slow_orders = { service = "a", table = "slow_orders", key_columns = ["id"], columns = ["customer"] }'


def story(lab):
    if "--binary" in sys.argv:
        lab.binary = sys.argv[sys.argv.index("--binary") + 1]
    db, web = _lab.Postgres(lab, _closing.SCHEMA + STALL), _shop.Services()
    config = _closing.CONFIG.replace("[records]", "[records]\n" + SLOW) + _shop.record_tools("slow_orders")
    lab.configure(config + web.config, a=db)
    client, gate, names = _lab.Cluster(lab).gateway().client(), db.connect(), map("c{}".format, itertools.count())

    def waits(what):
        return db.one(f"SELECT count(*) FROM pg_stat_activity WHERE {what}")

    def play(writer, level, timing, safe):
        name, table = next(names), "orders" if writer == "promise" else "slow_orders"
        db.sql(f"INSERT INTO customers VALUES ('{name}', true)")

        def order(tx):
            assert tx.call("get_customers", {"key": name})["open"]
            tx.call(f"put_{table}", {"key": name, "value": {"customer": name}})
            if writer == "promise":
                tx.call("book", {"key": name})

        plain = f"BEGIN; SELECT FROM customers WHERE name = '{name}' FOR SHARE; INSERT INTO {table} VALUES ('{name}', '{name}'); COMMIT"
        close = f"""SELECT FROM customers WHERE name = '{name}' FOR UPDATE;
            UPDATE customers SET open = false WHERE name = '{name}' AND NOT EXISTS (SELECT FROM {table} WHERE customer = '{name}'); COMMIT"""
        begin = f"BEGIN ISOLATION LEVEL {level};" + f"LOCK TABLE {table} IN SHARE MODE;" * safe
        with db.connect() as other:
            pid = other.info.backend_pid
            if timing == "after":
                other.execute(begin + "SELECT")
            web.slow, _ = True, gate.execute("SELECT pg_advisory_lock(1)")
            ordering = _lab.Later(db.sql, plain) if writer == "plain" else _lab.Later(_lab.commit, client, name, order)
            assert _lab.until(lambda: name in web.made("book") or waits("wait_event = 'PgSleep'"), 20, 0.02), (
                ordering.error
            )
            if timing == "waits":
                closing = _lab.Later(other.execute, begin + close)
                assert _lab.until(lambda: waits(f"wait_event_type = 'Lock' AND pid = {pid}") or closing.error, 20, 0.02)
            web.slow, _ = False, gate.execute("SELECT pg_advisory_unlock(1)")
            ordering.get(30)
            if timing == "after":
                closing = _lab.Later(other.execute, close)
            closing.get(30)
            other.execute("ROLLBACK")
        assert db.one(f"SELECT count(*) FROM {table} WHERE id = '{name}'") == 1, ordering.error
        return not db.one(f"SELECT open FROM customers WHERE name = '{name}'")

    levels = ["READ COMMITTED"] if lab.control else ["REPEATABLE READ", "SERIALIZABLE"]
    ways = [("waits", False), ("after", False), ("waits", True)]
    skewed = {
        (w, lv, *way) for w in ("plain", "commit", "promise") for lv in levels for way in ways if play(w, lv, *way)
    }
    wrong = [case for case in skewed if case[3] or ("plain", *case[1:]) not in skewed]
    return not wrong, "no skew that a plain transaction prevents, and none after the lock", f"skews in {sorted(skewed)}"


_lab.main(story)
