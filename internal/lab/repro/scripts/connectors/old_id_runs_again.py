"""An id pays, and is run again after outcome_memory. It pays again. The control runs it again at once."""

import time

import _desk
from _rig import main, until

import sluice


def test(rig):
    client, seen = _desk.start(
        rig, 'runtime = { outcome_memory = "6s", timeout = "6s", max_timeout = "6s", record_memory = "3s" }'
    )

    def pay(tx):
        tx.call("pay", {})

    client.run(pay, id="invoice/17")
    assert rig.control or until(lambda: rig.api("GetOutcome", {"workflow": "invoice/17"})[1]["state"] == "UNKNOWN", 60)
    try:
        client.run(pay, id="invoice/17")
    except sluice.SluiceError as error:
        print(error)
    until(lambda: len(seen) > 1, 3 if rig.control else 20), time.sleep(0.2)
    return len(seen) == 1, "1 payment", len(seen)


main(test)
