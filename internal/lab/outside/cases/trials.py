"""Which cases share a cluster, and how that is configured."""

from functools import partial

from . import http_services as http
from . import servers, stories, submissions
from .scene import play

LOSSY = {'"${LAB_POSTGRES}",': '"${LAB_POSTGRES}", accept_lost_commits = true,'}
SERVERS = [
    servers.littered_sessions,
    servers.cancelled_wait,
    servers.lagging_standby,
    servers.old_primary,
    servers.rival_primary,
    servers.higher_rival,
]
QUEUE = [submissions.fair_keys, submissions.sleepers, submissions.renames, submissions.signallers]
CASES = {name: (cases, {}) for name, cases in stories.CASES.items()} | {
    "cases_services": (
        [http.revoked_tokens, http.moving_balances, http.locked_object, http.new_limit, http.late_undos],
        {"words": http.WORDS},
    ),
    "cases_servers": (SERVERS, {"words": servers.WORDS, "standby": "sync"}),
    "cases_split": ([servers.late_word_of_an_old_primary], {"words": servers.WORDS | LOSSY, "standby": "sync"}),
    "cases_queue": (QUEUE, {"words": submissions.BOUNDED}),
    "cases_memory": ([submissions.forgotten_results, submissions.second_signals], {"words": submissions.FORGETFUL}),
}
PROBES = {name: (partial(play, cases), options) for name, (cases, options) in CASES.items()}
