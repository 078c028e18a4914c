"""With chains, a fenced run that exits through a helper tells its caller a value that aborts, and its order is not made.

The helper holds its caller's frame, to say where it was called, so the SDK takes it for a signal's handler.
A quarter of the orders break a constraint, and so abort. With --control the function calls sys.exit itself.
"""

import inspect
import itertools
import logging
import subprocess
import sys
import threading
import time

import _rig
from launch import CHECKOUT, CONTROL
from ports import free_port


def die(message):
    caller = inspect.currentframe().f_back
    sys.exit(f"line {caller.f_lineno}: {message}")


def play(url):
    import sluice

    subprocess.run(
        [
            "psql",
            "-q",
            url,
            "-c",
            """CREATE TABLE last (k text PRIMARY KEY, who text NOT NULL); INSERT INTO last VALUES ('k', '');
        CREATE TABLE orders (k text PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0))""",
        ],
        check=True,
    )
    gateway = _rig.Cluster(f'''
        services.db = {{ driver = "postgres", url = "{url}" }}
        records.last = {{ service = "db", table = "last", key_columns = ["k"], columns = ["who"], chains = true }}
        records.orders = {{ service = "db", table = "orders", key_columns = ["k"], columns = ["n"] }}
        tools.get = {{ records = "last", op = "get", key = "{{k}}" }}
        tools.put = {{ records = "last", op = "put", key = "{{k}}", value = "v" }}
        tools.order = {{ records = "orders", op = "put", key = "{{k}}", value = "v" }}''').gateway
    seen, told, numbers, end = [], [], itertools.count(), time.time() + 10

    def order(tx, id):
        if "doomed" in (who := tx.call("get", {"k": "k"})["who"]):
            seen.append(who)
            (sys.exit if CONTROL else die)(who)
        tx.call("put", {"k": "k", "v": {"who": id}})
        tx.call("order", {"k": id, "v": {"n": -1 if "doomed" in id else 1}})

    def customer():
        while time.time() < end:
            n = next(numbers)
            try:
                app.run(lambda tx: order(tx, f"{'sound' if n % 4 else 'doomed'}-{n}"))
            except SystemExit as error:
                told.append(str(error))
            except sluice.SluiceError:
                pass

    logging.disable()
    with sluice.App(gateway) as app:
        threads = [threading.Thread(target=customer, daemon=True) for _ in range(24)]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
    assert seen, "no run was given a value that aborts"
    return [], told[:3]


def trial():
    server = subprocess.Popen(
        [f"{CHECKOUT}/internal/gateway/driver/pgdriver/pgtest/postgres.sh", "serve", str(free_port())],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    try:
        return play(server.stdout.readline().strip())
    finally:
        server.stdin.close(), server.wait()


_rig.main(trial)
