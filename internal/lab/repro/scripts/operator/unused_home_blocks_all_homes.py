"""A backup from between `homes add` and the home's first answer restores to a
cluster that can never have a home (N215, N208, D49).

The home is added while it cannot reach the orderer, so the backup leaves it
out. --control takes the backup before `homes add`.
"""

import shutil
import socket

from _lab import NEW, Cluster, main, run, say, until, write
from launch import CONTROL
from ports import free_port


def story():
    c = Cluster("[records.orders]\n")
    home = c.found(1, NEW)
    roster, nowhere = c.roster, write("nowhere", ",".join(f"{i}=127.0.0.1:{free_port()}" for i in (1, 2, 3)))
    held = [socket.socket() for _ in range(3)]  # these ports stay ours, and take no connection
    for sock, entry in zip(held, open(nowhere).read().split(","), strict=False):
        sock.bind(("127.0.0.1", int(entry.rsplit(":", 1)[1])))
    c.roster = lambda group: roster(group) if group else nowhere
    for n in home:
        n.restart()
    c.roster = roster
    backup = CONTROL and c.backup()
    say(c.cli("homes", "add", 1, "@" + c.roster(1), "--timeout", "4s", check=False).text)
    backup = backup or c.backup()
    for n in c.groups.pop(1):
        n.kill()
        shutil.rmtree(n.data)
    c.restore(backup)
    c.groups[1] = home
    for n in home:
        n.start()
    founded = until("", lambda: run(NEW, "found", home[0].peer, check=False).returncode == 0, 8, must=False)
    if founded:
        for n in home:
            n.wait()
    else:
        say(run(NEW, "found", home[0].peer, check=False).text)
        c.found(2, NEW)
    number = 1 if founded else 2
    say(c.cli("homes", "add", number, "@" + c.roster(number), check=False).text)
    print(c.cli("homes", check=False).text)
    used = sum(bool(h.get("in_use")) for h in c.post("GetStatus", members=True).get("homes", []))
    return (
        used > 0,
        "a new home to come into use after the restore",
        f"{used} in use, and home 1 was {'founded' if founded else 'refused'}",
    )


main(story)
