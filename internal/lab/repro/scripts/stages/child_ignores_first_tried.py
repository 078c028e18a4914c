"""A submission with first_tried that a workflow makes is run again once its result has been forgotten.

--control makes the same two submissions from outside a workflow, where the second is FORGOTTEN.
"""

import time

from _rig import main, until

CONFIGURATION = '[runtime]\ntimeout = "5s"\nmax_timeout = "5s"\noutcome_memory = "10s"\nid_memory = "10s"\n'
WORKER = """
app = sluice.App()

@app.irreversible(never_refuses=True, dedupe="key", key_lifetime=86400, resources=[])
def pay(invoice: int) -> None:
    note(key=sluice.idempotency_key())

@app.workflow
def payout(tx, invoice: int) -> None:
    pay(tx, invoice)

@app.workflow
def sweep(tx, invoice: int, created: float) -> None:
    payout.options(id=f"payout/{invoice}", first_tried=created).submit(tx, invoice)
"""


def test(rig, control):
    rig.boot(CONFIGURATION).worker(WORKER)
    created = time.time()

    def submit(n):
        if control:
            return rig.ask(
                "Submit", workflow="payout/7", name="payout", input={"invoice": 7}, first_tried_ms=int(created * 1000)
            )
        rig.ask("Submit", workflow=f"sweep/{n}", name="sweep", input={"invoice": 7, "created": created})
        return rig.state(f"sweep/{n}", 10)

    def payments():
        return len({n["key"] for n in rig.notes()})

    submit(1)
    assert until(lambda: payments() == 1, 10)
    assert until(lambda: rig.state("payout/7").get("failed") == 404, 60, 0.5), "the result was not forgotten"
    second = submit(2)
    until(lambda: payments() > 1, 5)
    return (
        payments() == 1,
        "1 payment, and FORGOTTEN",
        f"{payments()} payment(s) under different keys, and {second.get('code') or second.get('state')}",
    )


main(test)
