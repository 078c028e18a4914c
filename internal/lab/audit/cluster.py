"""Real processes on loopback, with a TCP proxy on every link so that either direction can be cut."""
import asyncio
import ctypes
import os
import random
import signal
import socket
import subprocess
import sys
from collections import Counter
from pathlib import Path

from client import Http
from record import Log, now

HERE = Path(__file__).resolve().parent
REPLICAS, GATEWAYS = ["r1", "r2", "r3"], ["g1", "g2"]
SECRET = "swordfish-0123456789"
PR_SET_PDEATHSIG = 1
RESERVED = []  # the UDP twin of each picked port, so that no cluster picks it again


def free_port():
    """Picks below the ephemeral range, so that no outgoing socket takes the port while its process is down."""
    while True:
        port = random.SystemRandom().randrange(20000, 32000)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                RESERVED.append(socket.socket(type=socket.SOCK_DGRAM))
                RESERVED[-1].bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


def die_with_parent():
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)


class Network:
    """A cut direction goes silent, and delivers what it holds when it heals, however late that is."""

    def __init__(self):
        self.cut, self.bytes, self.servers, self.rates = set(), Counter(), [], {}

    def sever(self, sources, targets, both=True):
        pairs = {(a, b) for a in sources for b in targets if a != b}
        self.cut |= pairs | ({(b, a) for a, b in pairs} if both else set())

    async def pump(self, link, reader, writer):
        try:
            while True:
                data = await reader.read(2048 if link in self.rates else 65536)
                while link in self.cut:
                    await asyncio.sleep(0.02)
                if not data:
                    break
                if link in self.rates:
                    await asyncio.sleep(len(data) / self.rates[link])
                self.bytes[link] += len(data)
                writer.write(data)
                await writer.drain()
        except (OSError, RuntimeError):
            pass
        writer.close()

    async def proxy(self, source, target, port):
        async def accept(reader, writer):
            try:
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
            except OSError:
                return writer.close()
            await asyncio.gather(self.pump((source, target), reader, far_writer),
                                 self.pump((target, source), far_reader, writer))

        self.servers.append(await asyncio.start_server(accept, "127.0.0.1", 0, backlog=4096))
        return f"127.0.0.1:{self.servers[-1].sockets[0].getsockname()[1]}"


