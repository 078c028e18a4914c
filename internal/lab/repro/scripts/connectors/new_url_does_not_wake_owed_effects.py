"""A mail host answers 503 with Retry-After: 3600. The operator applies the url of a healthy host.
The five mails that are owed stay asleep, and so does a new one with the same
ordering key. The control has no Retry-After."""

import time

from _rig import main, until


def test(rig):
    turned_away, sent = set(), []
    old = rig.serve(
        lambda r: turned_away.add(r.body["order"]) or (503, {}, {} if rig.control else {"Retry-After": 3600})
    )
    new = rig.serve(lambda r: sent.append(r.body) or (200, {"id": 1}))
    client = rig.cluster(f"""
[services.mail]
url = "{old}"
dedupe = "key"
key_lifetime = "24h"
done.has = ["id"]
[tools]
mail = {{ service = "mail", resources = [], order = "mail/{{order}}", never_refuses = true, schema.additionalProperties = true, request.path = "/messages" }}
""")

    def mail(order, text):
        return client.run(lambda tx: tx.call("mail", {"order": order, "text": text}) and None, id=f"{text}/{order}")

    for order in range(5):
        mail(order, "booked")
    assert until(lambda: len(turned_away) == 5, 15)
    time.sleep(1)
    print(rig.command("config", "apply", rig.write("next.toml", rig.command("config").replace(old, new))))
    assert new in rig.command("config")
    mail(0, "shipped"), mail(9, "booked")
    until(lambda: len(sent) == 7, 45)
    print(rig.command("why", "booked/0"))
    return (
        len(sent) == 7,
        "7 mails at the new url within 45 s",
        f"{len(sent)}, with {len(rig.parked())} parked for an operator to retry",
    )


main(test)
