"""The carrier has said yes, and the late write waits for a row that another program has locked. What do `why` and `status` say?
In the control nobody locks the row."""

import re

from _lab import main
from processes import until


def story(lab, control):
    lab.start().start()
    lab.carrier.open.clear()
    lab.ship("order")
    assert until(lambda: "order" in lab.carrier.asked, 20)
    with lab.connect("web") as web:
        if not control:
            web.execute("BEGIN; UPDATE stock SET qty = qty + 5 WHERE sku = 'p1'")
        lab.carrier.open.set()
        assert until(lambda: "order" in lab.carrier.booked.values(), 5)
        state = lab.state("order", 40)[0]
        said = lab.cli("why", "order")[1]
        print(said, lab.cli("status")[1])
    assert lab.state("order", 20)[0] == "COMMITTED"
    return (
        state == "COMMITTED" or bool(re.search("lock|another program|stock", said)),
        "`sluice why` to name the lock, 40 s after the carrier's yes",
        said,
    )


main(story)
