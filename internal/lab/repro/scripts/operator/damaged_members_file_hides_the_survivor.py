"""The last disk has a flipped bit in MEMBERS. Once its replica has started, `recover` calls it empty (N224).

Its log and its checkpoint are sound. --control flips no bit.
"""

import pathlib
import shutil
import time

from _lab import NEW, Cluster, commit, main, run
from launch import CONTROL


def story():
    c = Cluster("[records.orders]\n")
    commit(c, "w", ("orders.put", {"key": "a", "value": 1}))
    time.sleep(2)
    survivor, *others = c.nodes
    for n in c.nodes:
        n.kill()
    for n in others:
        shutil.rmtree(n.data)
    if not CONTROL:
        members = pathlib.Path(survivor.data, "data", "MEMBERS")
        text = bytearray(members.read_bytes())
        text[2] ^= 1
        members.write_bytes(text)
    survivor.start()  # as its supervisor would
    time.sleep(5)
    survivor.kill()
    done = run(
        NEW,
        "recover",
        "--id",
        1,
        "--data",
        survivor.data,
        "--replicas",
        "@" + c.roster(0),
        "--accept-loss",
        check=False,
    )
    if done.returncode:
        return False, "a recovery with the commit", done.text
    for n in c.nodes:
        n.start()
    for n in c.nodes:
        n.wait()
    state = c.post("GetOutcome", workflow="w")["state"]
    return state == "COMMITTED", "a recovery with the commit", state


main(story)
