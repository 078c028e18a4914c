"""`sluice homes add` brings an expired outcome back, and an accepted submission of that id never runs (D38, D49, D3).

An id commits, and is forgotten after outcome_memory. It is submitted again with a delay, which is accepted.
One unrelated effect is parked all along. --control adds no home.
"""

import sys

from _lab import NEW, Cluster, Stub, commit, main, parked, say, until
from launch import CONTROL

WORKER = """
import sluice, time
app = sluice.App()

@app.workflow
def remind(tx: sluice.Tx, text: str) -> float:
    tx.call("mail", {"text": text})
    return time.time()

with app:
    time.sleep(999)
"""


def story():
    s = Stub()
    s.rule = lambda path, body: (422, {}) if body.get("text") == "bad" else None
    c = Cluster(f'''
[runtime]
timeout = "5s"
max_timeout = "5s"
outcome_memory = "5s"
id_memory = "5s"
[services.email]
url = "{s.url}"
dedupe = "key"
key_lifetime = "24h"
done = "2xx"
[tools.mail]
service = "email"
may_refuse = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
''')
    c.found(1, NEW)
    c.worker("w", WORKER)
    commit(c, "unrelated", ("mail", {"text": "bad"}))
    until("it is parked", lambda: parked(c))
    until(
        "the first submission",
        lambda: "http_error" not in c.post("Submit", workflow="remind/ada", name="remind", input={"text": "pay"}),
    )
    until("the first mail", lambda: s.applied)
    until("the id is forgotten", lambda: not c.post("GetOutcome", workflow="remind/ada").get("epoch"))
    again = c.post(
        "Submit",
        workflow="remind/ada",
        name="remind",
        input={"text": "pay now" if "--other-input" in sys.argv else "pay"},
        delay_ms=5000,
    )
    say("submitted again:", again)
    assert again["state"] == "WAITING"
    if not CONTROL:
        say(c.cli("homes", "add", 1, "@" + c.roster(1)).text)
    until("", lambda: len(s.applied) == 2, 14, must=False)
    say(c.cli("submissions").text)
    say(c.cli("submissions", "show", "remind/ada", check=False).text)
    return (
        len(s.applied) == 2,
        "2 mails, one for each accepted submission",
        f"{len(s.applied)}, and {len(c.post('ListSubmissions').get('submissions', []))} submissions left",
    )


main(story)
