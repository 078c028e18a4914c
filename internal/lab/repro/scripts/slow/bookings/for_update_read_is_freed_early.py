"""for-update-read-is-freed-early. The order reads its customer, whom its `own_rows` statement also locks. --control: the statement locks nothing."""

import _freed
import _lab

_lab.main(
    lambda lab, control: _freed.story(
        lab,
        [("customer", {}), ("note_visit", {"order": "order"})],
        "UPDATE customers SET open = false",
        "" if control else "FOR NO KEY UPDATE",
    )
)
