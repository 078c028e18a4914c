"""A release with one more optional argument is rolled back. A charge that never gave that argument can then not be refunded.

The caller has no function of its own, as over HTTP or MCP. The new worker is asked for the call's defaults (F5), and writes the added
argument into the call. So only such a worker may undo it (F8), and the refund waits for ever beside a live worker, with its resource blocked.
With --control the release has no new argument.
"""

import _rig
from launch import CONTROL
from processes import until

WORKER = """
import signal, sys, time, sluice
app = sluice.App(sys.argv[1])

def refund(receipt: str, customer: str%s) -> None:
    print("refunded", customer, flush=True)

@app.reversible(undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["customer/{customer}"])
def charge(customer: str%s) -> str:
    print("charged", customer, flush=True)
    return sluice.idempotency_key()

signal.signal(signal.SIGTERM, lambda *_: sys.exit())
with app:
    print("I am up", flush=True)
    time.sleep(600)
"""


def trial():
    import sluice

    gateway = _rig.Cluster().gateway

    def start(name, added):
        worker = _rig.spawn([*_rig.python_command(WORKER % (added, added), name), gateway], f"{name}.log")
        assert until(lambda: "I am up\n" in _rig.tail(f"{name}.log"), 40), _rig.tail(f"{name}.log")
        return worker

    first = start("first", "")
    canary = start("canary", "" if CONTROL else ', note: str = ""')
    first.terminate(), first.wait()

    def count(word):
        return sum(_rig.tail(f"{name}.log", 99999).count(word) for name in ("stable", "canary"))

    def sell(tx):
        for n in range(20):
            tx.call("charge", {"customer": f"c{n}"})
        start("stable", "")
        canary.terminate(), canary.wait()
        raise LookupError("no stock")

    with sluice.App(gateway) as app:
        try:
            app.run(sell)
        except LookupError:
            pass
    until(lambda: count("refunded") == 20, 20)
    print(_rig.cli(gateway, "status"), _rig.cli(gateway, "parked"))
    return {"charged": 20, "refunded": 20}, {word: count(word) for word in ("charged", "refunded")}


_rig.main(trial)
