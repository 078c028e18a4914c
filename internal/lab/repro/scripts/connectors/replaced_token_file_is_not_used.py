"""A token_file is replaced while its service is idle. Ten seconds later a
committed message still goes with the old token.
The service answers as Slack does, with 200 {"ok": false}. The control has steady traffic meanwhile."""

import time

from _rig import main, until


def test(rig):
    valid, seen, posted = {"first-token"}, [], []

    def chat(r):
        token = r.headers["Authorization"].removeprefix("Bearer ")
        seen.append(token)
        if token not in valid:
            return 200, {"ok": False, "error": "token_expired"}
        posted.append(r.body["text"])
        return 200, {"ok": True}

    client = rig.cluster(f"""
[services.chat]
url = "{rig.serve(chat)}"
token_file = "{rig.write("token", "first-token")}"
dedupe = "key"
key_lifetime = "24h"
done.body.ok = true
refused.body.ok = false
[tools.post]
service = "chat"
resources = []
never_refuses = true
schema.additionalProperties = true
request.path = "/messages"
""")

    def post(text):
        return client.run(lambda tx: tx.call("post", {"text": text}) and None, id=text)

    post("before")
    assert until(lambda: posted, 10)
    valid.add("second-token")
    rig.write("token", "second-token")
    for i in range(10):
        time.sleep(1)
        if rig.control:
            post(f"meanwhile-{i}")
    time.sleep(0.5)
    valid.discard("first-token")
    post("after")
    until(lambda: "after" in posted or rig.parked(), 15)
    return (
        seen[-1] == "second-token" and "after" in posted,
        "the new token 10 s after the file changed, and the message posted",
        f"{seen[-1]}, posted: {'after' in posted}, parked: {[p.get('reason') for p in rig.parked()]}",
    )


main(test)
