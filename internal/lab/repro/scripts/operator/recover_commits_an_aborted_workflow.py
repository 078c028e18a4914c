"""`sluice recover` turns a workflow that had aborted, and been refunded, into a
commit. Nothing is parked or reported (B10, B12, B1, D3).

The leader is cut off with a commit in its log that no other replica has. The
majority aborts that attempt, refunds its charge
and says so. The two are then lost, and the old leader is recovered. --control sends no Commit to the cut-off leader.
"""

import shutil
import socket
import threading
import time

from _lab import NEW, Cluster, Node, Stub, begin, main, parked, run, say, spawn, until, write
from launch import CONTROL
from ports import free_port


class Wire:
    """A TCP proxy from one node to another's replica."""

    def __init__(self, to):
        self.to, self.cut, self.open = to, False, []
        self.listener = socket.create_server(("127.0.0.1", free_port()))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            a, _ = self.listener.accept()
            try:
                b = socket.create_connection(("127.0.0.1", int(self.to.split(":")[1])))
            except OSError:
                a.close()
                continue
            for x, y in ((a, b), (b, a)):
                x.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=(x, y), daemon=True).start()

    def copy(self, a, b):
        try:
            while data := a.recv(65536):
                if not self.cut:
                    b.sendall(data)
            b.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def story():
    s, wires, direct = Stub(), {}, Node.start

    def through_wires(n):
        for other in n.c.groups[0]:
            if other is not n:
                wires[n.id, other.id] = Wire(other.peer)
        mine = write(
            f"roster-{n.id}",
            ",".join(f"{o.id}={o.peer if o is n else wires[n.id, o.id].address}" for o in n.c.groups[0]),
        )
        n.p = spawn(
            n.name,
            [
                NEW,
                "serve",
                "--cluster",
                "prod",
                "--id",
                str(n.id),
                "--data",
                n.data,
                "--replicas",
                "@" + mine,
                "--listen",
                n.gateway,
                *n.c.gateway_flags,
            ],
        )

    Node.start = through_wires
    c = Cluster(f'''
[services.cards]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.charge]
service = "cards"
tier = "reversible"
undo_leaves_trace = false
resources = ["card/{{card}}"]
request.path = "/charge"
undo = {{ path = "/refund", body.id = "{{@result.id}}" }}
[records.wallets]
[tools.get]
records = "wallets"
op = "get"
key = "{{key}}"
[tools.put]
records = "wallets"
op = "put"
key = "{{key}}"
value = "value"
''')
    Node.start = direct
    leader = c.nodes[int(c.json("status")["leader"]) - 1]
    others = [n for n in c.nodes if n is not leader]
    attempt, _ = begin(
        c,
        "top-up",
        ("charge", {"card": "ada", "amount": 500}),
        ("put", {"key": "ada", "value": 500}),
        via=leader,
        timeout_ms=6000,
    )
    time.sleep(0.5)
    for ends, wire in wires.items():
        wire.cut = leader.id in ends
    if not CONTROL:
        try:
            say("the Commit:", c.post("Commit", leader, timeout=2, workflow="top-up", attempt=attempt, calls=2))
        except OSError:
            say("the Commit is not answered")
    until("the refund", lambda: s.at("/refund"))
    before = c.post("GetOutcome", others[0], workflow="top-up")
    say("the majority says:", before)
    assert before["state"] == "ABORTED"
    for n in c.nodes:
        n.kill()
    for n in others:
        shutil.rmtree(n.data)
    print(
        run(
            NEW, "recover", "--id", leader.id, "--data", leader.data, "--replicas", "@" + c.roster(0), "--accept-loss"
        ).text
    )
    for n in c.nodes:
        n.start()
    for n in c.nodes:
        n.wait()
    c.open()
    after = c.post("GetOutcome", workflow="top-up")["state"]
    attempt, answers = begin(c, "look", ("get", {"key": "ada"}))
    looked = c.post("Commit", workflow="look", attempt=attempt, calls=1)["outcome"]["state"]
    wallet = answers[0]["answer"].get("value") if looked == "COMMITTED" else None
    listed = parked(c)
    return (
        after != "COMMITTED" and wallet is None and (looked == "COMMITTED" or bool(listed)),
        "the refunded workflow to stay aborted with no credit, or to be parked and withheld",
        f"{after}, a wallet of {wallet}, {[a['path'] for a in s.applied]} at the service, and {len(listed)} parked",
    )


main(story)
