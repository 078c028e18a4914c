"""New functions are not public in this database. An administrator runs what `sluice tools sql` prints for a plain role, and `tools check` passes.
Orders must then commit. --control: functions are public, as by default.
"""

from _lab import Cluster, Postgres, Stub, main, run, say, until, write
from _store import SCHEMA, config, state, submit, work
from launch import CONTROL
from launch import SLUICE as NEW


def story():
    pg, stub = Postgres(), Stub()
    pg.sql("postgres", "CREATE ROLE app LOGIN")
    pg.create(
        "shop",
        SCHEMA
        + "GRANT ALL ON ALL TABLES IN SCHEMA public TO app;"
        + "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;" * (not CONTROL),
    )
    file = write("checked.toml", text := config(pg, stub, pg.url("shop").replace("sluice@", "app@")))
    pg.sql("shop", run(NEW, "tools", "sql", file, "shop", check=False).stdout)
    say(run(NEW, "tools", "check", file).text.splitlines()[-1])
    c = Cluster(text)
    work(c)
    submit(c, "take", "order")
    until("the order", lambda: state(c, "order")["state"] == "COMMITTED", 20, must=False)
    end = state(c, "order")
    return end["state"] == "COMMITTED", "a commit", f"{end['state']}: {end.get('reason')}"


main(story)
