"""A url lists a writer's and a reader's address. After a failover the reader's address still leads to the promoted server,
until the old primary has returned as its standby. No commit then waits for that standby, however many there are.
A sale is confirmed and mailed while it lags, and the next failover loses that, with accept_lost_commits off.
--control: the reader's address leaves the standby before that is promoted."""

import contextlib
import signal
import socket
import time

import _shop
import database_lab

import sluice

CONFIG = """
[records]
stock = { service = "a", table = "stock", key_columns = ["sku"], columns = ["qty"] }
""" + _shop.take_tool("take", "stock", "qty")
SCHEMA = "CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL); INSERT INTO stock VALUES ('pallet', 9)"


class Endpoint:
    """A proxy that ends its connections when it is led to another server."""

    def __init__(self, target):
        self.target, self.sockets, self.listener = target, [], socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        database_lab.Later(self.serve)

    def serve(self):
        while near := self.listener.accept()[0]:
            try:
                far = socket.create_connection(tuple(self.target.split(":")))
            except OSError:
                near.close()
                continue
            self.sockets += [near, far]
            database_lab.Later(self.copy, near, far), database_lab.Later(self.copy, far, near)

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        self.end(sink)

    def end(self, *sockets):
        for each in sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def lead_to(self, target):
        self.target = target
        self.end(*self.sockets)


def story(lab, control):
    lab.network(), lab.stubs()
    db = database_lab.Postgres(lab, "a", SCHEMA, "async")
    writer, reader = Endpoint(lab.addr(db.primary)), Endpoint(lab.addr(db.standby))
    url = f"postgres://postgres@{writer.address},{reader.address}/postgres?sslmode=disable"
    lab.write_config(CONFIG + _shop.SERVICES + f'[services.a]\ndriver = "postgres"\nurl = "{url}"\n')
    sound, said = lab.prepare_tables()
    assert sound, said
    lab.cluster()
    client = sluice.Client(lab.addr("g1"))

    def sale(tx):
        return [tx.call("take", {"key": "pallet", "n": 1}), tx.call("mail", {"key": tx.id})] and None

    assert _shop.attempt(client, "first", sale) == "committed"

    lab.kill(db.primary, number=signal.SIGQUIT)
    if control:
        reader.lead_to(lab.addr(db.primary))
    db.promote(), writer.lead_to(lab.addr(db.primary)), time.sleep(4)
    db.make_standby(), reader.lead_to(lab.addr(db.standby))
    time.sleep(8)
    assert _shop.attempt(client, "second", sale) == "committed"
    time.sleep(1)

    lab.cut("wal", [db.primary], [db.standby])
    third = database_lab.Later(_shop.attempt, client, "third", sale, 40)
    early = third.get(4)
    lab.kill(db.primary, number=signal.SIGQUIT), db.promote(), writer.lead_to(lab.addr(db.primary))
    assert third.get(40) == "committed"
    time.sleep(3)
    left, lost = db.sql("SELECT qty FROM stock")[0][0], [p["workflow"] for p in _shop.parked(lab)]
    return (
        (left, lost) == (6, []),
        "6 pallets after three sales, and nothing lost",
        f"{left} pallets, lost {lost}, mails {_shop.made(lab, 'mail')}; while the standby lagged: {early or 'waiting'}",
    )


database_lab.main(story)
