"""One flipped bit in data/MEMBERS keeps a replica from ever starting, and it blames the flags (D4).

--control flips a bit of the log in its place, which is set aside and rebuilt.
"""

from _lab import NEW, Cluster, log_of, main, run, until
from launch import CONTROL


def story():
    c = Cluster("[records.orders]\n")
    n = c.nodes[2]
    n.kill()
    with open(n.data + ("/data/log/0000000000000001.log" if CONTROL else "/data/MEMBERS"), "r+b") as f:
        byte = f.read(1)[0]
        f.seek(0)
        f.write(bytes([byte ^ 0x20]))
    n.start()
    until(
        "it exits or catches up",
        lambda: n.p.poll() is not None or run(NEW, "replica", n.peer, check=False).returncode == 0,
    )
    return (
        n.p.poll() is None,
        "the replica to catch up",
        "that" if n.p.poll() is None else log_of(n.name).splitlines()[-1],
    )


main(story)
