"""A mail quotes a member that its booking's answer lacks. That must be refused before the booking is made.
The control spells the member right."""

import _desk
from _rig import main, until

import sluice


def test(rig):
    client, seen = _desk.start(rig, booking={"tracking": "T1"})

    def ship(tx):
        tx.call("mail", {"text": tx.call("book", {}).ref("tracking" if rig.control else "trackng")})

    try:
        client.run(ship, id="ship")
    except sluice.SluiceError as error:
        return (
            not seen and not rig.control and "trackng" in str(error),
            "no effect after a refusal",
            f"{seen} after {error}",
        )
    until(lambda: len(seen) == 2 or rig.parked(), 30)
    return len(seen) == 2, "the booking and its mail, or neither", f"{seen}, and parked {rig.parked()}"


main(test)
