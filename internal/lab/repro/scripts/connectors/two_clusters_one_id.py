"""A plain caller has the gateways of two clusters in its list, and retries an id through the second. It must not commit in both.
It names no cluster until it is told to, and then the first. The control retries through the first."""

import json
import os
import urllib.error
import urllib.request

import _desk
from _rig import Rig, main


def test(rig):
    def post(cluster, method, body, name):
        request = urllib.request.Request(
            f"http://{cluster.gateway}/v1/{method}", json.dumps(body).encode(), {"Sluice-Cluster": name}
        )
        try:
            return json.load(urllib.request.urlopen(request, timeout=60))
        except urllib.error.HTTPError as error:
            return json.load(error)

    def commits(cluster, name):
        begun = post(cluster, "Begin", {"workflow": "invoice/17"}, name)
        if begun.get("outcome", {}).get("state") != "OPEN":
            return False
        ended = post(cluster, "Commit", {"workflow": "invoice/17", "attempt": begun["attempt"], "calls": 0}, name)
        return ended["outcome"]["state"] == "COMMITTED"

    del os.environ["SLUICE_DEV"]
    other = rig.enter_context(Rig(rig.checkout, rig.control))
    for cluster, name in (rig, "prod"), (other, "staging"):
        cluster.name = os.environ["SLUICE_CLUSTER"] = name
        _desk.start(cluster)
    count = sum(commits(cluster, name) for name in ("", "prod") for cluster in (rig, rig if rig.control else other))
    return count == 1, "1 commit", count


main(test)
