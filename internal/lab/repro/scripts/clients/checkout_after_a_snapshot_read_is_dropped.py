"""A model checks out a cart of a crate, and then adds a pallet and checks out. `checkout` charges what is due, by a read
tool with `isolation="snapshot"`. The second checkout is answered as a repeat, although the workflow has changed that
tool's resources since, and the workflow commits with the pallet unpaid.

With --control the tool has `isolation="claim"`, and the workflow aborts as in doubt.
"""

import _models
import _rig
from launch import CONTROL

import sluice


def trial():
    app, cart = sluice.App(_rig.dev()), {"crate": 500}
    paid = app.records("paid", int)

    @app.read(resources=["cart"], isolation="claim" if CONTROL else "snapshot")
    def total() -> int:
        return sum(cart.values())

    def remove(line: str, item: str) -> None:
        cart.pop(line, None)

    @app.reversible(undo=remove, undo_leaves_trace=False, dedupe="key", key_lifetime=86400, resources=["cart/{item}"])
    def add(item: str) -> str:
        cart[sluice.idempotency_key()] = 9000
        return sluice.idempotency_key()

    @app.transactional
    def checkout(tx) -> int:
        """Pays what is still due, and returns that."""
        before = paid.get(tx, "ada", 0)
        paid.set(tx, "ada", now := total(tx))
        return now - before

    turns = [[("checkout", "{}")], [("add", '{"item": "pallet"}')], [("checkout", "{}")], "Done."]
    url, unpaid = _models.serve(lambda messages: turns[len(messages) // 2]), {}
    for name in _models.FRAMEWORKS:
        try:
            app.run(lambda tx: bool(_models.run_agent(tx, name, url, [add, checkout], name)))
        except sluice.SluiceError as error:
            print(name, error)
            continue
        if due := sum(cart.values()) - app.run(lambda tx: paid.get(tx, "ada", 0)).value:
            unpaid[name] = due
    return "all paid, or an abort", f"commits that leave unpaid {unpaid}" if unpaid else "all paid, or an abort"


_rig.main(trial)
