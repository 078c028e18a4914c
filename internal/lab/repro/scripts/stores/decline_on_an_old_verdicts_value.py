"""D20. Two accounts in an HTTP store that decides always hold 100 together. A
workflow moves 1 from y to x, reads both, and raises
unless they make 100. Another program moves 30 from y to x during its first run,
and back during its second, each time atomically.
The control moves only 29 back, so that x does not return to its first value."""

import _store
import database_lab


def story(lab, control):
    import sluice

    lab.stubs(), lab.write_config(_store.CONFIG), lab.cluster()

    def move(n):
        return lab.stub("/outside", **{"ds/x": n, "ds/y": -n})

    lab.stub("/outside", **{"ds/x": 50, "ds/y": 50})

    def transfer(tx):
        tx.call("add", {"key": "x", "n": 1}), tx.call("add", {"key": "y", "n": -1})
        x, y = (tx.call("get", {"key": k})["n"] for k in "xy")
        print("run", tx.run, "read", x, y)
        if tx.run == 1:
            move(30)
        elif tx.run == 2:
            move(-29 if control else -30)
        if x + y != 100:
            raise ValueError(f"the books do not balance: {x} + {y}")
        return "a commit"

    with sluice.App([lab.addr("g1")]) as app:
        try:
            got = app.run(transfer, id="t").value
        except ValueError as error:
            o = lab.ask("GetOutcome", workflow="t")
            got = f"{error!r}, declined={o.get('declined')}, unchecked={o.get('unchecked')}"
    return got == "a commit", "a commit, since x + y was 100 at every moment", got


database_lab.main(story)
