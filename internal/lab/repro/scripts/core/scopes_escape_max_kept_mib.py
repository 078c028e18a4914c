"""max_kept_mib = 64 says that open workflows may keep 64 MiB in a replica
before no new one starts, and suits a replica of 256 MiB.
Workflows begin with a scope of 256 resources each, the documented most. They
should be refused before each replica has 2 GiB.
The control declares no scope."""

import random
import time

from _lab import Cluster, Http, in_threads, main
from launch import CONTROL

MOST = 2048


def test():
    with Cluster("[runtime]\nmax_kept_mib = 64\n[records.stock]\n[records.other]\n") as c:
        opened, refusals, end = [], [], time.time() + 100

        def largest():
            return max(c.peak.get(n.name, 0) for n in c.replicas)

        def open_some(t):
            h = Http(c.address, 30)
            while not refusals and largest() < MOST and len(opened) < 20_000 and time.time() < end:
                id = f"{t}-{time.time()}"
                begun = h.post(
                    "Begin",
                    workflow=id,
                    scope=[] if CONTROL else [f"stock/{random.getrandbits(40)}" for _ in range(256)],
                )
                if begun.get("outcome", {}).get("state") == "OPEN":
                    opened.append(id)
                elif "max_kept_mib" in str(begun):
                    refusals.append(str(begun))
                else:
                    time.sleep(0.05)

        in_threads(8, open_some)
        return (
            largest() < MOST,
            f"replicas stay under {MOST} MiB, refusing if need be",
            f"{len(opened)} open workflows, {largest()} MiB, refusal: {refusals[:1] or None}",
        )


main(test)
