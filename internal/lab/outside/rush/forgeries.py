"""Records of a rush that must each break a rule. A forgery changes one member, which is then put back."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

from . import rules
from .rules import Json, Rules, of

Edit = tuple[Any, Any, Any]  # a container, a key, and the forged value
NEVER = ["manifests/q0", {"n": 7, "author": "nobody", "flaw": 0}]


def forgeries(r: Json) -> list[tuple[str, str, Callable[[], Edit]]]:
    real, tables, carrier, clients = Rules(r), r["tables"], r["carrier"], r["clients"]

    def first(events: list[Json], kind: str, **members: Any) -> Json:
        return next(event for event in of(events, kind) if members.items() <= event.items())

    def without(name: str, event: Json) -> Edit:
        return r, name, [other for other in r[name] if other is not event]

    def more(name: str, event: Json) -> Edit:
        return r, name, [*r[name], event]

    def commit(shape: str) -> Json:
        return next(r["outcomes"][id] for id in real.commits if id.startswith(shape) and id in real.acked)

    def row(table: str, shape: str) -> Json:
        return next(row for row in tables[table] if row["key"].startswith(shape))

    def call(tool: str, told: Callable[[Any], bool] = lambda _: True) -> list[Any]:
        calls = (call for calls in real.commits.values() for call in calls)
        return next(call for call in calls if call[0] == tool and call[1]["key"][0] == "q" and told(call[2]))

    def submitted() -> Json:
        return next(r["outcomes"][event["id"]] for event in of(clients, "submitted") if event["id"] in real.commits)

    def approved() -> Json:
        return next(event for event in of(r["harness"], "judged") if event["id"] in real.commits)

    def failed(said: str) -> Json:
        return {"k": "end", "id": commit("late")["id"], "error": "FailedError", "message": said}

    return [
        ("a commit that is forgotten", rules.TOLD, lambda: (commit("sale"), "state", "UNKNOWN")),
        ("a commit that is called a failure", rules.TOLD, lambda: more("clients", failed("on purpose"))),
        ("a refusal by nobody", rules.ENDS, lambda: more("clients", failed("no room") | {"code": "REFUSED_AT_COMMIT"})),
        ("a lost submission", rules.ENDS, lambda: (submitted(), "state", "UNKNOWN")),
        ("an epoch from the future", rules.TIME, lambda: (commit("sale"), "epoch", 2**62)),
        ("a lost update", rules.SERIAL, lambda: (call("manifests_get", lambda told: told["n"] > 0), 2, rules.FRESH)),
        (
            "a take refused for held units",
            rules.SERIAL,
            lambda: (call("goods_take", lambda told: not told), 2, "refused"),
        ),
        ("a credit twice", rules.SERIAL, lambda: (tables["revenue"][0], "n", tables["revenue"][0]["n"] + 1)),
        ("half of a joint commit", rules.ROWS, lambda: (tables, "entries", tables["entries"][1:])),
        ("early writes twice", rules.ROWS, lambda: (tables, "waybills", [*tables["waybills"], row("waybills", "")])),
        ("a mail twice", rules.ONCE, lambda: more("carrier", first(carrier, "mail"))),
        ("a dropped mail", rules.ONCE, lambda: without("carrier", first(carrier, "mail"))),
        ("a booking with no commit", rules.ONCE, lambda: (first(carrier, "book", refused=True), "refused", False)),
        ("a missing undo", rules.ONCE, lambda: without("carrier", first(carrier, "undo"))),
        ("a purchase on another hold", rules.ONCE, lambda: (first(carrier, "buy", refused=False), "of", "another")),
        ("a row before its yes", rules.ORDER, lambda: (first(carrier, "book", refused=False), "t", float("inf"))),
        ("a row after its mail", rules.ORDER, lambda: (row("entries", "sale"), "at", 2e9)),
        ("a batch out of its turn", rules.LINE, lambda: (row("parcels", "sale"), "at", 1.0)),
        ("an aborted value in a plain run", rules.FENCE, lambda: (first(clients, "shown", fenced=False), "saw", NEVER)),
        ("an aborted value in a step", rules.FENCE, lambda: (first(clients, "thought"), "saw", NEVER)),
        ("an aborted value at a service", rules.FENCE, lambda: (first(carrier, "insure")["args"], "saw", NEVER)),
        (
            "an aborted value in an error",
            rules.FENCE,
            lambda: more("clients", failed(f"having seen <{rules.canon(NEVER)}>")),
        ),
        (
            "a pending value from nowhere",
            rules.PENDING,
            lambda: more("clients", of(clients, "shown")[0] | {"fenced": True, "saw": NEVER}),
        ),
        (
            "a payout with no yes",
            rules.LIMIT,
            lambda: (r, "harness", [e for e in r["harness"] if e.get("id") != approved()["id"]]),
        ),
        ("half of a promise in a report", rules.HALF, lambda: (first(clients, "summed"), "rows", [{"drift": 1}])),
        ("a pin that stays", rules.FREED, lambda: more("reserved", {})),
    ]


def broken(r: Json) -> Counter[str]:
    return Counter(rule for rule, held, _ in Rules(r).all() if not held)


def try_all(r: Json) -> Iterator[tuple[str, bool | None]]:
    """Says of each forgery whether it is caught, or None if the record has nothing to forge it from."""
    before = broken(r)
    for name, rule, edit in forgeries(r):
        try:
            container, key, value = edit()
        except StopIteration:
            yield name, None
            continue
        old = container[key] if isinstance(container, list) else container.get(key)
        container[key] = value
        yield name, broken(r)[rule] > before[rule]
        container[key] = old
