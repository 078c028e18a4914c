"""A drain that waits for one workflow's keyless call aborts another workflow of the same worker (D54, N204).

The slow call takes 22 s, within --drain. The neighbour has a timeout of 19 s, needs 3 s, and has no keyless call.
--control sends no SIGTERM.
"""

import time

from _lab import Cluster, Stub, log_of, main, until
from launch import CONTROL

WORKER = """
import os, sluice, threading, time
client = sluice.Client(os.environ["SLUICE_GATEWAY"].split(","))
threading.Thread(target=lambda: client.run(lambda tx: tx.call("reserve", {}), id="slow")).start()

def neighbour(tx):
    tx.call("charge", {})
    time.sleep(3)

try:
    client.run(neighbour, id="neighbour", timeout=19)
    print("ENDED committed")
except sluice.SluiceError as e:
    print("ENDED", repr(e))
"""


def connected(c):
    """The node whose gateway has the worker's connection, which is the only one that is open."""
    with open("/proc/net/tcp") as table:
        ports = {int(row[1].split(":")[1], 16) for row in map(str.split, table) if row[3] == "01"}
    (node,) = (n for n in c.nodes if int(n.gateway.split(":")[1]) in ports)
    return node


def story():
    s = Stub()
    s.rule = lambda path, body: time.sleep(22) if path == "/reserve" else None
    c = Cluster(
        "".join(
            f'[services.{service}]\nurl="{s.url}"\ndedupe="{dedupe}"\nkey_lifetime="24h"\ndone="2xx"\ntimeout="25s"\n'
            f'[tools.{tool}]\nservice="{service}"\ntier="reversible"\nundo_leaves_trace=false\nresources=[]\n'
            f'request.path="/{tool}"\nundo.path="/undo-{tool}"\n'
            for service, dedupe, tool in (("cards", "key", "charge"), ("depot", "none", "reserve"))
        )
    )
    c.worker("w", WORKER)
    until("both calls reach their services", lambda: len(s.requests) == 2)
    if not CONTROL:
        connected(c).restart()
    until("the neighbour ends", lambda: "ENDED" in log_of("w"))
    time.sleep(1)
    ended, refunds = log_of("w").split("ENDED")[1].splitlines()[0].strip(), len(s.at("/undo-charge"))
    return ended == "committed" and not refunds, "the neighbour to commit", f"{ended}, with {refunds} refunds"


main(story)
