"""D13, B1, B11. The mail service is down, and is owed one mail to Ann. An order for
Ann, which sends no mail, then buys a seat whose hold lasts 10 s,
charges her card, and makes a note on her (bufferable, may_refuse). The venue and
the CRM are idle and healthy. Another customer takes the seat
once it is free, and the mail service returns after 15 s. In the control the earlier mail is to Bob."""

import time

import _venue
import database_lab

MORE = """
note = { service = "crm", tier = "bufferable", may_refuse = true, schema.additionalProperties = true, resources = ["customer/{key}"], request = { path = "/note" } }
charge = { service = "card", tier = "reversible", undo_leaves_trace = false, resources = ["card/{key}"], request = { path = "/charge" }, undo = { path = "/undo", body = { id = "{@result.id}" } } }
greet = { service = "mail", never_refuses = true, schema.additionalProperties = true, resources = ["customer/{key}"], request = { path = "/greet" } }
[services.crm]
url = "${STUBS}/crm"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[services.card]
url = "${STUBS}/card"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
"""


def story(lab, control):
    import sluice

    _venue.start(lab, 10, more=MORE)

    def effects():
        return lab.stub("/state")["effects"]

    def order(tx):
        for tool in ("buy", "charge", "note"):
            tx.call(tool, {"key": "ann"})

    with sluice.App([lab.addr("g1")]) as app:
        lab.stub("/set", status={"post": 503})
        app.run(lambda tx: tx.call("greet", {"key": "bob" if control else "ann"}) and None)
        database_lab.Later(lambda: (time.sleep(15), lab.stub("/set", status={})))
        began = time.time()
        try:
            app.run(order, id="order")
        except sluice.AbortedError as error:
            return True, "all or nothing", f"nothing: {error}"
        print(f"committed after {time.time() - began:.2f} s")
    sold = False
    while time.time() < began + 140:
        if any(e["op"] == "ebook" and e["memo"] != "rival" for e in effects()):
            return True, "the committed order gets its seat", f"bought after {time.time() - began:.0f} s"
        if not sold and "id" in (lab.stub("/arena/ehold", key="ann", memo="rival")):
            sold = lab.stub("/set", lifetime=1e6) == {}  # the rival keeps it
            print(f"the hold had run out, and another customer took the seat, after {time.time() - began:.0f} s")
        if parked := lab.ask("ListParked").get("parked"):
            break
        time.sleep(1)
    mine = [(e["op"], round(e["t"] - began)) for e in effects() if e["key"] in ("ann", "") and e["memo"] != "rival"]
    return (
        False,
        "the committed order gets its seat",
        f"its effects, by second, are {mine}; parked: {[p['reason'][:70] for p in parked or []]}",
    )


database_lab.main(story)
