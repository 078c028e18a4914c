"""A rental that lasts for days as a DBOS workflow, whose start and end are each one Sluice transaction."""

import argparse
import os
import time
from typing import Any

from dbos import DBOS, SetWorkflowID

import sluice

app = sluice.App()
free = app.records("free", int)  # crates, by depot
rented = app.records("rented", int)  # crates, by customer


@app.transactional
def move(tx, depot: str, customer: str, crates: int) -> int:
    left = free.get(tx, depot, 10) - crates
    if left < 0:
        raise sluice.Refused(f"{depot} has only {left + crates} crates")
    free.set(tx, depot, left)
    rented.set(tx, customer, rented.get(tx, customer, 0) + crates)
    return left


@app.transactional
def crates_of(tx, customer: str) -> int:
    return rented.get(tx, customer, 0)


@app.workflow
def hand_over(tx, customer: str, crates: int) -> int:
    return move(tx, "harbour", customer, crates)  # an agent would choose the depot here


@DBOS.step()
def now() -> float:
    return time.time()


@DBOS.step()
def in_sluice(id: str, first_tried: float, customer: str, crates: int) -> int:
    """DBOS runs a step at least once. The id makes that exactly once, for as long as Sluice remembers the id.

    `first_tried` covers the rest of the time: Sluice refuses a retry that comes too late to be recognised.
    """
    left = hand_over.options(id=id, first_tried=first_tried).start(customer, crates).result()
    if options.crash:
        os._exit(1)  # Sluice has committed, and DBOS has not recorded that
    return left


@DBOS.workflow()
def rent(customer: str, crates: int, days: float) -> list[int]:
    during = in_sluice(f"{DBOS.workflow_id}/out", now(), customer, crates)
    DBOS.sleep(days * 24 * 3600)  # no Sluice transaction is open meanwhile
    return [during, in_sluice(f"{DBOS.workflow_id}/back", now(), customer, -crates)]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("id", help="the rental's; run it again to carry on after a crash")
parser.add_argument("--days", type=float, default=3)
parser.add_argument("--crash", action="store_true", help="die at the worst moment")
parser.add_argument("--database", default="sqlite:///rentals.sqlite", help="where DBOS keeps its state")
options = parser.parse_args()

with app:
    config: Any = {"name": "rentals", "system_database_url": options.database, "log_level": "ERROR"}
    DBOS(config=config)
    DBOS.launch()
    try:
        with SetWorkflowID(options.id):
            print("free during and after:", DBOS.start_workflow(rent, "ada", 3, options.days).get_result())
    except sluice.SluiceError as error:
        print(f"{error.code.name}: {error}")
    print("rented now:", app.run(lambda tx: crates_of(tx, "ada")).value)
    DBOS.destroy()
