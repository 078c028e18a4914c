"""A plain caller has the gateways of two clusters in its list, and retries an id through the second. It commits in both.
The control retries through the first."""

import _desk
from _rig import Rig, main


def test(rig):
    def commits(cluster):
        begun = cluster.api("Begin", {"workflow": "invoice/17"})[1]
        if begun.get("outcome", {}).get("state") == "COMMITTED":
            return False
        ended = cluster.api("Commit", {"workflow": "invoice/17", "attempt": begun["attempt"], "calls": 0})[1]
        return ended["outcome"]["state"] == "COMMITTED"

    other = rig.enter_context(Rig(rig.checkout, rig.control))
    _desk.start(rig), _desk.start(other)
    count = commits(rig) + commits(rig if rig.control else other)
    return count == 1, "1 commit", count


main(test)
