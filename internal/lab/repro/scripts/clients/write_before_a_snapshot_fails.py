"""N90. A write fails as resting on a snapshot that its workflow took only afterwards.

A workflow stores a new order, and then takes a snapshot of all orders for a report. docs/reports.md says that a
snapshot sees none of its caller's changes, and limits only "Writes after a snapshot". There is no other workflow.
The commit brings a repair, in which the earlier put fails with INVALID. --control reports on another collection.
"""

import _rig
from launch import CONTROL

import sluice


def trial():
    app = sluice.App(_rig.dev())
    orders, others = app.records("orders", int), app.records("others", int)
    reported = others if CONTROL else orders
    app.run(lambda tx: reported.set(tx, "ada", 3))

    def order_and_report(tx):
        orders.set(tx, "bob", 5)
        return tx.snapshot(lambda tx: reported.find(tx))

    try:
        got = app.run(order_and_report).value
    except sluice.SluiceError as error:
        got = str(error)
    return {"ada": 3}, got


_rig.main(trial)
