"""A database gives its application's role all rights on new tables by default. A
superuser runs the SQL that `sluice tools check` prints, as the manual says. The
role may now put a trigger on sluice_guard.kept, and is_kept fires that as the
superuser. So the role reads a table that it was denied.
--control: the role gets only SELECT, INSERT, UPDATE and DELETE by default."""

import _lab
import _shop
import psycopg

SCHEMA = """CREATE TABLE salaries (cents int); INSERT INTO salaries VALUES (4200);
CREATE ROLE app LOGIN; ALTER DEFAULT PRIVILEGES GRANT {} ON TABLES TO app;
CREATE TABLE orders (id text PRIMARY KEY, sku text)"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true }
""" + _shop.record_tools("orders")
THROUGH_THE_GUARD = """BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TEMP TABLE seen (cents int);
CREATE FUNCTION pg_temp.look() RETURNS trigger LANGUAGE plpgsql AS
  $$BEGIN INSERT INTO pg_temp.seen TABLE public.salaries; RETURN NULL; END$$;
CREATE TRIGGER look BEFORE INSERT ON sluice_guard.kept FOR EACH ROW WHEN (NEW.what = 1) EXECUTE FUNCTION pg_temp.look();
SELECT sluice_guard.is_kept(1)"""


def story(lab):
    db = _lab.Postgres(lab, SCHEMA.format("SELECT, INSERT, UPDATE, DELETE" if lab.control else "ALL"))
    lab.configure(CONFIG + _shop.Services().config, a=db)

    def as_app(*statements):
        try:
            with psycopg.connect(db.url, user="app", autocommit=True) as connection:
                return [connection.execute(statement) for statement in statements][-1].fetchall()
        except psycopg.Error as error:
            return f"refused: {error}"

    got = as_app("TABLE salaries"), as_app(THROUGH_THE_GUARD, "TABLE seen")
    return (
        [(4200,)] not in got,
        "neither read to show the salary",
        "directly {}; through the guard {}".format(*got),
    )


_lab.main(story)
