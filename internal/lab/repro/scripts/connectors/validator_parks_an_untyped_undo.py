"""No fault. A reversible function charges for a quote that its own validator takes only until it has been used.
The workflow aborts, and the undo has no hints of its own. The control's quote stays valid."""

import contextlib
from typing import Annotated

from _rig import main, until


def test(rig):
    from pydantic import AfterValidator

    import sluice

    rig.cluster("[records.orders]\n")
    app, charges = sluice.App(rig.gateway), set()

    def unused(quote):
        assert rig.control or not charges, "the quote has been used"
        return quote

    def refund(receipt, customer, quote):
        charges.discard(receipt)

    @app.reversible(
        undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["customer/{customer}"]
    )
    def charge(customer: str, quote: Annotated[str, AfterValidator(unused)]) -> str:
        charges.add(sluice.idempotency_key())
        return sluice.idempotency_key()

    with app:
        with contextlib.suppress(ZeroDivisionError):
            app.run(lambda tx: [charge(tx, "ada", "q7"), 1 / 0])
        until(lambda: not charges or rig.parked(), 120)
        return (
            not charges,
            "the charge refunded",
            f"{len(charges)} standing, and parked: {[p['reason'][:150] for p in rig.parked()]}",
        )


main(test)
