"""A shop whose bookings overlap, since its carrier takes a second or two."""

import time

import _lab
import _shop

SCHEMA = "CREATE TABLE orders (id text PRIMARY KEY, n int);"
CONFIG = (
    _shop.record_tools("orders")
    + """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["n"], own_keys = true }
"""
)


def sql_tool(name, sql, tier="read"):
    return f"""
[tools.{name}]
service = "a"
tier = "{tier}"
resources = ["account/{{key}}"]
request = {{ sql = "{sql}", params = ["{{key}}"] }}
"""


class Shop:
    def __init__(self, lab, schema, config, booking_takes=1.5):
        self.db, self.web = _lab.Postgres(lab, SCHEMA + schema), _shop.Services()

        def answer(path, _, body):
            self.web.effects.append((path[1:], body))
            time.sleep(booking_takes * (path == "/book"))
            return 200, {"id": body["key"]}

        lab.configure(CONFIG + config + self.web.config.replace(self.web.url, _lab.serve(answer)), a=self.db)
        self.gateway = _lab.Cluster(lab).gateway()
        self.client = self.gateway.client()

    def ship(self, id, tool, **arguments):
        """Starts a workflow that calls a tool, puts an order, books and mails."""

        def workflow(tx):
            tx.call(tool, arguments)
            tx.call("put_orders", {"key": id, "value": {"n": 2}})
            tx.call("book", {"key": id})
            tx.call("mail", {"key": id})

        return _lab.Later(_lab.attempt, self.client, id, workflow, 100)

    def keep_shipping(self, *reads, key):
        def run():
            while True:
                for tool in reads:
                    self.ship(f"other-{time.monotonic_ns()}", tool, key=key)
                time.sleep(0.3)

        _lab.Later(run)
