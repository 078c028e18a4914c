"""A collection has 1,000 records of 58 kB. 400 callers search it with no limit,
so each is refused as TOO_LARGE. That should be quick,
and should neither hold up other collections nor move the lead. The control's limit of 20 gets the very same refusal."""

import base64
import os
import random
import time

from _lab import Bystander, Cluster, Http, committed, in_threads, main, until
from launch import CONTROL


def test():
    with Cluster("[records.doc]\n[records.other]\n", gateways=2) as c:
        h, words = Http(c.address, 60), [base64.b32encode(os.urandom(5)).decode() for _ in range(3000)]
        for b in range(20):
            assert committed(
                h.run(
                    f"fill{b}",
                    [
                        ("doc.put", {"key": f"{b}-{i}", "value": " ".join(random.choices(words, k=6500))})
                        for i in range(50)
                    ],
                )[1]
            )
        time.sleep(13)  # until they are in a checkpoint

        def moves():
            return sum(n.log().count("handing over") for n in c.replicas)

        callers = [Http(c.address, 100) for _ in range(400)]
        for i, caller in enumerate(callers):
            until(lambda: "http" not in caller.post("Begin", workflow=f"w{i}", attempt=1), 30, "a Begin")
        bystander, before, began = Bystander(c.gateways[1].address), moves(), time.time()
        codes = in_threads(
            400,
            lambda i: (
                callers[i]
                .post("Call", workflow=f"w{i}", attempt=1, tool="doc.find", arguments={"limit": 20} if CONTROL else {})
                .get("code")
            ),
        )
        took, (_, _, longest), moved = time.time() - began, bystander.take(), moves() - before
        assert set(codes) == {"TOO_LARGE"}, set(codes)
        return (
            longest < 1.5,
            "quick refusals, and no unrelated commit waits 1.5 s",
            f"refusals took {took:.1f} s, an unrelated commit waited {longest} s, the lead moved {moved} times",
        )


main(test)
