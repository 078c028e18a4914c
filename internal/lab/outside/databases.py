"""A PostgreSQL database: its primary, and perhaps a standby. Each host is one of the cluster's processes."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from waiting import until

if TYPE_CHECKING:
    from cluster import Cluster

Standby = Literal["sync", "async"] | None
AS_OWNER = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=KILL"]
SETTINGS = ["max_connections=300", "log_min_messages=fatal", "log_checkpoints=off", "max_prepared_transactions=100"]
SETTINGS += ["track_commit_timestamp=on"]

# The second database has the first one's schema. Its keys end in "b", and its tools start with "pg2_".
SECOND = {
    "[records]\n": """[services.db2]
driver = "postgres"
url = "${LAB_POSTGRES2}"
timeout = "4s"

[records]
registers2 = { service = "db2", table = "registers", key_columns = ["key"], columns = ["n", "by", "prev"] }
stock2 = { service = "db2", table = "stock", key_columns = ["key"], columns = ["qty"] }
""",
    "[tools]\n": """[tools.pg2_orders]
service = "db2"
tier = "read"
resources = ["orders2/{key}"]
request = { sql = "SELECT count(*) AS n FROM orders WHERE key = $1", params = ["{key}"] }

[tools.pg2_order]
service = "db2"
resources = ["orders2/{key}"]
request = { sql = "INSERT INTO orders (key, n, memo) VALUES ($1, $2, $3)", params = ["{key}", "{n}", "{memo}"] }

[tools]
pg2_get = { records = "registers2", op = "get", key = "{key}" }
pg2_put = { records = "registers2", op = "put", key = "{key}", value = "value" }
pg2_take = { records = "stock2", op = "add", key = "{key}", field = "qty", amount = "n", negate = true, min = 0 }
pg2_give = { records = "stock2", op = "add", key = "{key}", field = "qty", amount = "n" }
""",
}


class Database:
    def __init__(self, c: "Cluster", number: Literal["", "2"], standby: Standby) -> None:
        self.c, self.number, self.replication = c, number, standby
        self.name, self.suffix = f"postgres{number}", "b" if number else ""
        self.hosts = [self.name, self.name + "-twin"] if standby else [self.name]
        self.primary = self.name

    @property
    def standby(self) -> str:
        return next(host for host in self.hosts if host != self.primary)

    def url(self, source: str = "") -> str:
        """Names every host, through the links of a source if there is one."""
        addresses = [self.c.link(source, host) if source else self.c.address(host) for host in self.hosts]
        return url_of(",".join(addresses)) + ("&target_session_attrs=read-write" if self.replication else "")

    def sql(self, text: str) -> subprocess.CompletedProcess[str]:
        command = [self.c.tools.postgres / "psql", "-qAtX", "-v", "ON_ERROR_STOP=1"]
        url = url_of(self.c.address(self.primary))
        return subprocess.run([*command, url], input=text, text=True, capture_output=True)

    def rows(self, table: str, timed: bool = False) -> list[dict[str, Any]]:
        """If timed, or with two databases, each row also says when its transaction committed."""
        timed = timed or len(self.c.databases) > 1
        at = ", extract(epoch FROM pg_xact_commit_timestamp(xmin)) AS at" if timed else ""
        query = f"SELECT coalesce(json_agg(t), '[]') FROM (SELECT *{at} FROM {table} ORDER BY 1) t"
        return json.loads(self.sql(query).stdout)

    def prepared(self) -> list[str]:
        done = self.sql("SELECT gid FROM pg_prepared_xacts")
        assert done.returncode == 0, done.stderr
        return done.stdout.splitlines()

    def boot(self) -> None:
        data = self.empty_folder(self.primary)
        self.administer("initdb", "-NA", "trust", "-U", "postgres", "--locale=C", "-E", "UTF8", data)
        self.serve(self.primary)
        self.await_primary()
        schema = (Path(__file__).parent / "schema.sql").read_text()
        if self.number:  # its trigger is no mere logger, so that Sluice cannot fold its registers
            logged = 'NEW.key, NEW.n, NEW."by", NEW.prev'
            schema = schema.replace("|| i,", f"|| i || '{self.suffix}',")
            schema = schema.replace(f"VALUES ({logged})", f"SELECT {logged}")
        assert (done := self.sql(schema)).returncode == 0, done.stderr
        if self.replication:
            self.make_standby()

    def make_standby(self) -> None:
        self.c.kill(self.standby)
        source, data = url_of(self.c.link(self.standby, self.primary)), self.empty_folder(self.standby)
        self.sql("ALTER SYSTEM SET wal_keep_size = '512MB'; SELECT pg_reload_conf()")
        self.administer("pg_basebackup", "-NR", "-c", "fast", "-d", source, "-D", data)
        self.serve(self.standby)
        if self.replication == "sync":  # after the copy, so that this standby will commit alone once it is promoted
            self.sql("ALTER SYSTEM SET synchronous_standby_names = '*'; SELECT pg_reload_conf()")
        self.await_standby()

    def await_primary(self) -> None:
        writable = until(lambda: self.sql("SELECT pg_is_in_recovery()").stdout == "f\n", 60)
        assert writable, self.c.tail(self.primary)

    def await_standby(self) -> None:
        """Returns once the standby has all that was committed without it."""
        place = self.sql("SELECT pg_current_wal_flush_lsn()").stdout.strip()
        query = f"SELECT sync_state FROM pg_stat_replication WHERE flush_lsn >= '{place}'"
        assert until(lambda: self.sql(query).stdout.strip() == self.replication, 60), self.c.tail(self.standby)

    def promote(self) -> None:
        self.primary = self.standby
        self.administer("pg_ctl", "promote", "-D", self.c.folder / self.primary)
        self.await_primary()

    def command(self, program: str) -> list[Any]:
        return [*(AS_OWNER if os.getuid() == 0 else []), self.c.tools.postgres / program]

    def administer(self, program: str, *args: Any) -> None:
        done = subprocess.run([*self.command(program), *args], capture_output=True, cwd="/")
        assert done.returncode == 0, done.stderr

    def empty_folder(self, host: str) -> Path:
        shutil.rmtree(data := self.c.folder / host, ignore_errors=True)
        data.mkdir(mode=0o700)
        if os.getuid() == 0:
            shutil.chown(data, "postgres", "postgres")
        return data

    def serve(self, host: str) -> None:
        settings = list(SETTINGS)
        place = ["-D", self.c.folder / host, "-p", self.c.address(host).split(":")[1], "-k", ""]
        self.c.may_end.add(host)
        self.c.run(host, *self.command("postgres"), *place, *(f"--{setting}" for setting in settings))


def url_of(address: str) -> str:
    return f"postgres://postgres@{address}/postgres?sslmode=disable"
