"""A removed token's open HTTP workflows do not abort: a charge stands, and a payment can still be approved (N230, D59).

One workflow has charged a card and is idle. Another waits for approval.
--control has the token abort both before it is removed.
"""

import threading
import time

from _lab import NEW, TMP, Cluster, Stub, main, run, say, until, write
from launch import CONTROL


def story():
    s = Stub()

    def token(*a):
        return run(NEW, "token", "tokens.toml", *a).stdout.strip()

    ops = token("ops", "operator")
    without = open(f"{TMP}/tokens.toml").read()
    agent = token("agent", "worker", "--tools", "*")
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n'
        '[tools.pay]\napproval="1h"\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/pay"\n'
        '[tools.charge]\nservice="s"\ntier="reversible"\nundo_leaves_trace=false\nresources=[]\nrequest.path="/charge"\nundo.path="/refund"\n',
        flags=["--tokens", f"{TMP}/tokens.toml"],
        env={"SLUICE_TOKEN": ops},
    )
    attempts = {}
    for w in ("charge", "pay"):
        attempts[w] = c.post("Begin", token=agent, workflow=w)["attempt"]
        c.post("Call", token=agent, workflow=w, attempt=attempts[w], index=0, tool=w, arguments={})
    threading.Thread(
        target=lambda: say(
            "the Commit:", c.post("Commit", token=agent, timeout=99, workflow="pay", attempt=attempts["pay"], calls=1)
        ),
        daemon=True,
    ).start()
    request = until("the request", lambda: c.post("ListApprovals").get("pending"))[0]
    for w in attempts if CONTROL else ():
        c.post("Abort", token=agent, workflow=w, attempt=attempts[w])
    write("tokens.toml", without)
    until(
        "the token is refused",
        lambda: all(c.post("ListTools", n, token=agent).get("http_error") == 401 for n in c.nodes),
    )

    def states():
        return [c.post("GetOutcome", workflow="agent:" + w)["state"] for w in attempts]

    until("", lambda: states() == ["ABORTED"] * 2, 40, must=False)
    before = states()
    say("approve:", c.cli("approve", "agent:pay", request["digest"], check=False).text)
    time.sleep(2)
    made = [a["path"] for a in s.applied]
    return (
        before == ["ABORTED"] * 2 and made == ["/charge", "/refund"],
        "both to abort, with a refund and no payment",
        f"{before} after 40 s, then {states()}, and {made}",
    )


main(story)
