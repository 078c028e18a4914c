"""Replacing a token as docs/operations.md says aborts an HTTP workflow that has moved to the new token (N224, N230).

A workflow charges a card with the old token. A token of the same name is added, and the client goes on with that.
The old entry is then deleted. --control keeps the old entry.
"""

import time

from _lab import NEW, TMP, Cluster, Stub, main, run, say, until, write
from launch import CONTROL


def story():
    s = Stub()

    def token(*a):
        return run(NEW, "token", "tokens.toml", *a).stdout.strip()

    def tokens():
        with open(f"{TMP}/tokens.toml") as f:
            return f.read()

    def refused(token):
        return {c.post("ListTools", n, token=token).get("http_error") == 401 for n in c.nodes}

    ops = token("ops", "operator")
    without = tokens()
    old = token("agent", "worker", "--tools", "*")
    entry = tokens().removeprefix(without)
    c = Cluster(
        f'[services.s]\nurl="{s.url}"\ndedupe="key"\nkey_lifetime="24h"\ndone="2xx"\n'
        '[tools.mail]\nservice="s"\nnever_refuses=true\nschema.additionalProperties=true\nresources=[]\nrequest.path="/mail"\n'
        '[tools.charge]\nservice="s"\ntier="reversible"\nundo_leaves_trace=false\nresources=[]\n'
        'request.path="/charge"\nundo.path="/refund"\n',
        flags=["--tokens", f"{TMP}/tokens.toml"],
        env={"SLUICE_TOKEN": ops},
    )
    w = dict(workflow="w", attempt=c.post("Begin", token=old, workflow="w")["attempt"])
    c.post("Call", token=old, **w, index=0, tool="charge", arguments={})
    new = token("agent", "worker", "--tools", "*")
    until("the new token is taken", lambda: refused(new) == {False})
    say("resumed:", c.post("Begin", token=new, **w))
    for index, tool in enumerate(("charge", "mail")):
        answer = c.post("Call", token=new, **w, index=index, tool=tool, arguments={})
        assert "answer" in answer, answer
    if not CONTROL:
        write("tokens.toml", tokens().replace(entry, ""))
        until("the old token is refused", lambda: refused(old) == {True})
    time.sleep(1)
    done = c.post("Commit", token=new, **w, calls=2)
    time.sleep(1)
    made = [a["path"] for a in s.applied]
    return made == ["/charge", "/mail"], "a commit with the new token", f"{done}, and {made}"


main(story)
