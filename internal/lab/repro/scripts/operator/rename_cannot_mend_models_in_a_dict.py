"""A record of 0.2.0 with aliased models in a dict cannot be read after the
upgrade, and `records rename` cannot mend it (N3, N4).

The error sends the operator to `sluice records rename`, whose path passes
through lists but not through a dict's keys. It exits with 0.
--control keeps the same models in a list.
"""

from _lab import NEW, Cluster, log_of, main, old_release, say, until
from launch import CONTROL

TYPES = f"""
import sluice
from pydantic import BaseModel, Field
class Line(BaseModel, frozen=True):
    crate_count: int = Field(0, alias="crateCount")
class Order(BaseModel, frozen=True):
    lines: {"list[Line]" if CONTROL else "dict[str, Line]"}
order = Order(lines={"[Line(crateCount=2)]" if CONTROL else "{'sku-17.5': Line(crateCount=2)}"})
app = sluice.App()
orders = app.records("orders", Order)
"""
BEFORE = (
    TYPES
    + """
@app.transactional
def is_whole() -> bool:
    return orders["a"] == order
with app:
    app.run(lambda: orders.__setitem__("a", order))
    assert app.run(lambda: is_whole()).value
"""
)
AFTER = (
    TYPES
    + """
with app:
    try:
        print("whole" if app.run(lambda tx: orders.get(tx, "a") == order).value else "changed")
    except ValueError as e:
        print(" ".join(str(e).split())[:300])
"""
)


def story():
    old = old_release()
    c = Cluster(binary=f"{old}/bin/sluice")
    assert c.worker("before", BEFORE, sdk=old).wait(60) == 0, log_of("before")
    for n in c.nodes:
        n.restart(NEW)
    until("upgrade finish", lambda: c.cli("upgrade", "finish", check=False).returncode == 0)
    for path in ("crate_count", "lines.crate_count", "lines.*.crate_count", "lines.sku-17.5.crate_count"):
        say(path, "->", c.cli("records", "rename", "orders", path, "crateCount", check=False).text)
    assert c.worker("after", AFTER).wait(60) == 0, log_of("after")
    got = log_of("after").splitlines()[-1]
    return got == "whole", "the record to open whole after the rename", got


main(story)
