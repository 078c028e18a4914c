"""Commits two workflows through an installed wheel."""

import sluice

app = sluice.App()
counts = app.records("counts", int)


@app.transactional
def add(n: int) -> int:
    counts["total"] = counts.get("total", 0) + n
    return counts["total"]


with app:
    assert [app.run(lambda: add(3)).value, app.run(lambda: add(4)).value] == [3, 7]
    print("Two workflows have committed.")
