"""A mail server is owed 50 mails, and greets every connection with 421 4.4.5, which "counts as a 429".
The control gives the same reply to MAIL FROM."""

import time

import _smtp
from _rig import main


def test(rig):
    times = []

    def refuse(step):
        if step == ("MAIL" if rig.control else "greeting"):
            times.append(time.monotonic())
            return "421 4.4.5 too many connections, slow down"

    client = rig.cluster(f"""
[services.mail]
driver = "smtp"
url = "{_smtp.serve(refuse, [])}"
plaintext = true
dedupe = "none"
[tools.mail]
service = "mail"
resources = []
never_refuses = true
schema.additionalProperties = true
request = {{ from = "desk@example.com", to = "ann@example.com", subject = "Order", text = "{{text}}" }}
""")
    for n in range(50):
        client.run(lambda tx: tx.call("mail", {"text": str(n)}) and None, id=f"w{n}")
    time.sleep(15)
    start = time.monotonic()
    time.sleep(24)
    count = sum(t > start for t in times)
    return count <= 8, "about one connection every 8 s", f"{count} in 24 s"


main(test)
