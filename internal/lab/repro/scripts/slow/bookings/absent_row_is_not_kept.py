"""absent-row-is-not-kept. The order finds no block of its customer, and the program inserts one. --control: it reads the customer, which the program updates."""

import _freed
import _lab

_lab.main(
    lambda lab, control: _freed.story(
        lab,
        [("customer" if control else "block", {})],
        "UPDATE customers SET open = false" if control else "INSERT INTO blocks VALUES ('ann', 'fraud')",
    )
)
