"""Commits two workflows through an installed wheel."""

import sluice

app = sluice.App()
counts = app.records("counts", int)


@app.transactional
def add(tx: sluice.Tx, n: int) -> int:
    total = counts.get(tx, "total", 0) + n
    counts.set(tx, "total", total)
    return total


with app:
    assert [app.run(lambda tx: add(tx, 3)).value, app.run(lambda tx: add(tx, 4)).value] == [3, 7]
    print("Two workflows have committed.")
