"""No fault. A reversible function charges for a quote that must not have expired
(pydantic's FutureDatetime). The workflow thinks until it has,
and aborts. The undo's own hints have no such condition. The control's quote lasts an hour."""

import contextlib
import datetime
import time

from _rig import main, until


def test(rig):
    from pydantic import FutureDatetime

    import sluice

    rig.cluster("[records.orders]\n")
    app, charges = sluice.App(rig.gateway), set()

    def refund(receipt: str, customer: str, valid_until: datetime.datetime) -> None:
        charges.discard(receipt)

    @app.reversible(
        undo=refund, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["customer/{customer}"]
    )
    def charge(customer: str, valid_until: FutureDatetime) -> str:
        charges.add(sluice.idempotency_key())
        return sluice.idempotency_key()

    with app:
        valid_until = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=3600 if rig.control else 3)
        with contextlib.suppress(ZeroDivisionError):
            app.run(lambda tx: [charge(tx, "ada", valid_until), time.sleep(3.5), 1 / 0])
        until(lambda: not charges, 8)
        return (
            not charges,
            "the charge refunded",
            f"{len(charges)} standing, and parked: {[p['reason'][:150] for p in rig.parked()]}",
        )


main(test)
