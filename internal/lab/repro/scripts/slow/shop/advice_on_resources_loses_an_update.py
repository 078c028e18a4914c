"""services.md has place_order on "orders/{request}", and says that an irreversible statement can store the tracking id.
`tools check` refuses the true resources for that statement, and says "give them different first segments". This script does as it is told.
An order commits, and its mail is slow. A later workflow replaces the order's tracking id. The control has a quick mail server."""

import time

from _lab import CONFIG, main
from ports import free_port
from processes import until

TOOLS = """
reroute = { service = "shop", resources = ["orders/{ref}"], request = { sql = "UPDATE orders SET tracking = 'NEW' WHERE ref = $1", params = ["{ref}"], min_rows = 1 } }
[tools.set_tracking]
service = "shop"
tier = "irreversible"
never_refuses = true
resources = ["%s/{ref}"]
schema.properties = { ref.type = "string", tracking.type = "string" }
request = { sql = "UPDATE orders SET tracking = $2 WHERE ref = $1", params = ["{ref}", "{tracking}"] }
"""


def story(lab, control):
    (lab.dir / "true.toml").write_text(CONFIG + TOOLS % "orders")
    lab.env = {
        "SHOP": lab.url(),
        "SMTP": "smtp://127.0.0.1:%d" % free_port(),
        "CARRIER": "http://127.0.0.1:%d" % free_port(),
    }
    print(advice := lab.cli("tools", "check", "true.toml")[1])
    app = lab.start(config=CONFIG + TOOLS % ("tracking" if "different first segments" in advice else "orders"))
    app.start()

    def ship(tx):
        tx.call("place_order", {"ref": "o", "customer": 1})
        booking = tx.call("book", {"ref": "o"})
        tx.call("send_mail", {"text": "booked"})
        tx.call("set_tracking", {"ref": "o", "tracking": booking.ref("tracking")})

    lab.smtp.delay = 0 if control else 3
    app.run(ship)
    time.sleep(1)
    app.run(lambda tx: tx.call("reroute", {"ref": "o"}))
    assert until(lambda: lab.smtp.mails, 20)
    time.sleep(3)
    got = lab.sql("SELECT tracking FROM orders")[0][0]
    return got == "NEW", "the later workflow's tracking id, NEW", got


main(story)
