"""Over plain HTTP, a workflow reads a balance of 100 in a snapshot that names it as its caller, and puts back 10 more.
Another workflow has added 50 in between. The commit leaves out the optional
`covered`, is accepted, and the 50 are lost.
--control: the commit passes `covered`."""

import _lab
import _shop


def story(lab):
    lab.configure("[records.accounts]\n" + _shop.record_tools("accounts"))
    gateway = _lab.Cluster(lab).gateway()
    client, post = gateway.client(), gateway.post

    def read(tx):
        return tx.call("get_accounts", {"key": "ann"})

    _lab.commit(client, "open", lambda tx: tx.call("put_accounts", {"key": "ann", "value": 100}))

    caller, snapshot = dict(workflow="ten", attempt=1), dict(workflow="ten-snapshot", attempt=1)
    assert "failed" not in post("Begin", **caller)
    assert "failed" not in post("Begin", **snapshot, snapshot=True, caller="ten", caller_attempt=1)
    cents = post("Call", **snapshot, tool="get_accounts", arguments={"key": "ann"})["answer"]["value"]
    covered = post("Commit", **snapshot, calls=1)["outcome"]["result"]
    _lab.commit(client, "fifty", lambda tx: tx.call("put_accounts", {"key": "ann", "value": read(tx) + 50}))
    ended = post("Call", **caller, tool="put_accounts", arguments={"key": "ann", "value": cents + 10})
    if "failed" not in ended:
        ended = post("Commit", **caller, calls=1, **({"covered": covered} if lab.control else {}))
    committed, cents = ended.get("outcome", {}).get("state") == "COMMITTED", client.run(read, id="look").value
    return cents == (160 if committed else 150), "150 and a refusal", f"{cents}, and the stale put was answered {ended}"


_lab.main(story)
