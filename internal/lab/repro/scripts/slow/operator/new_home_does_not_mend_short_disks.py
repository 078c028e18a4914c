"""The three disks have 8% free. The operator adds a home if the refusal advises that, and otherwise makes room.
New workflows must then be taken again. The disks are tmpfs, in a mount namespace of the script's own.
--control: the operator makes room whatever the advice.
"""

import os
import sys

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv], os.environ | {"OWN_MOUNTS": "1"})
import shutil

from _lab import TMP, Cluster, main, run, say, until
from launch import CONTROL


def story():
    disks = [f"{TMP}/prod-0-{i}" for i in (1, 2, 3)]
    for disk in disks:
        os.mkdir(disk)
        run("mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "disk", disk)
    try:
        c = Cluster()
        numbers = iter(range(10**6))

        def begins():
            return [c.post("Begin", workflow=f"w{next(numbers)}", timeout=5) for _ in range(10)]

        for disk in disks:
            run("fallocate", "-l", shutil.disk_usage(disk).free - (32 << 20), f"{disk}/filler")
        until("new work is refused", lambda: all("attempt" not in b for b in begins()), 15)
        if CONTROL or "add a home" not in str(begins()):
            for disk in disks:
                os.remove(f"{disk}/filler")
        else:
            say(c.add_home().text)
        until("new work is taken", lambda: all("attempt" in b for b in begins()), 20, must=False)
        last = begins()
        taken = sum("attempt" in b for b in last)
        return taken == 10, "10 new workflows taken", f"{taken}: {str(last[0])[:250]}"
    finally:
        for disk in disks:
            run("umount", "-l", disk)


main(story)
