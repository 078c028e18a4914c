"""With a home, an id that ends in a UUID's 32 hex digits is run a second time if a workflow submits it again.

Two orders of one customer each submit the bonus "bonus/<customer>", three seconds apart, well within outcome_memory.
--control writes the same UUID with its dashes.
"""

import time
import uuid

from _rig import main, until

CONFIGURATION = '[runtime]\ntimeout = "10s"\nmax_timeout = "10s"\noutcome_memory = "30s"\nrecord_memory = "1s"\n'
WORKER = """
app = sluice.App()

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
def pay(customer: str) -> None:
    note(paid=customer, key=sluice.idempotency_key())

@app.workflow
def bonus(tx, customer: str) -> None:
    pay(tx, customer)

@app.workflow
def order(tx, customer: str) -> None:
    bonus.options(id=f"bonus/{customer}").submit(tx, customer)
"""


def test(rig, control):
    rig.boot(CONFIGURATION, homes=1).worker(WORKER)
    customer = str(uuid.uuid4()) if control else uuid.uuid4().hex
    began = time.time()
    rig.ask("Submit", workflow="order/1", name="order", input={"customer": customer})
    assert until(lambda: rig.state(f"bonus/{customer}").get("state") == "COMMITTED", 10)
    time.sleep(3)
    rig.ask("Submit", workflow="order/2", name="order", input={"customer": customer})
    second = rig.state("order/2", 10)
    assert second.get("state") == "COMMITTED", second
    again = time.time() - began
    assert again < 15, "the machine is too slow"
    shown = rig.state(f"bonus/{customer}").get("state")

    def payments():
        return len({n["key"] for n in rig.notes()})

    until(lambda: payments() > 1, 50)
    return (
        payments() == 1 and shown == "COMMITTED",
        "1 payment, and the bonus still COMMITTED",
        f"{payments()} payment(s) under different keys, and the bonus {shown} once it was submitted again {again:.0f} s after its first commit",
    )


main(test)
