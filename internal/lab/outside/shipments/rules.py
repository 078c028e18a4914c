"""What the record of some shipments must satisfy, and forged records that must not."""

import copy
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from .shop import DDL, Json

Verdicts = Iterator[tuple[str, bool, Any]]

NOTHING = "a shipment that does not commit leaves no booking, row or mail"
WHOLE = "a booking has its rows and its mail, once"
LATER = "promised rows and mail follow the yes"
FREED = "no hold or pin outlasts its workflow"
SERIAL = "shipments replay"
SUMS = "stock and money add up beside another program"
REFUSED = "only the carrier refuses a shipment"
TOLD = "a shipper is told the truth"
COVERED = [("D14i", rule) for rule in (NOTHING, WHOLE, LATER, FREED, TOLD)]
COVERED += [("D14j", SUMS), ("D14j", DDL), ("D14k", SERIAL), ("D14k", REFUSED)]

COUNTED = ("goods", "accounts", "revenue", "routes")


def commits(r: Json) -> dict[str, Json]:
    made = [(id, outcome) for id, outcome in r["outcomes"].items() if outcome["state"] == "COMMITTED"]
    return dict(sorted(made, key=lambda pair: int(pair[1]["epoch"])))


def judge(r: Json) -> Verdicts:
    yield FREED, not r["reserved"], r["reserved"]
    yield WHOLE, not r["parked"], r["parked"]
    yield from effects(r)
    yield from answers(r)
    yield from replay(r)


def effects(r: Json) -> Verdicts:
    committed, seen = commits(r), defaultdict(list)
    for event in r["carrier"]:
        seen[event["key"]].append((event["k"], event["t"]))
    for row in r["tables"]["parcels"]:
        seen[row["key"]].append(("row", row["at"]))
    for id in r["outcomes"].keys() | seen.keys():
        kinds = [kind for kind, _ in sorted(seen[id], key=lambda pair: pair[1])]
        if id in committed and any(tool == "book" for tool, _, _ in committed[id]["result"]):
            yield WHOLE, sorted(kinds) == ["booking", "mail", "row"], [id, kinds]
            yield LATER, kinds[:1] == ["booking"], [id, seen[id]]
        else:
            yield NOTHING, set(kinds) <= {"refusal"}, [id, kinds]


def answers(r: Json) -> Verdicts:
    committed, refused = commits(r), {event["key"] for event in r["carrier"] if event["k"] == "refusal"}
    for event in r["clients"]:
        if "calls" in event:
            yield TOLD, event["calls"] == committed.get(event["id"], {}).get("result"), event
        elif "is refused" in event.get("error", ""):
            yield TOLD, event["id"] not in committed, event
            yield REFUSED, event["id"] in refused, event


def replay(r: Json) -> Verdicts:
    """Every answer about a quiet row must be that of the commits in epoch order. The other rows must add up."""
    counts = Counter({f"{table}/{kind}{i}": 10 for table in COUNTED for kind in "qs" for i in range(12)})
    depots: dict[str, dict[str, str]] = {"parcels": {}, "labels": {}}
    for id, outcome in commits(r).items():
        for tool, arguments, told in outcome["result"]:
            table, _, verb = tool.replace(".", "_").partition("_")
            key, n = arguments.get("key", "q"), arguments.get("n")
            row, got, due = f"{table}/{key}", None, None
            if verb == "get":
                got, due = (read := told["n"] if told else 0), counts[row]
            elif verb in ("take", "check"):
                got, due = told == "refused", counts[row] < n
                counts[row] -= n if verb == "take" and not got else 0
            elif verb in ("give", "update"):
                counts[row] += n
            elif verb == "put" and table in depots:
                depots[table][key] = arguments["value"]["depot"]
            elif verb == "put":  # one of a shared row follows a get of it
                counts[row] += arguments["value"]["n"] - (counts[row] if key[0] == "q" else read)
            elif verb == "count":
                got, due = told["rows"][0]["n"], list(depots[table].values()).count(key)
            elif verb == "find":
                got = [found["key"] for found in told or ()]
                due = sorted(label for label, depot in depots[table].items() if depot == arguments["equals"])
            if key[0] == "q" and due is not None:
                yield SERIAL, got == due, [id, outcome["epoch"], tool, arguments, got, due]
    for change in r["changes"]:
        counts[change["key"]] += change["n"]
    final = Counter({f"{table}/{row['key']}": row["n"] for table in COUNTED for row in r["tables"][table]})
    for row in counts.keys() | final.keys():
        yield SUMS, final[row] == counts[row], [row, final[row], counts[row]]
    stray = {row["key"] for row in r["tables"]["records_labels"]} ^ depots["labels"].keys()
    yield SERIAL, not stray, sorted(stray)


def forge(real: Json) -> Iterator[tuple[str, bool]]:
    def first(r: Json, kind: str) -> Json:
        return next(event for event in r["carrier"] if event["k"] == kind)

    def refuse_a_commit(r: Json) -> None:
        r["clients"].append({"id": first(r, "booking")["key"], "error": "it is refused"})

    def misread(r: Json) -> None:
        calls = (call for outcome in commits(r).values() for call in outcome["result"])
        next(told for tool, _, told in calls if tool == "routes_get")["n"] += 1

    forgeries: list[tuple[str, str, Callable[[Json], None]]] = [
        ("a mail after a refusal", NOTHING, lambda r: r["carrier"].append(first(r, "refusal") | {"k": "mail"})),
        ("a booking with no commit", NOTHING, lambda r: first(r, "refusal").update(k="booking")),
        ("a booking with no row", WHOLE, lambda r: r["tables"]["parcels"].pop()),
        ("a second booking", WHOLE, lambda r: r["carrier"].append(first(r, "booking"))),
        ("a row before its booking", LATER, lambda r: first(r, "booking").update(t=float("inf"))),
        ("a pin that stays", FREED, lambda r: r["reserved"].append("a pin")),
        ("a stale read", SERIAL, misread),
        ("a stray charge", SUMS, lambda r: r["tables"]["accounts"][0].update(n=-1)),
        ("a refusal by nobody", REFUSED, refuse_a_commit),
        ("a commit that is called a refusal", TOLD, refuse_a_commit),
    ]
    before = Counter(rule for rule, held, _ in judge(real) if not held)
    for name, wanted, spoil in forgeries:
        spoil(forged := copy.deepcopy(real))
        yield name, sum(rule == wanted and not held for rule, held, _ in judge(forged)) > before[wanted]
