"""The last unit is held during the carrier's call. The web app had loaded the row before, and now sells that unit and saves every column
of its model, as Django's save() does. docs/sqlalchemy.md has it declare `held`. The control saves qty alone, and is refused."""

from _lab import main
from processes import until


def story(lab, control):
    lab.start().start()
    lab.sql("UPDATE stock SET qty = 1 WHERE sku = 'p1'")
    qty, held = lab.sql("SELECT qty, held FROM stock WHERE sku = 'p1'", "web")[0]
    lab.carrier.open.clear()
    lab.ship("order")
    assert until(lambda: "order" in lab.carrier.asked, 20)
    also = "" if control else f", held = {held}"
    print(
        "the web app:",
        lab.tries(f"UPDATE stock SET qty = {qty - 1}{also} WHERE sku = 'p1' AND qty = {qty}", "web") or "sold it",
    )
    lab.carrier.open.set()
    state = lab.state("order", 10)[0]
    print(parked := lab.cli("parked")[1])
    return (
        state == "COMMITTED",
        "the web app to be refused, and the order to commit",
        f"the order {state}{' and parked' if 'cannot be made' in parked else ''}, with {len(lab.carrier.booked)} booking, "
        f"{len(lab.sql('SELECT id FROM orders'))} order row and {len(lab.smtp.mails)} mails",
    )


main(story)
