"""A gateway has tokens and GOMEMLIMIT=512MiB, so a token's open attempts may
keep 128 MiB before its new workflows are OVERLOADED.
One token opens workflows that each list 2,000 small records and then think. It
should be refused long before the gateway has twice
its limit, at which a container would have been killed. The control's workflows read as many bytes with a get."""

import time

from _lab import Cluster, Http, committed, in_threads, main
from launch import CONTROL

LIMIT = 512


def test():
    c = Cluster("[records.stock]\n[records.blob]\n")
    gateway, tokens = c.gateways[0], c.dir + "/tokens.toml"
    token = c.cli("token", tokens, "agents", "worker", "--tools", "*").stdout.strip()
    gateway.args, gateway.env = gateway.args + ["--tokens", tokens], {"GOMEMLIMIT": f"{LIMIT}MiB"}
    with c:
        h = Http(c.address, 30, token)
        for b in range(8):
            assert committed(
                h.run(f"fill{b}", [("stock.put", {"key": f"{b * 250 + i:04}", "value": 7}) for i in range(250)])[1]
            )
        assert committed(h.run("fill", [("blob.put", {"key": "k", "value": "x" * 50_000})])[1])
        calls = [("blob.get", {"key": "k"})] if CONTROL else [("stock.find", {}), ("stock.find", {"after": "0999"})]
        opened, refusals, end = [], [], time.time() + 120

        def open_some(t):
            h = Http(c.address, 30, token)
            while not refusals and gateway.rss_mb() < 2 * LIMIT and time.time() < end:
                id = f"agent-{t}-{time.time()}"
                begun = h.post("Begin", workflow=id, attempt=1)
                if "http" not in begun:
                    opened.append(
                        [
                            h.post("Call", workflow=id, attempt=1, tool=tool, arguments=a).get("code")
                            for tool, a in calls
                        ]
                    )
                elif "agents" in begun["message"] or "memory" in begun["message"]:
                    refusals.append(begun["message"])
                else:
                    time.sleep(0.05)  # admission control, which goes by delay

        in_threads(8, open_some)
        peak = max(c.peak["g1"], gateway.rss_mb())
        return (
            bool(refusals) and peak < 1.5 * LIMIT,
            f"a refusal for memory while the gateway is near {LIMIT} MiB",
            f"{len(opened)} open workflows, {peak} MiB, refusal: {refusals[:1] or None}",
        )


main(test)
