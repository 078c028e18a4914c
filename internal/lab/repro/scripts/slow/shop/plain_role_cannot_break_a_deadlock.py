"""With migrations_drain a plain role installs the guard, and has all that "Privileges" lists. The web app has a role of its own.
During the carrier's call it updates the row of stock, and then the customer that the order has read. The control uses Sluice's role."""

import time

from _lab import CONFIG, later, main
from processes import until


def story(lab, control):
    lab.start(config=CONFIG.replace('"${SHOP}"', '"${SHOP}", migrations_drain = true'), installer="app").start()
    if "pg_signal_backend" in lab.checked:
        return True, "a warning", "one from sluice tools check"
    lab.carrier.open.clear()
    lab.ship("order")
    assert until(lambda: "order" in lab.carrier.asked, 20)
    web = later(
        lab.sql,
        "BEGIN; UPDATE stock SET qty = qty - 1 WHERE sku = 'p1'; UPDATE customers SET last_seen = now() WHERE id = 1; COMMIT",
        "app" if control else "web",
    )
    time.sleep(0.5)
    lab.carrier.open.set()
    state = lab.state("order", 40)[0]
    web.join(2)
    print(lab.cli("why", "order")[1], lab.cli("parked")[1])
    return (
        state == "COMMITTED" and not web.is_alive(),
        "the web app's statement to be cancelled, or `tools check` to name the missing privilege",
        f"the order {state}, and the web app {'still waiting' if web.is_alive() else 'done'}",
    )


main(story)
