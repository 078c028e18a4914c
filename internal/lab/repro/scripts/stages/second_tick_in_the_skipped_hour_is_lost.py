"""Of the ticks in the hour that daylight saving skips, only the first runs an hour later.

It uses the SDK's test cluster, which can skip time. --control has one tick in that hour, and one after it.
"""

import json
import subprocess
from datetime import date, timedelta

from _rig import main

PROGRAM = """
import json, sys, sluice
from sluice.testing import Cluster
app, ran = sluice.App(sys.argv[2]), set()  # the fixture gives the app its own address

@app.workflow
def job(tx) -> None:
    ran.add(tx.id)

with Cluster(app, config="sluice.toml") as cluster:
    cluster.skip(int(sys.argv[1]) * 86400)
print(json.dumps(sorted(ran)))
"""


def test(rig, control):
    days = next(
        n for n in range(2, 400) if (d := date.today() + timedelta(n)).month == 3 and d.day > 24 and d.weekday() == 6
    )
    day = date.today() + timedelta(days)  # on which Berlin goes from 2:00 to 3:00
    times, utc = ("30 2,4", ["01:30", "02:30"]) if control else ("0,30 2", ["01:00", "01:30"])
    (rig.folder / "sluice.toml").write_text(
        f'[schedules.job]\ncron = "{times} {day.day} 3 *"\nzone = "Europe/Berlin"\n'
    )
    said = subprocess.run(
        [rig.python, "-c", PROGRAM, str(days + 2), rig.address("unused")],
        cwd=rig.folder,
        check=True,
        timeout=150,
        env=rig.env | {"SLUICE_BINARY": str(rig.binary)},
        stdout=subprocess.PIPE,
    ).stdout
    expected, got = [f"job@{day}T{t}:00Z" for t in utc], [id for id in json.loads(said) if str(day) in id]
    return got == expected, expected, got


main(test)
