"""Real processes on loopback, with a proxy on every link so that either direction can be cut."""

import fcntl
import glob
import json
import os
import random
import shutil
import socket
import struct
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL, SIGSTOP

from databases import SECOND, Database
from waiting import until

HERE = Path(__file__).resolve().parent
GATEWAYS = ["g1", "g2", "g3"]
EXT4_SHUTDOWN, WITHOUT_FLUSHING, LOOP_DEVICES = 0x8004587D, 2, 7
SPAWNER = ThreadPoolExecutor(1)  # a child dies with the thread that started it, so one that lasts starts them all
RESERVED = []  # the UDP twin of each picked port, so that no other cluster picks it
ROOM = 256 << 20  # bytes that must stay free beside the records
PORTS = [int(port) for port in os.environ.get("CHECK_PORTS", "11000-18999").split("-")]


def free_port():
    """Picks below the ephemeral range, so that no outgoing socket takes the port while its process is down."""
    while True:
        port = random.SystemRandom().randint(*PORTS)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                RESERVED.append(socket.socket(type=socket.SOCK_DGRAM))
                RESERVED[-1].bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


def post(url, body, patience=3, **headers):
    """Returns the answer, with "failed" set to its status if that is an error. Without an answer that is 0."""
    request = urllib.request.Request(
        "http://" + url, json.dumps(body).encode(), {"Content-Type": "application/json"} | headers
    )
    try:
        try:
            reply = urllib.request.urlopen(request, timeout=patience)
        except urllib.error.HTTPError as error:
            text = error.read()
            return (json.loads(text) if text.startswith(b"{") else {}) | {"failed": error.code}
        with reply:
            return json.load(reply)
    except Exception as error:
        return {"failed": 0, "message": str(error)}


