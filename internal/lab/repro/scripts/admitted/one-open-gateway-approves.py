"""A cluster's gateway has tokens, and a worker there waits for an operator's
yes. A second gateway is started on loopback, and its --tokens
is forgotten. It joins, and `sluice approve` with no token at all commits the payment through it.
--control: the second gateway has the tokens too."""

import re

import _lab
import _shop

CONFIG = """
[tools.pay]
service = "web"
never_refuses = true
schema.additionalProperties = true
resources = []
approval = "10m"
request.path = "/pay"
"""


def story(lab):
    web = _shop.Services()
    lab.configure(CONFIG + web.config)
    worker, operator = lab.token("agents", "worker", "--tools", "*"), lab.token("ops", "operator")
    cluster = _lab.Cluster(lab)
    guarded = cluster.gateway("--tokens", "tokens.toml")
    payment = _lab.Later(
        _lab.attempt, guarded.client(token=worker), "payout", lambda tx: tx.call("pay", {"key": "9000"}), 90
    )
    digest = _lab.until(
        lambda: re.search(r'"digest": *"(\w+)"', guarded.cli("approvals", "--json", token=operator)[1]), 30
    )
    assert digest, (payment.value, payment.error)
    assert not guarded.cli("approve", "agents:payout", digest[1])[0]

    second = cluster.gateway("--tokens", "tokens.toml") if lab.control else cluster.gateway(may_refuse="tokens")
    listed = digest[1] in second.cli("approvals", "--json")[1]
    said = second.cli("approve", "agents:payout", digest[1])[1]
    _lab.until(lambda: web.made("pay"), 6)
    return (
        not web.made("pay"),
        "no payment without an operator's token",
        f"payments {web.made('pay')}, the workflow: {payment.get(1) or 'waits'}; with no token the request was listed: {listed}, and approve said: {said}",
    )


_lab.main(story)
