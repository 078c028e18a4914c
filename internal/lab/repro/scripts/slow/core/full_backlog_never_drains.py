"""A backlog that reaches the bound of a million never drains, if its workflows each submit a next one.

While no worker runs, orders are submitted until the cluster says OVERLOADED. Then a worker starts. Each order submits a receipt.
With --control the submitting stops at 999,000.
"""

import collections
import time

import _lab
import _raw

BATCH = 1000


def story(lab, control):
    import sluice

    lab.start()

    def worker():
        app = lab.app()

        @app.workflow
        def receipt(tx: sluice.Tx) -> None:
            tx.call("send_mail", {"order": "any"})

        @app.workflow
        def order(tx: sluice.Tx) -> None:
            receipt.submit(tx)

        app.start()
        return app

    worker().stop()  # so that the names are known
    caller, sent, taken, full, answers = _raw.Worker(lab, "g1", [], 0), 0, 0, False, collections.deque()
    while not full and (not control or taken < 999_000):
        while len(answers) < 8 * BATCH and (not control or taken + len(answers) < 999_000):
            answers += caller.send_all(
                [dict(submit=dict(workflow=f"o{sent + i}", name="order", input_json="{}")) for i in range(BATCH)]
            )
            sent += BATCH
        for _ in range(BATCH):
            error = answers.popleft().get(timeout=60).error
            taken, full = taken + (not error.code), full or "have not ended" in error.message
    for answer in answers:
        answer.get(timeout=60)
    lab.say(
        f"{lab.ask('GetStatus')['submissions']} orders are submitted, and nobody submits any more. The worker starts"
    )
    worker()
    for _ in range(3):
        time.sleep(10)
        status = lab.ask("GetStatus")
        lab.say({name: status[name] for name in ("committed", "aborted", "submissions")})
    return (
        status["committed"] > 100,
        "the orders commit",
        f"{status['committed']} commits and {status['aborted']} aborts in 30 s. {lab.ask('GetSubmission', workflow='o0').get('reason', '')}",
    )


_lab.main(story, 400)
