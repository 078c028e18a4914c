"""What accounts for a workflow that Sluice has ended or parked. An error's words excuse nothing: the record must show
that their cause happened.
"""

import math
import re
from collections import Counter
from types import SimpleNamespace

from records import Event

TIMEOUT = 90  # seconds, as in sluice.toml
MOST_AT_DEADLINE = 0.05  # of a trial's workflows, whatever accounts for them
BOARD_RATE, VENUE_RATE = 30, 3  # requests a second in the trial `rates`. The venue's is for each value of "n"
LIMITS = {"post": 30, "bank": 55}  # which Sluice must learn in that trial
FULL = 0.9  # of a rate
NOTICED = 15  # seconds from a fault's end until an operator sees what it has parked: an election, a lease and a look


def seconds_of_faults(harness: list[Event]) -> set[int]:
    """A fault that is never healed, such as a new home, counts for its own second."""
    seconds, began = set(), {}
    for event in harness:
        if event["k"] == "fault":
            began[event["lane"]] = event["t"]
        if event["k"] in ("fault", "healed"):
            seconds.update(range(int(began[event["lane"]]), int(event["t"]) + 1))
    return seconds


def seconds_at_a_rate(services: list[Event]) -> set[int]:
    rates = LIMITS | {"board": BOARD_RATE}
    taken = Counter((e["service"], int(e["t"])) for e in services if e["k"] == "request" and e["verdict"] == "taken")
    return {second for (service, second), n in taken.items() if n >= FULL * rates.get(service, math.inf)}


class Excuses:
    def __init__(self, record: SimpleNamespace) -> None:
        self.harness = record.harness
        self.poked = {
            e["args"]["memo"].partition("#")[0] for e in record.services if e.get("tool") == "h_poke" and "args" in e
        }
        self.faulty = seconds_of_faults(record.harness)
        self.lost = self.faulty | seconds_at_a_rate(record.services)

    def before(self, seen: float, kind: str, **fields: str) -> int:
        return sum(e["k"] == kind and e["t"] <= seen and fields.items() <= e.items() for e in self.harness)

    def deadline(self, began: float, ended: float) -> bool:
        """Faults and full rates must have taken half of the attempt's time."""
        began = max(began, ended - TIMEOUT)
        return sum(began <= second <= ended for second in self.lost) >= (ended - began) / 2

    def follows_a_fault(self, seen: float) -> bool:
        return any(seen - NOTICED <= second <= seen for second in self.faulty)

    def doubt(self, id: str, seen: float) -> bool:
        """A call without a key that is in doubt is parked. After a fault it can leave the list before anybody looks."""
        return self.before(math.inf, "parked", workflow=id, tool="h_poke") > 0 or (
            id in self.poked and self.follows_a_fault(seen)
        )

    def parking(self, id: str, reason: str, seen: float) -> bool:
        if re.search(r"it has lost \d+ attempts", reason) and "passed its deadline" not in reason:
            return self.follows_a_fault(seen)
        if "restored from a backup" in reason:
            return self.before(seen, "restoring") + self.before(seen, "fault", fault="recover_orderer") > 0
        if wasted := re.search(r"its question changed after each of (\d+)", reason):
            words = {e["word"] for e in self.harness if e["k"] == "answer" and e["id"] == id and e["t"] <= seen}
            return len(words) >= int(wasted[1])
        return "an operator has given up" in reason and self.before(seen, "give_up", id=id) > 0
