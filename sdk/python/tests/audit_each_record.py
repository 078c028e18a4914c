"""Changes 100 records, with a statement after each. `auditEachRecord` in sdk/scenarios runs this."""

import sluice

app = sluice.App()
carts = app.records("carts", dict[str, list[str]])


@app.transactional
def sell(tx):
    for key, cart in carts.find(tx).items():
        carts.update(tx, key, items=[*cart["items"], "sold"])
        tx.call("audit", {"what": key})


with app:
    app.run(app.transactional(lambda tx: [carts.set(tx, str(key), {"items": []}) for key in range(100)]))
    app.run(sell)
    assert app.run(lambda tx: list(carts.find(tx).values())).value == [{"items": ["sold"]}] * 100
