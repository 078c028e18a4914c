"""A service accepts lost commits. Its listed standby lacks 42 MiB of them when the primary dies. The operator takes the dead primary out
of the url, and promotes the standby. Sluice forgets the oldest of those commits before it has named them.
--control: the url stays."""

import os
import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
scans = { service = "a", table = "scans", key_columns = ["id"], columns = ["image"] }
""" + _shop.record_tools("scans")
COMMITS = 740


def story(lab, control):
    client, db = _shop.start(
        lab, CONFIG, gateways=4, standby="async", lossy="a", a="CREATE TABLE scans (id text PRIMARY KEY, image text)"
    )

    for name in lab.gateways[1:]:  # so that they look at the standbys at different times in each second
        lab.kill(name, number=signal.SIGTERM), lab.start(name), time.sleep(0.25)

    def put(*ids):
        for id in map(str, ids):
            arguments = {"key": id, "value": {"image": os.urandom(30_000).hex()}}
            assert _shop.attempt(client, id, lambda tx: tx.call("put_scans", arguments) and None, 20) == "committed"
        return True

    put("first"), time.sleep(3), lab.kill(db.standby, number=signal.SIGINT)
    assert all([each.get(90) for each in [database_lab.Later(put, *range(i, COMMITS, 4)) for i in range(4)]])
    lab.kill(db.primary, number=signal.SIGQUIT), lab.start(db.standby)
    assert database_lab.until(lambda: db.tries("SELECT 1", db.standby), 20)
    if not control:
        (lab.dir / "next.toml").write_text(lab.cli("config")[1].replace("${PG_A}", db.url("", [db.standby])))
        print(lab.cli("config", "apply", lab.dir / "next.toml")[1])
    time.sleep(4), db.promote()
    assert database_lab.until(lambda: lab.ask("ListParked", limit=1).get("parked"), 30, 1)
    time.sleep(8)
    said = lab.cli("replay", "a", patience=60)[1]
    rows = db.sql("SELECT count(*) - 1 FROM scans")[0][0]
    status = [line for line in lab.cli("status")[1].splitlines() if line.startswith("effects")]
    return rows == COMMITS, f"all {COMMITS} lost commits named and replayed", f"{rows} rows, {status}: {said}"


database_lab.main(story)
