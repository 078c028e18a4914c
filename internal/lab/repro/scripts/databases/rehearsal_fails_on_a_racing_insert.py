"""Eight workflows at a time each credit 5 points to one new account, and try to
redeem 1,000, which is refused and which they handle.
No serial order has an error. But some fail for good with "duplicate key value", since the rehearsal behind the refusal
races the lane's insert of that row. No fault, no trigger and no other program.
--control: the rows exist beforehand."""

import time

import _shop
import database_lab

CONFIG = (
    """
[records]
points = { service = "a", table = "points", key_columns = ["name"], columns = ["n"] }
"""
    + _shop.add_tool("credit", "points", "n")
    + _shop.take_tool("redeem", "points", "n")
)


def story(lab, control):
    import sluice

    rows = "INSERT INTO points SELECT i, 0 FROM generate_series(0, 999) i" * control
    client, _ = _shop.start(lab, CONFIG, a="CREATE TABLE points (name text PRIMARY KEY, n bigint NOT NULL);" + rows)
    failures, end = [], time.time() + 40

    def buy(account, i):
        def workflow(tx):
            tx.call("credit", {"key": str(account), "n": 5})
            try:
                tx.call("redeem", {"key": str(account), "n": 1000})
            except sluice.RefusedError:
                pass

        try:
            client.run(workflow, id=f"{account}-{i}", give_up_after=30)
        except sluice.CallError as error:
            failures.append(f"retryable={error.retryable}: {error}")

    for account in range(1000):
        for thread in [database_lab.Later(buy, account, i) for i in range(8)]:
            thread.get(40)
            assert not thread.error, thread.error
        if time.time() > end or len(failures) >= 10:
            break
    return not failures, "every workflow to commit", f"{len(failures)} of {8 * account + 8} failed {failures[:1]}"


database_lab.main(story)
