"""A trigger adds each new line to its cart's total, and notes that line in the same UPDATE. A snapshot reads only the total,
and a rival inserts a line. The caller's own INSERT fails, and says to repeat that read. It must commit once it does.
--control: the trigger does the two in two statements."""

import _shop
import database_lab

SCHEMA = """CREATE TABLE carts (id text PRIMARY KEY, total int, last text); INSERT INTO carts VALUES ('c', 0);
CREATE TABLE lines (id text PRIMARY KEY, cart text, cents int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
$$BEGIN UPDATE carts SET total = total + NEW.cents, last = NEW.id WHERE id = NEW.cart; RETURN NULL; END$$;
CREATE TRIGGER note AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION note();"""
CONFIG = """
[tools.total]
service = "a"
tier = "read"
resources = ["cart/{id}"]
request = { sql = "SELECT total FROM carts WHERE id = $1", params = ["{id}"] }

[tools.line]
service = "a"
resources = ["line/{id}"]
request = { sql = "INSERT INTO lines VALUES ($1, 'c', 5)", params = ["{id}"] }
"""


def story(lab, control):
    apart = SCHEMA.replace(", last =", " WHERE id = NEW.cart; UPDATE carts SET last =")
    db, client = _shop.start(lab, apart if control else SCHEMA, CONFIG)

    def total(tx):
        return tx.call("total", {"id": "c"})

    def error_of(key, repeats):
        def rival(tx):
            tx.call("line", {"id": f"beside-{key}"})

        def work(tx):
            tx.snapshot(total)
            assert database_lab.Later(lambda: client.run(rival, id=f"rival-{key}")).get(30)
            if repeats:
                total(tx)
            tx.call("line", {"id": key})

        (run := database_lab.Later(lambda: client.run(work, id=key))).get(60)
        assert not run.is_alive()
        return run.error

    refusal, error = error_of("blind", repeats=False), error_of("advised", repeats=True)
    cart = db.sql("SELECT total, last FROM carts")
    right = "repeat that very call" in str(refusal) and not error and cart == [(15, "advised")]
    return right, "a refusal, and a commit after the read", (refusal, error, cart)


database_lab.main(story)
