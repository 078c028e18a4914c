"""Cases about PostgreSQL's sessions, standbys and old primaries."""

import subprocess
import time
from functools import partial
from signal import SIGCONT, SIGSTOP

from cluster import GATEWAYS, until
from databases import url_of
from directed.desk import Json, eventually, expect, meanwhile, together

from .scene import Scene
from .stories import left, stocked

LITTER = """
CREATE ROLE guest;
CREATE TABLE found (litter text[]);
CREATE FUNCTION keep_a_cursor() RETURNS void LANGUAGE sql AS 'DECLARE kept CURSOR WITH HOLD FOR SELECT 1';
CREATE FUNCTION litter() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO found SELECT array_remove(ARRAY[nullif(current_setting('shop.tenant', true), ''),
    nullif(current_setting('work_mem'), '4MB'), nullif(current_user::text, 'postgres'),
    (SELECT min(name) FROM pg_cursors WHERE name = 'kept'), to_regclass('pg_temp.scrap')::text], NULL);
  SET shop.tenant = 'ada';
  SET work_mem = '5MB';
  CREATE TEMP TABLE IF NOT EXISTS scrap ();
  PERFORM keep_a_cursor();
  SET ROLE guest;
END $$;
GRANT ALL ON found TO guest;
"""
ASYNCHRONOUS = "ALTER SYSTEM RESET synchronous_standby_names; SELECT pg_reload_conf()"
LITTERS = 'service = "db", resources = [], request.sql = "SELECT litter()"'
WORDS = {
    "[runtime]\n": '[runtime]\nrelay_lease = "8s"\n',
    'timeout = "4s", retry_timeout = "8s"': 'timeout = "10s", retry_timeout = "12s"',
    "[tools]\n": f"""[tools]
litter = {{ {LITTERS} }}
litter_later = {{ {LITTERS}, tier = "irreversible", never_refuses = true, schema.additionalProperties = true }}
litter_now = {{ {LITTERS}, tier = "reversible", undo_leaves_trace = false, undo.sql = "SELECT 1" }}
note = {{ service = "db", tier = "reversible", undo_leaves_trace = false, resources = [], \
request = {{ sql = "INSERT INTO sent VALUES ($1)", params = ["{{key}}"] }}, \
undo = {{ sql = "DELETE FROM sent WHERE memo = $1", params = ["{{key}}"] }} }}
""",
}


def littered_sessions(s: Scene) -> Json:
    expect(s.c.sql(LITTER).stderr, "")
    tools, told = ["litter", "litter_later", "litter_now"] * 4, set()
    for _ in range(5):
        told.update(together(*(partial(s.once, tool) for tool in tools)))
    s.drain()
    return {
        "told": sorted(told),
        "ran": int(s.c.sql("SELECT count(*) FROM found").stdout),
        "found": s.c.sql("SELECT DISTINCT unnest(litter) FROM found").stdout.split(),
    }


def cancelled_wait(s: Scene) -> Json:
    db = s.c.databases[0]
    stocked(s, "unsynced")
    expect(s.once("take", "unsynced"), "COMMITTED")
    a = s.calling("unsynced", "take", "mail")
    s.c.cut("probe", [db.standby], [db.primary])
    commit = meanwhile(a.commit)
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    eventually(lambda: s.c.sql(cancel) and left(s, "unsynced") == 8)
    until(lambda: s.c.sql(cancel) and commit.done(), 6)
    early = [commit.done(), s.service.made("unsynced")]
    s.c.cut("probe")
    told = commit.result()
    s.drain()
    return {"meanwhile": early, "then": [told, left(s, "unsynced"), s.service.made("unsynced")]}


def lagging_standby(s: Scene) -> Json:
    """One gateway's url leads to the standby first, and does not ask for a server that takes writes."""
    c, db = s.c, s.c.databases[0]
    stocked(s, "lagging")
    c.cut("probe", [db.standby], [db.primary])
    expect(c.sql("SET synchronous_commit = local; UPDATE stock SET qty = 3 WHERE key = 'lagging'").stderr, "")
    c.commands["g1"][1]["LAB_POSTGRES"] = url_of(",".join(c.link("g1", host) for host in (db.standby, db.primary)))
    s.bounce("g1", down=0)
    seen = s.calling("lagging").read("count", "lagging")
    c.cut("probe")
    return {"read": seen}


def old_primary(s: Scene) -> Json:
    """After a promotion every node restarts, and can reach only the old primary, which still takes writes."""
    c, db = s.c, s.c.databases[0]
    stocked(s, "split")
    expect(s.once("take", "split"), "COMMITTED")
    c.sql(ASYNCHRONOUS)
    db.promote()
    eventually(lambda: all("failed over" in c.tail(name) for name in GATEWAYS if s.open(gateway=name).call("count")))
    expect(s.once("take", "split"), "COMMITTED")
    return restart_beside_the_other_server(s)


def restart_beside_the_other_server(s: Scene) -> Json:
    c = s.c
    c.cut("probe", GATEWAYS, [c.databases[0].primary])
    s.restart_every_node()
    told = together(*(partial(s.once, tool, "split") for tool in ("count", "take")))
    c.cut("probe")
    eventually(lambda: s.once("take", "split") == "COMMITTED")
    return {"used": "COMMITTED" in told, "left": left(s, "split"), "parked": c.insist("ListParked")["parked"]}


def rival_primary(s: Scene) -> Json:
    """Follows old_primary. That server is promoted too, and so gets the same timeline as its successor."""
    c, db = s.c, s.c.databases[0]
    c.kill(db.standby)
    (c.folder / db.standby / "standby.signal").touch()
    c.start(db.standby)
    ready = [c.tools.postgres / "pg_isready", "-qd", url_of(c.address(db.standby))]
    eventually(lambda: subprocess.run(ready).returncode == 0)
    db.administer("pg_ctl", "promote", "-D", c.folder / db.standby)
    return restart_beside_the_other_server(s)


def higher_rival(s: Scene) -> Json:
    """Follows rival_primary. That server is promoted once more, and so has the highest timeline."""
    return rival_primary(s)


def late_word_of_an_old_primary(s: Scene) -> Json:
    """A gateway is paused with a statement's answer unread. The primary dies, and its standby lacks that statement.
    The gateway wakes once the others have audited the standby, and cannot reach that server itself.
    """
    c, db = s.c, s.c.databases[0]

    def accounted() -> int:
        return int(c.sql("SELECT count(*) FROM sent WHERE memo = 'late'").stdout) + len(s.parked(a))

    expect(s.calling("first", "note").commit(), "COMMITTED")
    for name in GATEWAYS:
        s.open(gateway=name).read("count", "q1")
    c.cut("probe", ["g1", db.primary], [db.standby])
    call = meanwhile((a := s.open()).call, "note", "late")
    eventually(lambda: c.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'").stdout)
    c.signal(SIGSTOP, "g1")
    c.sql(ASYNCHRONOUS)
    eventually(accounted)
    time.sleep(0.2)
    c.kill(db.primary)
    db.promote()
    time.sleep(2)
    c.signal(SIGCONT, "g1")
    told = a.commit() if call.result() == "OK" else a.abort()
    until(lambda: accounted() == (told == "COMMITTED"), 20)
    return {"end": [told, accounted()]}
