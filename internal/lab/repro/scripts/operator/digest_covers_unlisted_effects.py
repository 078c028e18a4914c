"""`sluice parked FILTER` lists 100 effects, but prints a digest of all that
match, so `resolve --listed` retries unseen ones (D10a).

101 mails are in doubt. The operator asks the service about each one that is
listed, finds that none went out, and retries
with the printed digest. The one that was not listed had gone out. --control has 100 mails, so that one is listed.
"""

import re
import time

from _lab import Cluster, Stub, main, until
from launch import CONTROL


def story():
    s, count, failing = Stub(), 100 if CONTROL else 101, [True]
    last = f"w{count - 1}"
    s.rule = lambda path, body: (502, {}) if failing[0] and body["w"] != last else None
    s.after = lambda path, body: (502, {}) if failing[0] else None
    c = Cluster(f'''
[services.email]
url = "{s.url}"
dedupe = "none"
done = "2xx"
timeout = "1s"
[tools.mail]
service = "email"
never_refuses = true
schema.additionalProperties = true
resources = []
request.path = "/mail"
''')
    for w in (f"w{i}" for i in range(count)):
        attempt = c.post("Begin", workflow=w)["attempt"]
        c.post("Call", workflow=w, attempt=attempt, tool="mail", arguments={"w": w})
        assert c.post("Commit", workflow=w, attempt=attempt, calls=1)["outcome"]["state"] == "COMMITTED"
    until("all are parked", lambda: len(c.post("ListParked", limit=1000).get("parked", [])) == count, 90)
    failing[0] = False
    time.sleep(2)
    while True:  # the runbook's steps, for all that is listed
        page = c.cli("parked", "--service", "email").stdout
        listed = re.findall(r"^(\d+\.\d+) +(w\d+) ", page, re.M)
        made = [effect for effect, w in listed if any(a["body"]["w"] == w for a in s.applied)]
        if not made:
            break
        c.cli("resolve", made[0], "done")
    print(*[line for line in page.splitlines() if not line[:1].isdigit()], sep="\n")
    settled = c.cli(
        "resolve", "--service", "email", "--listed", page.split()[-1], "retry", check=False
    ).stdout.splitlines()
    until("", lambda: len(s.applied) > count, 6, must=False)
    copies = sum(a["body"]["w"] == last for a in s.applied)
    return (
        copies == 1,
        f"at most the {len(listed)} listed effects retried, and 1 mail of {last}",
        f"{len(settled)} retried, and {copies} mails",
    )


main(story)
