"""One role owns a database, is Sluice's role, and takes the nightly pg_dump. A
superuser runs the SQL that `sluice tools check` prints, as the manual says. The
dump then fails on the guard's sequence. A dump of the shop's schema alone
succeeds, but cannot be restored, since its triggers need the guard.
--control: the SQL is not run."""

import _lab
import _shop

SCHEMA = """CREATE ROLE shop LOGIN; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop;
CREATE TABLE orders (id text PRIMARY KEY, sku text)"""
CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["sku"], own_keys = true }
""" + _shop.record_tools("orders")


def story(lab):
    db = _lab.Postgres(lab, SCHEMA)
    url = db.url.replace("postgres@", "shop@")
    if not lab.control:
        lab.configure(CONFIG + _shop.Services().config + _lab.database("a", db).replace(db.url, url), a=db)

    def copy(name, *flags):
        db.sql(f"CREATE DATABASE {name} OWNER shop")
        try:
            dump = db.tool("pg_dump", "--clean", "--if-exists", "--no-owner", *flags, url)
            db.tool(
                "psql", "-Xq1", "-v", "ON_ERROR_STOP=1", "-f", "-", url.replace("/postgres?", f"/{name}?"), input=dump
            )
        except AssertionError as error:
            return str(error).splitlines()[0]
        return "copied"

    got = copy("whole"), copy("part", "--schema=public")
    return got == ("copied", "copied"), "both to be copied", "the database: {}; its schema: {}".format(*got)


_lab.main(story)
