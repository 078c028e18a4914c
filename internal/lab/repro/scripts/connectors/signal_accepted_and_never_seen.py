"""A webhook signals a misspelt id, and gets just the answer that it gets for a stage that waits. The control signals that stage too late."""

from _rig import main

import sluice


def test(rig):
    rig.cluster("[records.unused]\n")
    app = sluice.App(rig.gateway)

    @app.workflow
    def deliver(tx) -> None:
        pass

    app.start()
    deliver.options(id="ended").start().result()
    submitted = rig.api(
        "Submit", {"workflow": "delivery/17", "name": "deliver", "after": "SIGNAL", "timeout_ms": 60_000}
    )
    assert submitted[0] == 200, submitted
    right, wrong = (
        rig.api("Signal", {"workflow": id, "value": "arrived"})
        for id in ("delivery/17", "ended" if rig.control else "delivrey/17")
    )
    return right != wrong, "answers that differ", f"{right} and {wrong}"


main(test)
