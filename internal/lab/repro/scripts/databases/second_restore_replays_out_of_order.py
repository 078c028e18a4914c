"""An order is set to placed, paid and then cancelled, with a backup after each
of the first two. The operator restores the newer backup,
and then, before any replay, the older one. `sluice replay` reports full success, but applies "cancelled" before "paid".
--control: the operator restores the older backup at once."""

import shutil
import signal
import time

import _shop
import database_lab

CONFIG = """
[records]
orders = { service = "a", table = "orders", key_columns = ["id"], columns = ["state"] }
""" + _shop.record_tools("orders")


def story(lab, control):
    client, db = _shop.start(lab, CONFIG, a="CREATE TABLE orders (id text PRIMARY KEY, state text)")
    for state in ("placed", "paid", "cancelled"):
        client.run(lambda tx: tx.call("put_orders", {"key": "1", "value": {"state": state}}), id=state)
        db.tool("pg_basebackup", "-N", "-c", "fast", "-d", db.url(), "-D", db.folder(state))

    def restore(backup, lost):
        lab.kill(db.primary, number=signal.SIGINT)
        shutil.rmtree(lab.dir / db.primary), (lab.dir / backup).rename(lab.dir / db.primary)
        lab.start(db.primary), db.wait()
        assert database_lab.until(lambda: len(_shop.parked(lab)) == lost, 30)

    if not control:
        restore("paid", 1)
    restore("placed", 2), time.sleep(1)
    said = lab.cli("replay", "a")[1].splitlines()[0]
    state = db.sql("SELECT state FROM orders")[0][0]
    return state == "cancelled" or bool(_shop.parked(lab)), "the order to be cancelled", f'it is {state}, and "{said}"'


database_lab.main(story)