def remove(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def members(group):
    return [f"h{group}{i}" if group else f"r{i}" for i in (1, 2, 3)]


class Cluster:
    def __init__(self, tools, folder, seed, words=None, power=False, second_database=False, standby=None):
        self.tools, self.folder, self.seed, self.power = tools, folder, seed, power
        self.words = {
            "IDLE": "30s",
            "MEMORY": "5s",
            "HOLD": "10m",
            "CLAIMS": "lazy",
            "LEDGER": "exact_bounds = true, may_refuse = true",
        } | (words or {})
        if standby == "async":
            self.words['url = "${LAB_POSTGRES}"\n'] = 'url = "${LAB_POSTGRES}"\naccept_lost_commits = true\n'
        self.databases = [Database(self, "", standby)]
        if second_database:
            self.databases.append(Database(self, "2", standby))
            self.words |= SECOND
        self.processes, self.commands, self.addresses, self.cuts = {}, {}, {}, {}
        self.groups, self.workers, self.lock, self.over = [], [], threading.RLock(), False
        self.may_end, self.binary, self.env, self.headers = set(), tools.binary, {}, {}
        folder.mkdir(parents=True)
        self.least_room = shutil.disk_usage(folder).free
        self.record = open(folder / "harness.jsonl", "ab", buffering=0)

    def log(self, kind, **event):
        self.record.write(b"\t" + json.dumps({"k": kind, "t": time.time(), **event}).encode() + b"\n")

    def judge(self, rule, held, detail=""):
        self.log("verdict", rule=rule, held=bool(held), detail="" if held else str(detail)[:1500])
        return held

    def address(self, name):
        with self.lock:
            if name not in self.addresses:
                self.addresses[name] = f"127.0.0.1:{free_port()}"
            return self.addresses[name]

    def link(self, source, target):
        return post(
            self.address("network") + "/link", {"source": source, "target": target, "address": self.address(target)}, 30
        )

    def ask(self, method, gateway=None, patience=3, **body):
        return post(f"{self.address(gateway or random.choice(GATEWAYS))}/v1/{method}", body, patience, **self.headers)

    def insist(self, method, limit=60, **body):
        end = time.time() + limit
        while (answer := self.ask(method, **body)).get("failed") in (0, 429, 503, 504) and time.time() < end:
            time.sleep(0.1)
        return answer

    def open(self):
        """Lets a restored or recovered cluster take work, and waits until each gateway has heard of that."""
        self.insist("Resolve", action="OPEN")
        for gateway in GATEWAYS:
            until(lambda: "sluice open" not in str(self.ask("Signal", gateway)), 30)

    def services(self, path, **body):
        return post(self.address("services") + path, body, 60)

    def cli(self, *args, patience=20, env=None):
        try:
            done = subprocess.run(
                [self.tools.binary, *map(str, args)],
                timeout=patience,
                env=os.environ | (env or {}),
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
            )
            return done.returncode == 0, done.stdout
        except subprocess.TimeoutExpired:
            return False, "no answer"

    def sql(self, text):
        return self.databases[0].sql(text)

    def prepared(self):
        return [name for database in self.databases for name in database.prepared()]

    def urls(self, source):
        """The environment in which a node finds the services, each through a link of its own."""
        databases = {f"LAB_{database.name.upper()}": database.url(source) for database in self.databases}
        return {"LAB_URL": "http://" + self.link(source, "services")} | databases

    def configuration(self, folder=HERE):
        text = (folder / "sluice.toml").read_text()
        for word, value in self.words.items():
            text = text.replace(word, value)
        return text

    def boot(self, configuration=None):
        (self.folder / "sluice.toml").write_text(configuration or self.configuration())
        self.run("network", self.tools.lab, "network", self.address("network"))
        self.run("services", self.tools.lab, "services", self.folder, self.address("services"), self.seed)
        assert until(lambda: post(self.address("network") + "/cut", {}) == {}, 30), "the network did not start"
        assert until(lambda: "records" in self.services("/state"), 30), self.tail("services")
        for database in self.databases:
            database.boot()
        self.boot_group(0)
        for name in GATEWAYS:
            self.run(
                name,
                *self.serve(name),
                "--config",
                self.folder / "sluice.toml",
                "--listen",
                self.address(name),
                **self.urls(name),
            )
        for name in GATEWAYS:
            assert until(lambda: "failed" not in self.ask("GetStatus", name), 40), self.tail(name)
        threading.Thread(target=self.supervise, daemon=True).start()

    def peers(self, source, group):
        return ",".join(f"{name[-1]}={self.link(source, name)}" for name in members(group))

    def serve(self, name):
        return [self.binary, "serve", "--cluster", "check", "--replicas", self.peers(name, 0)]

    def boot_group(self, group):
        for name in members(group):
            (self.folder / name).mkdir()
            if self.power:
                subprocess.run(
                    ["mkfs.ext4", "-q", "-F", self.folder / f"{name}.img", "8G"], check=True, capture_output=True
                )
                self.mount(name)
            home = ["--home", group, "--home-replicas", self.peers(name, group)] if group else []
            self.run(
                name,
                *self.serve(name),
                *home,
                "--id",
                name[-1],
                "--data",
                self.data(name),
                "--peer-listen",
                self.address(name),
            )
        assert until(
            lambda: self.cli("found", self.address(members(group)[0]))[0] or self.caught_up(members(group)[0]), 90, 0.3
        ), self.tail(members(group)[0])
        assert until(lambda: all(map(self.caught_up, members(group))), 60), "a new group did not start"
        if group:  # all gateways share a home's addresses, and so its links
            addresses = self.peers("gateways", group)
            added = until(
                lambda: self.cli("homes", "add", group, addresses, "--gateway", self.address(random.choice(GATEWAYS)))[
                    0
                ],
                120,
                1,
            )
            self.judge("a home can be added under load", added, self.cli("homes", "--gateway", self.address("g1"))[1])
        self.groups.append(group)

    def boot_worker(self, name, gateways=GATEWAYS, local=False):
        env = {}
        if local:
            self.run(
                "local",
                *self.serve("local"),
                "--local",
                "--listen",
                self.address("local"),
                **self.urls("local"),
            )
            env = {"LOCAL_GATEWAY": self.link(name, "local")}
        common = [
            self.folder,
            name,
            self.address("services"),
            ",".join(self.link(name, gateway) for gateway in gateways),
        ]
        self.run(
            name,
            *{
                "go": [self.tools.lab, "worker", *common],
                "py": [self.tools.python, HERE / "worker.py", *common],
                "ht": [self.tools.python, HERE / "plain.py", *common],
                "ts": ["node", HERE / "worker.mjs", *common, self.tools.checkout / "sdk/typescript"],
            }[name[:2]],
            **env,
        )
        self.workers.append(name)
        assert until(lambda: self.last_word(name), 60), self.tail(name)

    def last_word(self, worker):
        """Says whether a worker has last "started" or "drained"."""
        path = self.folder / f"{worker}.jsonl"
        text = path.read_bytes() if path.exists() else b""
        return (
            max(("started", "drained"), key=lambda word: text.rfind(f'"{word}"'.encode()))
            if b'"started"' in text
            else None
        )

    def data(self, name):
        return self.folder / name / "data"

    def mount(self, name):
        subprocess.run(["mount", "-o", "loop", self.folder / f"{name}.img", self.folder / name], check=True)

    def lose_power(self, *names):
        """Drops all that these replicas have not synced, by shutting their own file systems down."""
        self.signal(SIGSTOP, *names)
        for name in names if self.power else ():
            disk = os.open(self.folder / name, os.O_RDONLY)
            device = os.fstat(disk).st_dev
            assert os.major(device) == LOOP_DEVICES and device != os.stat(self.folder).st_dev
            assert Path(f"/sys/dev/block/7:{os.minor(device)}/loop/backing_file").read_text().strip() == str(
                self.folder / f"{name}.img"
            )
            fcntl.ioctl(disk, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
            os.close(disk)
        self.kill(*names)
        for name in names if self.power else ():
            subprocess.run(["umount", self.folder / name], check=True)
            self.mount(name)

    def run(self, name, *command, **env):
        self.commands[name] = list(map(str, command)), env
        self.start(name)

    def start(self, *names):
        for name in names:
            command, env = self.commands[name]
            own = {"GOMAXPROCS": "3", "PYTHONDONTWRITEBYTECODE": "1", "CLOCK_STEP": str(self.folder / f"{name}.step")}
            with open(self.folder / f"{name}.log", "ab") as output, self.lock:
                if name not in self.processes and not self.over:
                    self.processes[name] = SPAWNER.submit(
                        subprocess.Popen,
                        ["setpriv", "--pdeathsig=KILL", *command],
                        stdout=output,
                        stderr=output,
                        cwd="/",
                        start_new_session=True,
                        env=os.environ | self.env | env | own,
                    ).result()

    def signal(self, number, *names):
        for name in names:
            if process := self.processes.get(name):
                children = glob.glob(f"/proc/{process.pid}/task/*/children") if name.startswith("postgres") else []
                for pid in [int(pid) for file in children for pid in Path(file).read_text().split()] + [process.pid]:
                    try:
                        os.kill(pid, number)
                    except ProcessLookupError:
                        pass

    def kill(self, *names, number=SIGKILL):
        with self.lock:
            self.signal(number, *names)
            doomed = [(name, self.processes.pop(name)) for name in names if name in self.processes]
        for name, process in doomed:
            self.log("killed", name=name)
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                self.judge("a node ends after SIGTERM", False, name)
                process.kill()
                process.wait()

    def supervise(self):
        while not self.over:
            with self.lock:
                ended = [name for name, process in self.processes.items() if process.poll() is not None]
                for name in ended:
                    code = self.processes.pop(name).returncode
                    if name not in self.may_end and not self.over:
                        self.log("died", name=name, code=code, said=self.tail(name))
                self.start(*ended)
            self.least_room = min(self.least_room, shutil.disk_usage(self.folder).free)
            time.sleep(0.5)

    def tail(self, name):
        text = (self.folder / f"{name}.log").read_text(errors="replace")
        panic = max(text.rfind("panic:"), text.rfind("fatal error:"), text.rfind("state machine failed"))
        return text[panic : panic + 1500] if panic > 0 else text[-700:]

    def cut(self, owner, sources=(), targets=(), both=True, mode="cut"):
        """Replaces the cuts of one owner."""
        pairs = {(a, b) for a in sources for b in targets if a != b}
        with self.lock:
            self.cuts[owner] = {f"{a}>{b}": mode for a, b in pairs | {(b, a) for a, b in pairs if both}}
            post(
                self.address("network") + "/cut",
                dict(
                    sorted(
                        (item for cuts in self.cuts.values() for item in cuts.items()),
                        key=lambda item: item[1] == "cut",
                    )
                ),
                30,
            )

    def everyone(self):
        return [*self.commands, "gateways"]

    def caught_up(self, name):
        return self.cli("replica", self.address(name), patience=3)[0]

    def leader(self, group):
        for _ in range(5):
            status = self.ask("GetStatus", members=True)
            homes = status.get("homes", [])
            for replica in (status if not group else homes[group - 1] if len(homes) >= group else {}).get(
                "replicas", []
            ):
                if replica.get("state") == "LEADER":
                    return members(group)[int(replica["id"]) - 1]
        return members(group)[0]

    def workflow(self, id, calls, gateway=None, patience=5, **options):
        """Runs a workflow over plain HTTP. Returns its calls' answers and its commit's."""
        gateway, names = gateway or random.choice(GATEWAYS), {"workflow": id, "attempt": random.randrange(1, 2**31)}
        if "failed" in (begun := self.ask("Begin", gateway, patience, **names, **options)):
            return [], begun
        answers = [
            self.ask("Call", gateway, patience, **names, tool=tool, arguments=arguments) for tool, arguments in calls
        ]
        return answers, self.ask("Commit", gateway, patience, **names, calls=len(calls))

    def close(self):
        self.over = True
        self.kill(*list(self.processes))
        hosts = [host for database in self.databases for host in database.hosts]
        for name in [name for group in range(3) for name in members(group)] + hosts:
            if os.path.ismount(self.folder / name):
                subprocess.run(["umount", self.folder / name])
            (self.folder / f"{name}.img").unlink(missing_ok=True)
            for path in (name, name + ".old"):
                shutil.rmtree(self.folder / path, ignore_errors=True)
        self.judge("the harness works", self.least_room > ROOM, "the disk filled up, so the records may lack events")