class Cluster:
    def __init__(self, binary, folder, claims, seed):
        self.binary, self.folder, self.claims, self.seed = binary, folder, claims, seed
        self.log, self.net, self.processes, self.commands = Log(folder, "harness"), Network(), {}, {}
        self.ports = {name: free_port() for name in REPLICAS + GATEWAYS + ["services"]}
        self.gateways = [f"127.0.0.1:{self.ports[g]}" for g in GATEWAYS]
        self.http = Http(self.gateways)

    async def boot(self, files, edits=(), replica_flags=(), gateway_flags=(), joined=False, listed=False):
        config = self.folder / "sluice.toml"
        config.write_text("\n".join((HERE / file).read_text() for file in files))
        self.edit(('"CLAIMS"', f'"{self.claims}"'), *edits)
        self.script("services", "services.py", self.ports["services"], self.seed)
        for name in REPLICAS + GATEWAYS:
            peers = [f"{r[1]}={await self.net.proxy(name, r, self.ports[r])}" for r in REPLICAS]
            own, env = f"127.0.0.1:{self.ports[name]}", {}
            if name in REPLICAS:
                role = ["--id", name[1], "--data", self.folder / name, "--peer-listen", own, *replica_flags]
            else:
                role = ["--config", config, "--listen", own, *gateway_flags]
                env = {"AUDIT_URL": "http://" + await self.net.proxy(name, "services", self.ports["services"]),
                       "AUDIT_SECRET": SECRET}
            (file := self.folder / f"{name}.replicas").write_text(",".join(peers) + "\n")
            self.commands[name] = [self.binary, "serve", "--cluster", "audit", "--replicas", f"@{file}" if listed else ",".join(peers), *role], env
        for replica, gateway in zip(REPLICAS, GATEWAYS) if joined else ():
            command, env = self.commands.pop(gateway)
            self.commands[replica] = self.commands[replica][0] + command[command.index("--config"):], env
        self.nodes = [name for name in REPLICAS + GATEWAYS if name in self.commands]
        if secure := "--certs" in self.commands["r1"][0]:  # with which `serve --found` is refused
            await self.cli("found", "--id", 1, "--data", self.folder / "r1")
        for name in self.nodes:
            self.start(name, *(["--found"] if name in REPLICAS and not secure else []))
        await asyncio.wait_for(self.http.insist("GetStatus"), 30)
        await self.services()

    async def relocate(self, replica):
        """Gives a dead replica a new address, and changes every node's file. Returns the address for the first gateway."""
        command, old = self.commands[replica][0], f"127.0.0.1:{self.ports[replica]}"
        self.ports[replica] = free_port()
        command[command.index(old)] = f"127.0.0.1:{self.ports[replica]}"
        addresses = {name: await self.net.proxy(name, replica, self.ports[replica]) for name in self.nodes}
        for name, address in addresses.items():
            file = self.folder / f"{name}.replicas"
            peers = dict(peer.split("=") for peer in file.read_text().strip().split(",")) | {replica[1]: address}
            file.write_text("1=127.0")  # caught half written
            await asyncio.sleep(0.1)
            file.write_text(",".join(map("=".join, peers.items())) + "\n")
        return addresses["g1"]

    def edit(self, *edits):
        config = self.folder / "sluice.toml"
        for old, new in edits:
            assert old in config.read_text(), old
            config.write_text(config.read_text().replace(old, new))

    async def cli(self, *args, patience=15):
        """Runs the binary. Returns its exit code, or None if it is still running, and its output."""
        process = await asyncio.create_subprocess_exec(
            self.binary, *map(str, args), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, preexec_fn=die_with_parent,
            env=os.environ | {"AUDIT_URL": "http://127.0.0.1:1", "AUDIT_SECRET": SECRET})
        try:
            output, _ = await asyncio.wait_for(process.communicate(), patience)
            return process.returncode, output.decode()
        except asyncio.TimeoutError:
            process.kill()
            return None, ""

    async def exited(self, name, patience):
        """Waits for a process to end by itself, and returns its exit code, or None if it had to be killed."""
        end = now() + patience
        while (code := self.processes[name].poll()) is None and now() < end:
            await asyncio.sleep(0.05)
        if code is None:
            self.kill(name)
        self.processes.pop(name, None)
        return code

    def script(self, name, file, *args):
        self.commands[name] = [sys.executable, HERE / file, self.folder, *args], {}
        self.start(name)

    def start(self, name, *flags):
        command, env = self.commands[name]
        with open(self.folder / f"{name}.log", "ab") as output:
            self.processes[name] = subprocess.Popen(
                [*map(str, command), *flags], stdout=output, stderr=output, preexec_fn=die_with_parent,
                env=os.environ | env | {"GOMAXPROCS": "2"})

    def signal(self, name, number):
        self.processes[name].send_signal(number)

    def kill(self, *names):
        doomed = {name: self.processes.pop(name) for name in names}
        for name, process in doomed.items():
            if process.poll() is not None:
                self.log("died", name=name, code=process.returncode)
            process.kill()
        for process in doomed.values():
            process.wait()

    async def leader(self):
        """The replica that says most to the gateways."""
        self.net.bytes.clear()
        await asyncio.sleep(0.3)
        return max(REPLICAS, key=lambda r: sum(self.net.bytes[r, g] for g in GATEWAYS))

    async def services(self, **settings):
        """Changes how the services behave, and returns their state."""
        for _ in range(100):
            try:
                async with self.http.session.post(f"http://127.0.0.1:{self.ports['services']}/control",
                                                  json=settings) as reply:
                    return await reply.json()
            except OSError:
                await asyncio.sleep(0.1)
        raise RuntimeError("the services do not answer")
