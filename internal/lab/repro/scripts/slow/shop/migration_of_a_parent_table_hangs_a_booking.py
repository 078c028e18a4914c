"""An order reads a product's price, takes held stock and books. stock.sku refers to products.
During the carrier's call a migration adds a column to products, which has no late writes and so needs no drain.
The control alters customers, which the order also reads."""

import time

from _lab import later, main
from processes import until


def story(lab, control):
    lab.start().start()
    lab.ship("first")
    assert lab.state("first", 20)[0] == "COMMITTED"
    lab.carrier.open.clear()
    lab.ship("order")
    assert until(lambda: "order" in lab.carrier.asked, 20)
    migration = later(lab.sql, f"ALTER TABLE {'customers' if control else 'products'} ADD COLUMN note text")
    time.sleep(0.5)
    lab.carrier.open.set()
    assert until(lambda: "order" in lab.carrier.booked.values(), 5)
    state = lab.state("order", 45)[0]
    migration.join(2)
    web = lab.tries("SET statement_timeout = '3s'; SELECT count(*) FROM products", "web")
    print(lab.cli("why", "order")[1], lab.cli("parked")[1])
    return (
        state == "COMMITTED" and not migration.is_alive(),
        "the booked order to commit, and the migration to end or be cancelled",
        f"the order {state}, the migration {'still waiting' if migration.is_alive() else 'over'}, and a plain read of products: {web or 'fine'}",
    )


main(story)
