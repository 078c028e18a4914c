"""written-row-is-freed-early. The order reads its customer, and writes that row too. --control: it only reads it."""

import _freed
import _lab

_lab.main(
    lambda lab, control: _freed.story(
        lab,
        [("customer", {})] + [("set_customer", {"row": {"open": True, "visits": 1}})] * (not control),
        "UPDATE customers SET open = false",
    )
)
