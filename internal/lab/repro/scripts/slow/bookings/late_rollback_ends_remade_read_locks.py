"""With `release_after`, an order reads its customer, puts its row and takes stock. The release rolls its writes back, and its request to end
the read locks is lost. The yes comes then. The apply finds the writes gone, and rolls the read locks back (promiseapply.go:262), but that request
is slow. The promise is made again, and the old request arrives between the early commit and the late write. A program that has waited for the
customer then closes it, and misses the take. A proxy delays the two requests, and changes nothing.
--control: the slow request is lost too."""

import re
import socket
import threading
import time

import _lab
from processes import later, until

CONFIG = """
[services]
shop = { driver = "postgres", url = "${SHOP}", release_after = "1s", timeout = "4s" }

[records]
customers = { service = "shop", table = "customers", key_columns = ["name"], columns = ["open"] }
orders = { service = "shop", table = "orders", key_columns = ["request"], columns = ["customer"] }
stock = { service = "shop", table = "stock", key_columns = ["sku"], columns = ["qty"], held.qty = "held" }

[tools]
customer = { records = "customers", op = "get", key = "ann" }
place_order = { records = "orders", op = "put", key = "order", value = "row", schema.properties.row.type = "object" }
reserve = { records = "stock", op = "add", key = "pallet", field = "qty", amount = 1, negate = true, min = 0 }
"""


def story(lab, control):
    shop = _lab.Server(lab, "a").database(
        "shop",
        """
        CREATE TABLE customers (name text PRIMARY KEY, open bool NOT NULL); INSERT INTO customers VALUES ('ann', true);
        CREATE TABLE orders (request text PRIMARY KEY, customer text NOT NULL);
        CREATE TABLE stock (sku text PRIMARY KEY, qty bigint NOT NULL CHECK (qty >= 0)); INSERT INTO stock VALUES ('pallet', 10);""",
    )
    answered, committed, rollbacks, saw = threading.Event(), threading.Event(), [], []

    def close():
        with shop.connect() as session, session.transaction():
            session.execute("UPDATE customers SET open = false")
            saw.append(session.execute("SELECT qty FROM stock FOR SHARE").fetchone()[0])

    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                if re.search(rb"ROLLBACK PREPARED 'sluice-promise \d+ reads", data) and not committed.is_set():
                    rollbacks.append(data)
                    is_applys = len(rollbacks) == 2
                    answered.set(), committed.wait(60)
                    if not is_applys or control:
                        break
                    time.sleep(0.2)
                sink.sendall(data)
                if b"COMMIT PREPARED 'sluice-promise" in data and not committed.is_set():
                    later(close), committed.set()
        except OSError:
            pass
        time.sleep(1), sink.close()

    def answers(source, sink):
        try:
            while data := source.recv(1 << 16):
                time.sleep(
                    0.5 if b"COMMIT PREPARED" in data else 0
                )  # that answer is slow, so that the moment is long enough to aim at
                sink.sendall(data)
        except OSError:
            pass

    def serve(listener):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", lab.port(shop.server.primary)))
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            later(pump, near, far), later(answers, far, near)

    later(serve, socket.create_server(("127.0.0.1", lab.port("proxy"))))
    lab.env["SHOP"] = shop.url(["proxy"])
    lab.start(CONFIG, gateways=1)
    lab.stubs.answer = lambda order: answered.wait(30) and 200
    lab.submit(
        "order",
        ("customer", {}),
        ("place_order", {"row": {"customer": "ann"}}),
        ("reserve", {}),
        ("book", {"order": "order"}),
    )
    assert lab.ended("order", 60) == "COMMITTED", lab.cli("why", "order")
    assert len(rollbacks) >= 2 and until(lambda: saw, 20), rollbacks
    return (
        saw == [9],
        "the program waits for the read lock, and sees 9 pallets",
        f"it saw {saw[0]}, and the order has committed",
    )


_lab.main(story, 120)
