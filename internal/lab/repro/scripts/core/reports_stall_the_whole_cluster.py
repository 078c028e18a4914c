"""Thirty workflows each list 50,000 small embedded records, which is within
every limit, while ten of those change a second.
Work on another collection, through another gateway, should go on, and no healthy
worker should lose its lease. The control has no changes."""

import json
import random
import threading
import time

from _lab import Bystander, Cluster, Http, Stream, in_threads, main, witness, write_many
from launch import CONTROL

RECORDS, REPORTS = 50_000, 30


def report(s, i):
    pb, me = s.pb, dict(workflow=f"report-{i}", attempt=1)
    while s.ask(170, begin=pb.BeginRequest(**me)).HasField("error"):
        time.sleep(0.2)
    for run in range(1, 99):
        for k in range(RECORDS // 1000):
            page = json.dumps({"after": f"{k * 1000 - 1:06}"} if k else {})
            assert (
                s.ask(
                    170, call=pb.CallRequest(run=run, index=k, tool="orders.find", arguments_json=page, **me)
                ).call.answer.kind
                == pb.Answer.OK
            )
        r = s.ask(170, commit=pb.CommitRequest(run=run, calls=RECORDS // 1000, **me))
        if not r.commit.HasField("repair"):
            return r.commit.outcome.state == pb.Outcome.COMMITTED


def test():
    with Cluster("[records.orders]\n[records.other]\n", gateways=2) as c:
        s, quiet, done = Stream(c.address), c.gateways[1].address, []
        write_many(s, [("orders.put", {"key": f"{i:06}", "value": 1}) for i in range(RECORDS)])
        time.sleep(9)  # until they are in a checkpoint
        finish, bystander, h, end = witness(c, quiet), Bystander(quiet), Http(quiet, 100), time.time() + 100

        def change():
            while not CONTROL:
                h.run(
                    f"change-{time.time()}",
                    [("orders.put", {"key": f"{random.randrange(RECORDS):06}", "value": random.randrange(2, 99)})],
                )
                time.sleep(0.1)

        threading.excepthook = lambda _: None
        threading.Thread(target=change, daemon=True).start()
        threading.Thread(target=in_threads, args=(REPORTS, lambda i: done.append(report(s, i))), daemon=True).start()
        while len(done) < REPORTS and time.time() < end and max(bystander.times, default=0) < 5:
            time.sleep(0.2)
        assert not c.dead() and (not CONTROL or done == [True] * REPORTS)
        ended, (_, _, longest) = finish(), bystander.take()
        print(f"{sum(done)} reports had committed after {time.time() - end + 100:.0f} s; peak MiB {c.peak}")
        return (
            ended == "committed" and longest < 5,
            "an unrelated worker's open workflow commits, and unrelated commits never wait 5 s",
            f"{ended}; longest unrelated commit {longest} s",
        )


main(test)
