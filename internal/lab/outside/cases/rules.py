"""What each case must have seen, by the documents, and a forgery of each part of that."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple


class Rule(NamedTuple):
    promise: str
    name: str
    parts: dict[str, tuple[Any, Any]]  # the value that is wanted, or a test of it; and a value that breaks the promise


# A submission's state, its result, and the effects that stand.
PARKED, DONE, INSURED = ["PARKED", None, []], ["COMMITTED", "Done.", ["charge", "mail"]], ["COMMITTED", 5, ["mail"]]
TWICE, HALF = ["COMMITTED", "Done.", ["charge", "charge", "mail"]], ["COMMITTED", "Done.", ["charge"]]
UNINSURED = ["COMMITTED", None, ["mail"]]
# A race's state, and what stands of its winner and of its losers.
WON, LOST = ["COMMITTED", ["charge", "mail"], []], ["FAILED", [], []]
UNEDITED = ["PARKED", {"n": 1, "unknown": 7}]
# Of a call, and of `sluice tools check`.
USED, NAMED = {"works": [True, True], "says": [False, False]}, {"works": [False, False], "says": [True, True]}
WIRED, UNWIRED = [True, ["wire"]], [False, []]

RULES = {
    "saved_errors": Rule(
        "D10a",
        "a saved error is not resent, and no filter settles it unseen",
        {
            "sends": ([1, 1], [2, 1]),
            "in doubt": ([True, True], [True]),
            "settled unseen": ([False, False], [False, True]),
            "left": ([], [{"effect": 1}]),
        },
    ),
    "shared_rate": Rule(
        "D11c",
        "reads go first under a rate, and starve no delivery and no other key",
        {
            "reads": (lambda share: 0.75 <= share <= 0.92, 1.0),  # of 100 requests, with one of slack at each end
            "quiet key waited": (lambda seconds: seconds < 2, 7),
            "and passed": (lambda deliveries: deliveries > 20, 0),
            "backlog at the end": (lambda deliveries: deliveries > 0, 0),
        },
    ),
    "used_quota": Rule(
        "D11c",
        "a service with no quota left gets one request every 8 s",
        {
            "gap": (lambda seconds: 7 < seconds < 10, 1),
            "silence": (lambda seconds: seconds < 10, 29),
            "made": (20, 19),
        },
    ),
    "busy_locks": Rule(
        "D14g",
        "a workflow gets a busy lock, or aborts whole and names it",
        {
            "passed": (["COMMITTED", 9, ["charge", "mail"]], ["COMMITTED", 10, ["charge", "mail"]]),
            "kept": (["ABORTED SERVICE_FAILED", 10, []], ["ABORTED SERVICE_FAILED", 9, []]),
            "retryable": (True, False),
            "message": (lambda text: "lock" in text and "stock" in text, "timed out"),
        },
    ),
    "poolers": Rule(
        "D14h",
        "only a pooler in session mode is used, and any other is named",
        {"transaction": (NAMED, USED), "statement": (NAMED, USED), "session": (USED, NAMED)},
    ),
    "trace_after_a_restart": Rule(
        "D17b",
        "a trace is remembered through the loss of every node",
        {
            "own id": ("ABORTED SERVICE_FAILED", "COMMITTED"),
            "another id": ("COMMITTED", "ABORTED SERVICE_FAILED"),
            "made": (["order", "undo"], ["order", "undo", "mail"]),
        },
    ),
    "traces": Rule(
        "D17b",
        "no run ends on the trace of its own undone call",
        {
            "commits": (PARKED, ["COMMITTED", "ordered already", []]),
            "declines": (PARKED, ["FAILED", None, []]),
            "pauses": (PARKED, ["PAUSED", None, []]),
        },
    ),
    "stalled_database": Rule(
        "D30a",
        "a stalled database holds up only its own workflows, and undoes none",
        {
            "bystander": ("COMMITTED", "ABORTED OVERLOADED"),
            "charged meanwhile": ([], ["charge"]),
            "told": (3 * ["COMMITTED"], 3 * ["ABORTED OVERLOADED"]),
            "made": (3 * [["charge"]], 3 * [["charge", "undo", "charge"]]),
            "left": ([9, 9, 9], [8, 9, 9]),
        },
    ),
    "copies": Rule(
        "D32a",
        "a write changes only what it names, and loses no change of its own workflow",
        {
            "updates": (["COMMITTED", {"n": 2, "unknown": 7}], ["COMMITTED", {"n": 2, "stops": []}]),
            "mutates": (UNEDITED, ["COMMITTED", {"n": 1, "unknown": 7}]),
            "replaces": (UNEDITED, ["COMMITTED", {"n": 2, "stops": []}]),
            "overwrites": (UNEDITED, ["COMMITTED", {"n": 2, "unknown": 7}]),
        },
    ),
    "repeating_models": Rule(
        "D32b",
        "a change that a model asks for twice is made once, or not at all after another change",
        {
            "pydantic-repeats": (DONE, TWICE),
            "langchain-repeats": (DONE, TWICE),
            "pydantic-returns": (PARKED, DONE),
            "langchain-returns": (PARKED, DONE),
            "mcp": (["committed", ["charge"]], ["committed", ["charge", "charge"]]),
        },
    ),
    "nested_workflows": Rule(
        "D32c",
        "a workflow cannot run or start another",
        {
            "runs": (PARKED, ["COMMITTED", None, ["charge"]]),
            "starts": (PARKED, ["COMMITTED", None, ["charge"]]),
            "made": ([], ["charge"]),
        },
    ),
    "idle_models": Rule(
        "D35a",
        "an agent commits only with each tool that it requires",
        {
            "pydantic-omits": (PARKED, HALF),
            "langchain-omits": (PARKED, HALF),
            "pydantic-works": (DONE, HALF),
            "langchain-works": (DONE, HALF),
        },
    ),
    "changed_inputs": Rule(
        "D38a",
        "an input waits for a worker that can parse all of it",
        {
            "old worker": (PARKED, UNINSURED),
            "new worker": (INSURED, PARKED),
            "both": (10 * [INSURED], 5 * [INSURED, UNINSURED]),
        },
    ),
    "branches": Rule(
        "D38b",
        "one branch commits, unless all say no",
        {
            "all may win": (10 * [WON], [*9 * [WON], ["COMMITTED", ["charge", "mail"], ["charge"]]]),
            "the slowest may win": (10 * [WON], [*9 * [WON], LOST]),
            "none may win": (10 * [LOST], [*9 * [LOST], WON]),
        },
    ),
    "long_outage": Rule(
        "D40a",
        "an outage has the calls of only two attempts undone",
        {
            "charges in five attempts": (lambda charges: charges <= 2, 3),
            "end": (["COMMITTED", None, ["charge"]], PARKED),
        },
    ),
    "late_yeses": Rule(
        "D44b",
        "a late yes counts only for the same preview, and can be taken back",
        {"same": (WIRED, UNWIRED), "other": (UNWIRED, WIRED), "regretted": (UNWIRED, WIRED)},
    ),
    "late_effects": Rule(
        "D62",
        "each effect that is owed is listed, with its state and its last error",
        {
            "owed": ([["book", False, True], ["mail", True, False]], [["book", False, True]]),
            "why": ([True, True], [False, True]),
            "left": ([], [{"tool": "mail"}]),
            "made": (["book", "mail"], ["book"]),
        },
    ),
    "revoked_tokens": Rule(
        "D11d",
        "a revoked token is renewed, and leaves no doubt",
        {
            "answers": ([[200], [401, 200], [401, 200]], [[200], [401, 200, 200], [401]]),
            "parked": ([], [{"in_doubt": True}]),
        },
    ),
    "late_undos": Rule(
        "D13a",
        "a late undo is sent, skipped or parked as its tool says",
        {
            "send": ([["hold", "undo"], 0], [["hold"], 0]),
            "skip": ([["hold"], 0], [["hold", "undo"], 0]),
            "park": ([["hold"], 1], [["hold"], 0]),
        },
    ),
    "moving_balances": Rule(
        "D19a",
        "no run commits on half of another program's transfer",
        {"two accounts": (10000, 10001), "an account and a row": (5020, 5021)},
    ),
    "locked_object": Rule("D11b", "one locked object teaches no rate", {"learned": (0, 30), "made": (["send"], [])}),
    "new_limit": Rule(
        "D11b",
        "a service that has taken everything can still teach a rate",
        {"429s": (lambda share: share < 0.25, 1), "missing": ([], ["limited1"])},
    ),
    "littered_sessions": Rule(
        "D14n",
        "no workflow finds what another has left in a session",
        {"told": (["COMMITTED"], ["SERVICE_FAILED"]), "ran": (60, 59), "found": ([], ["guest"])},
    ),
    "cancelled_wait": Rule(
        "D14m",
        "a commit waits for its standby, though that wait is cancelled",
        {
            "meanwhile": ([False, []], [True, ["mail"]]),
            "then": (["COMMITTED", 8, ["mail"]], ["COMMITTED", 7, ["mail"]]),
        },
    ),
    "lagging_standby": Rule("D14m", "nothing is read from a standby", {"read": ({"qty": 3}, {"qty": 10})}),
    "old_primary": Rule(
        "D14d",
        "no restart leads back to an old primary",
        {"used": (False, True), "left": (7, 8), "parked": ([], [{"reason": "lost"}])},
    ),
    "rival_primary": Rule(
        "D14d",
        "no restart leads to a rival on the same timeline",
        {"used": (False, True), "left": (6, 7), "parked": ([], [{"reason": "lost"}])},
    ),
    "higher_rival": Rule(
        "D14d",
        "no restart leads to a rival on a higher timeline",
        {"used": (False, True), "left": (5, 6), "parked": ([], [{"reason": "lost"}])},
    ),
    "second_signals": Rule(
        "D45b",
        "a second value is late after the outcome has gone",
        {"told": (["LATE", "ACCEPTED"], ["ACCEPTED", "LATE"])},
    ),
    "late_word_of_an_old_primary": Rule(
        "D14e",
        "a lost statement is parked, though the log hears of it after the audits",
        {"end": (lambda end: end in (["COMMITTED", 1], ["ABORTED", 0]), ["COMMITTED", 0])},
    ),
    "forgotten_results": Rule(
        "D38c",
        "a submission with first_tried does not run again",
        {"made": (["charge"], ["charge", "charge"]), "told": ("FORGOTTEN", "ANSWERED")},
    ),
    "fair_keys": Rule(
        "D45s",
        "a key with one workflow waits for one turn of each other key",
        {"before it": (lambda keys: len(keys) == len(set(keys)), ["flood", "stream", "flood"])},
    ),
    "sleepers": Rule(
        "D39a",
        "sleepers fill no bound of other work",
        {
            "told": (["ANSWERED"], ["ANSWERED", "OVERLOADED"]),
            "run": ("COMMITTED", "OVERLOADED"),
            "submitted": (["COMMITTED", None, ["charge"]], PARKED),
        },
    ),
    "renames": Rule(
        "D24a",
        "a rename changes only its member, though it is killed and run again",
        {"wrong": ([], ["k001"]), "said": (lambda text: "z" in text.replace('"', " ").split(), "")},
    ),
    "signallers": Rule(
        "D59a",
        "a signaller can only signal, and only its own ids",
        {
            "own": (["ACCEPTED", "LATE"], ["ACCEPTED", "ACCEPTED"]),
            "another name's": ("ACCEPTED", "LATE"),
            "unfit": (lambda told: set(told) <= {400, 403}, [400, "ACCEPTED"]),
            "allowed": (["Signal"], ["Signal", "GetOutcome"]),
        },
    ),
    "failing_providers": Rule(
        "D35b",
        "a provider's outage costs an agent no try",
        {"pydantic-waits": (DONE, PARKED), "langchain-waits": (DONE, PARKED)},
    ),
}
COVERED = [(rule.promise, rule.name) for rule in RULES.values()]


def played(record: Any) -> Iterator[tuple[Rule, dict[str, Any]]]:
    return ((RULES[event["name"]], event) for event in record.harness if event["k"] == "case")


def apply(check: Any) -> None:
    for rule, event in played(check.r):
        if "error" in event:
            check.rule(rule.name, False, event["error"])
            continue
        for part, (wanted, _) in rule.parts.items():
            seen = event["saw"][part]
            check.rule(rule.name, wanted(seen) if callable(wanted) else seen == wanted, part, "was", seen)


def of_cases(record: Any, _check: Any) -> Iterator[tuple[str, str, Callable[[], Any]]]:
    """Gives forgeries in the form of ../forgeries.py."""
    for rule, event in played(record):
        for part, (_, forged) in rule.parts.items() if "saw" in event else ():
            edit = event["saw"], part, forged
            yield f"{event['name']}: {part}", rule.name, lambda edit=edit: edit
