"""Real Sluice nodes, PostgreSQL servers, stub services and proxies on loopback, in a temporary folder."""

import glob
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from pathlib import Path

from launch import CHECKOUT, CONTROL, PG_BIN, judge
from ports import free_port

HERE = Path(sys.argv[0]).resolve().parent  # which has the stub services
PGBIN = Path(PG_BIN)
OWNER = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"] if os.getuid() == 0 else []

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def until(f, limit, pause=0.1):
    end = time.time() + limit
    while not (got := f()) and time.time() < end:
        time.sleep(pause)
    return got


def post(url, body, patience=5):
    request = urllib.request.Request("http://" + url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    try:
        try:
            with OPENER.open(request, timeout=patience) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            text = error.read()
            return (json.loads(text) if text.startswith(b"{") else {}) | {"failed": error.code}
    except Exception as error:
        return {"failed": 0, "message": str(error)}


class Lab:
    def __init__(self, checkout, keep=None):
        self.checkout, self.binary, self.keep = Path(checkout), str(Path(checkout) / "bin/sluice"), keep
        self.dir = Path(keep or tempfile.mkdtemp(prefix="sluice-record-"))
        self.dir.mkdir(parents=True, exist_ok=True)
        self.dir.chmod(0o755)
        self.procs, self.commands, self.addresses, self.gateways, self.replicas = {}, {}, {}, [], []
        self.databases, self.proxied, self.over = {}, False, False

    def addr(self, name):
        if name not in self.addresses:
            self.addresses[name] = f"127.0.0.1:{free_port()}"
        return self.addresses[name]

    def run(self, name, *command, **env):
        self.commands[name] = [str(c) for c in command], env
        self.start(name)

    def start(self, *names):
        for name in names:
            if name not in self.procs and not self.over:
                command, env = self.commands[name]
                with open(self.dir / f"{name}.log", "ab") as out:
                    self.procs[name] = subprocess.Popen(
                        command, stdout=out, stderr=out, cwd="/", env=os.environ | {"GOMAXPROCS": "3"} | env
                    )

    def signal(self, number, *names):
        for name in names:
            if p := self.procs.get(name):
                pids = [p.pid]
                for file in glob.glob(f"/proc/{p.pid}/task/*/children") if name.startswith("pg") else []:
                    pids += map(int, Path(file).read_text().split())
                for pid in pids:
                    try:
                        os.kill(pid, number)
                    except ProcessLookupError:
                        pass

    def kill(self, *names, number=9):
        if number == signal.SIGKILL:
            self.signal(signal.SIGSTOP, *names)
        self.signal(number, *names)
        for p in [self.procs.pop(name, None) for name in names]:
            if p:
                try:
                    p.wait(45)
                except subprocess.TimeoutExpired:
                    p.kill(), p.wait()

    def tail(self, name, n=1500):
        return (self.dir / f"{name}.log").read_text(errors="replace")[-n:]

    def cli(self, *args, patience=30):
        try:
            done = subprocess.run(
                [self.binary, *map(str, args)],
                timeout=patience,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                env=os.environ | self.urls("") | {"SLUICE_GATEWAY": self.addr("g1")},
            )
            return done.returncode == 0, done.stdout
        except subprocess.TimeoutExpired:
            return False, "no answer"

    def network(self):
        self.run("net", sys.executable, HERE / "_stubs.py", "network", self.addr("net"))
        assert until(lambda: "failed" not in post(self.addr("net") + "/cut", []), 30)
        self.proxied, self.cuts = True, {}

    def link(self, source, target):
        if not (self.proxied and source):
            return self.addr(target)
        return post(self.addr("net") + "/link", [source, target, self.addr(target)], 30)["address"]

    def cut(self, owner, sources=(), targets=(), both=True):
        """Holds all bytes from sources to targets, until the same owner cuts again."""
        pairs = [[a, b] for a in sources for b in targets if a != b]
        self.cuts[owner] = pairs + ([[b, a] for a, b in pairs] if both else [])
        post(self.addr("net") + "/cut", [p for ps in list(self.cuts.values()) for p in ps], 30)

    def stubs(self):
        program = [sys.executable, HERE / "_stubs.py"]
        if (source := HERE / "testdata/stubs").exists():
            program = [self.dir / "stubs"]
            subprocess.run(["go", "build", "-buildvcs=false", "-o", *program, source], cwd=CHECKOUT, check=True)
        self.run("stubs", *program, "services", self.addr("stubs"))
        assert until(lambda: "failed" not in self.stub("/set"), 30), self.tail("stubs")

    def stub(self, path, **body):
        return post(self.addr("stubs") + path, body, 60)

    def urls(self, source):
        env = {f"PG_{name.upper()}": db.url(source) for name, db in self.databases.items()}
        return env | {"STUBS": "http://" + self.link(source, "stubs")}

    def write_config(self, text):
        (self.dir / "sluice.toml").write_text(text)
        return self.dir / "sluice.toml"

    def prepare_tables(self):
        """Runs the statements that `sluice tools check` prints."""
        lines = self.cli("tools", "check", self.dir / "sluice.toml")[1].splitlines()
        for name, db in self.databases.items():
            for head, statement in zip(lines, lines[1:], strict=False):
                if head.startswith("-- ") and head.endswith(" " + name):
                    db.sql(statement)
        return self.cli("tools", "check", self.dir / "sluice.toml")

    def peers(self, source, prefix="r"):
        return ",".join(f"{i}={self.link(source, f'{prefix}{i}')}" for i in (1, 2, 3))

    def group(self, prefix="r"):
        for i in (1, 2, 3):
            name = f"{prefix}{i}"
            home = ["--home", 1, "--home-replicas", self.peers(name, prefix)] if prefix != "r" else []
            self.run(
                name,
                self.binary,
                "serve",
                "--cluster",
                "lab",
                "--replicas",
                self.peers(name),
                *home,
                "--id",
                i,
                "--data",
                self.dir / name,
                "--peer-listen",
                self.addr(name),
            )
        assert until(lambda: self.cli("found", self.addr(prefix + "1"))[0] or self.caught_up(prefix + "1"), 60), (
            self.tail(prefix + "1")
        )
        self.replicas += [f"{prefix}{i}" for i in (1, 2, 3)]

    def cluster(self, gateways=1):
        self.group()
        for name in [f"g{i + 1}" for i in range(gateways)]:
            self.run(
                name,
                self.binary,
                "serve",
                "--cluster",
                "lab",
                "--replicas",
                self.peers(name),
                "--config",
                self.dir / "sluice.toml",
                "--listen",
                self.addr(name),
                **self.urls(name),
            )
            self.gateways.append(name)
        for name in self.gateways:
            assert until(lambda: "failed" not in self.ask("GetStatus", name), 60), self.tail(name)

    def caught_up(self, name):
        return self.cli("replica", self.addr(name), patience=3)[0]

    def ask(self, method, gateway=None, patience=5, **body):
        return post(f"{self.addr(gateway or random.choice(self.gateways))}/v1/{method}", body, patience)

    def close(self):
        self.over = True
        self.kill(*[n for n in self.procs if not n.startswith("pg")])
        self.signal(signal.SIGCONT, *self.procs)
        for p in self.procs.values():
            p.send_signal(signal.SIGQUIT)
        until(lambda: all(p.poll() is not None for p in self.procs.values()), 5)
        self.kill(*list(self.procs))
        for path in [p for p in self.dir.iterdir() if p.is_dir()] if self.keep else [self.dir]:
            shutil.rmtree(path, ignore_errors=True)


class Http:
    """One attempt over plain HTTP."""

    def __init__(self, lab, id, gateway="g1", patience=20, **options):
        self.lab, self.gateway, self.patience, self.calls = lab, gateway, patience, 0
        self.names = {"workflow": id, "attempt": random.randrange(1, 2**31)}
        self.begun = self.ask("Begin", **options)
        assert "failed" not in self.begun, self.begun

    def ask(self, method, **body):
        return self.lab.ask(method, self.gateway, self.patience, **self.names, **body)

    def call(self, tool, **arguments):
        self.calls += 1
        return self.ask("Call", tool=tool, arguments=arguments)

    def commit(self, **more):
        return self.ask("Commit", calls=self.calls, **more)


class Later(threading.Thread):
    def __init__(self, f, *args):
        super().__init__(daemon=True)
        self.f, self.args, self.value, self.error = f, args, None, None
        self.start()

    def run(self):
        try:
            self.value = self.f(*self.args)
        except BaseException as error:
            self.error = error

    def get(self, limit):
        self.join(limit)
        return self.value


class Postgres:
    def __init__(self, lab, name, schema="", standby=None):
        self.lab, self.name, self.mode = lab, name, standby
        self.hosts = [f"pg{name}1", f"pg{name}2"][: 2 if standby else 1]
        self.primary = self.hosts[0]
        lab.databases[name] = self
        self.tool("initdb", "-NA", "trust", "-U", "postgres", "--locale=C", "-E", "UTF8", self.folder(self.primary))
        self.serve(self.primary)
        self.wait()
        if schema:
            self.sql(schema)
        if standby:
            self.make_standby()

    @property
    def standby(self):
        return next(h for h in self.hosts if h != self.primary)

    def folder(self, host):
        shutil.rmtree(data := self.lab.dir / host, ignore_errors=True)
        data.mkdir(mode=0o700)
        if OWNER:
            shutil.chown(data, "postgres", "postgres")
        return data

    def tool(self, program, *args):
        done = subprocess.run([*OWNER, PGBIN / program, *map(str, args)], capture_output=True, cwd="/")
        assert done.returncode == 0, done.stderr

    def serve(self, host):
        self.lab.run(
            host,
            *OWNER,
            PGBIN / "postgres",
            "-D",
            self.lab.dir / host,
            "-h",
            "127.0.0.1",
            "-p",
            self.lab.addr(host).split(":")[1],
            "-k",
            "",
            "--max_connections=200",
            "--max_prepared_transactions=16",
            "--wal_keep_size=256MB",
            "--shared_buffers=32MB",
            "--log_min_messages=fatal",
            "--dynamic_shared_memory_type=mmap",
        )

    def url(self, source="", hosts=None):
        addresses = ",".join(self.lab.link(source, host) for host in hosts or self.hosts)
        return f"postgres://postgres@{addresses}/postgres?sslmode=disable"

    def connect(self, host=None):
        import psycopg

        return psycopg.connect(self.url("", [host or self.primary]), autocommit=True, connect_timeout=3)

    def sql(self, text, host=None):
        with self.connect(host) as c:
            done = c.execute(text)
            return done.fetchall() if done.description else []

    def tries(self, text, host=None):
        try:
            return self.sql(text, host)
        except Exception:
            return None

    def await_end_or_lock(self, other):
        """Returns once another program's thread has ended, or waits for a lock."""
        assert until(lambda: not other.is_alive() or self.sql("SELECT 1 FROM pg_locks WHERE NOT granted"), 30)

    def wait(self):
        assert until(lambda: self.tries("SELECT pg_is_in_recovery()") == [(False,)], 60), self.lab.tail(self.primary)

    def make_standby(self):
        self.lab.kill(self.standby)
        data = self.folder(self.standby)
        self.tool("pg_basebackup", "-NR", "-c", "fast", "-d", self.url(self.standby, [self.primary]), "-D", data)
        self.serve(self.standby)
        if self.mode == "sync":
            self.sql("ALTER SYSTEM SET synchronous_standby_names = '*'"), self.sql("SELECT pg_reload_conf()")
            time.sleep(0.5)
        place = self.sql("SELECT pg_current_wal_flush_lsn()::text")[0][0]
        assert until(
            lambda: (
                self.tries(f"SELECT sync_state FROM pg_stat_replication WHERE flush_lsn >= '{place}'") == [(self.mode,)]
            ),
            60,
        )

    def promote(self):
        self.primary = self.standby
        self.tool("pg_ctl", "promote", "-D", self.lab.dir / self.primary)
        self.wait()


def main(story):
    """story(lab, control) returns (right, expected, got)."""
    lab = Lab(CHECKOUT)
    judge(lambda: story(lab, CONTROL), lab.close)
