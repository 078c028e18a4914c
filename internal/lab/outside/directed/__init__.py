"""Directed probes: each plays one interleaving on a quiet cluster, over plain HTTP. A module's
probes share one trial.
"""

from . import approvals, backlogs, callers, operations, ordering, races, turns
from .desk import Suite

SUITES: dict[str, Suite] = {
    "ordering": ordering.probe,
    "races": races.probe,
    "turns": turns.probe,
    "backlogs": backlogs.probe,
    "consent": approvals.probe,
    "consent_again": approvals.briefly_attended,
    "absent_callers": callers.probe,
    "operations": operations.probe,
}

# Each suite is also played with claims = "begin".
PROBES = {
    name + suffix: (suite.play, {"words": suite.words | {"CLAIMS": claims}})
    for name, suite in SUITES.items()
    for suffix, claims in (("", "lazy"), ("_begin", "begin"))
}

# Each probe is a rule of its own, which covers one promise.
RULES = [(promise, rule) for suite in SUITES.values() for promise, rule, _ in suite.probes]
