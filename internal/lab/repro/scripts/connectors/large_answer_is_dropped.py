"""A booking's answer has a tracking number and a label of 300 KB. The answer is dropped, and the mail that quotes
the number is parked. The control has a small label."""

import _desk
from _rig import main, until

import sluice


def test(rig):
    client, seen = _desk.start(rig, booking={"tracking": "T1", "label": "x" * (10 if rig.control else 300_000)})

    def ship(tx):
        tx.call("mail", {"text": tx.call("book", {}).ref("tracking")})

    try:
        client.run(ship, id="ship")
    except sluice.SluiceError as error:
        return not seen, "no effect after a refusal", f"{seen} after {error}"
    until(lambda: len(seen) == 2 or rig.parked(), 30)
    return len(seen) == 2, "the booking and its mail, or neither", f"{seen}, and parked {rig.parked()}"


main(test)
