"""Changes 100 records, with a statement after each. `auditEachRecord` in sdk/scenarios runs this."""

import sluice
from sluice._current import current_tx

app = sluice.App()
carts = app.records("carts", list[str])


@app.transactional
def sell():
    for key, cart in carts.find().items():
        cart.append("sold")
        current_tx().call("audit", {"what": key})


with app:
    app.run(app.transactional(lambda: carts.update({str(key): [] for key in range(100)})))
    app.run(sell)
    assert app.run(app.transactional(lambda: list(carts.find().values()))).value == [["sold"]] * 100
