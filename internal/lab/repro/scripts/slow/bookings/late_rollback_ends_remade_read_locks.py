"""With `release_after`, an order reads its customer, puts its row and takes stock. The release rolls its writes back, and its request to end
the read locks is slow. The yes comes then, and a program waits for the customer. The old request arrives while the order's writes are being made.
That program must see the take, or else the order must be parked with nothing made. A proxy delays that request, and changes nothing.
--control: the slow request is lost."""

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
    answered, writing, rollbacks, saw = threading.Event(), threading.Event(), [], []

    def close():
        with shop.connect() as session, session.transaction():
            session.execute("UPDATE customers SET open = false")
            saw.append(session.execute("SELECT qty FROM stock FOR SHARE").fetchone()[0])

    def pump(source, sink):
        try:
            while data := source.recv(1 << 16):
                if re.search(rb"ROLLBACK PREPARED 'sluice-promise \d+ reads", data) and not rollbacks:
                    rollbacks.append(data)
                    later(close), answered.set(), writing.wait(60)
                    if not control:
                        shop.tries(data[5:-1].decode())  # its own session has been ended meanwhile
                    break
                sink.sendall(data)
                if rollbacks and (b"COMMIT PREPARED 'sluice-promise" in data or b"RECEIPT" in data):
                    writing.set()
        except OSError:
            pass
        time.sleep(1), sink.close()

    def answers(source, sink):
        try:
            while data := source.recv(1 << 16):
                if writing.is_set() and not saw:  # those answers are slow, so that the moment is long enough to aim at
                    time.sleep(0.1)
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
    assert until(lambda: lab.state("order") == "COMMITTED" or re.search(r"\b\d+\.\d+\b", lab.parked()), 60)
    assert writing.is_set() and until(lambda: saw, 20), rollbacks
    found = saw[0], shop.one("SELECT qty FROM stock"), shop.one("SELECT count(*) FROM orders")
    return (
        found in [(9, 9, 1), (10, 10, 0)],
        "the program sees the take, or the order has made nothing",
        "it saw {} pallets, and there are {} pallets and {} orders".format(*found),
    )


_lab.main(story, 120)
