"""A cluster whose leader can be cut off, and then recovered as the lone survivor."""

import contextlib
import shutil
import socket
import threading

from _lab import NEW, Cluster, Node, parked, run, spawn, write
from ports import free_port


class Wire:
    """A TCP proxy from one node to another's replica."""

    def __init__(self, to):
        self.to, self.cut = to, False
        self.listener = socket.create_server(("127.0.0.1", free_port()))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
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


class CuttableCluster(Cluster):
    def __init__(self, config):
        self.wires, direct = {}, Node.start
        Node.start = lambda n: self.start_through_wires(n)
        super().__init__(config)
        Node.start = direct
        self.leader = self.nodes[int(self.json("status")["leader"]) - 1]
        self.others = [n for n in self.nodes if n is not self.leader]

    def start_through_wires(self, n):
        roster = [f"{n.id}={n.peer}"]
        for other in self.groups[0]:
            if other is not n:
                wire = self.wires[n.id, other.id] = Wire(other.peer)
                roster.append(f"{other.id}={wire.address}")
        replicas = "@" + write(f"roster-{n.id}", ",".join(sorted(roster)))
        flags = ["--id", str(n.id), "--data", n.data, "--replicas", replicas, "--listen", n.gateway]
        n.p = spawn(n.name, [NEW, "serve", "--cluster", self.name, *flags, *self.gateway_flags])

    def cut_leader_off(self):
        for ends, wire in self.wires.items():
            wire.cut = self.leader.id in ends

    def recover_old_leader(self):
        """Loses the other two, and follows "When two replicas are lost" in docs/runbooks.md."""
        for n in self.nodes:
            n.kill()
        for n in self.others:
            shutil.rmtree(n.data)
        flags = ["--id", self.leader.id, "--data", self.leader.data, "--replicas", "@" + self.roster(0)]
        print(run(NEW, "recover", "--cluster", self.name, *flags, "--accept-loss").text)
        for n in self.nodes:
            n.start()
        for n in self.nodes:
            n.wait()
        self.open()

    def commit_unanswered(self, **request):
        """Sends a Commit to the leader, which has been cut off."""
        with contextlib.suppress(TimeoutError):
            raise AssertionError(self.post("Commit", self.leader, timeout=0.15, **request))

    def notices(self):
        return {e["workflow"]: e for e in parked(self) if e["service"] == "(recovery)"}


def shop(url):
    """A configuration with a charge, a mail and an embedded record."""
    return f'''
[services.s]
url = "{url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.charge]
service = "s"
tier = "reversible"
undo_leaves_trace = false
resources = []
request.path = "/charge"
undo = {{ path = "/refund", body.id = "{{@result.id}}" }}
[tools.mail]
service = "s"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
[records.notes]
[tools.put]
records = "notes"
op = "put"
key = "{{key}}"
value = "value"
'''
