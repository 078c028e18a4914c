"""Full lines, chains, both forms of promise and a backlog, all at once, while everything fails."""

from functools import partial

from . import trial

TRIALS = {
    "rush": (trial.play, {"second_database": True}),
    "rush_failover": (trial.play, {"second_database": True, "standby": "sync"}),
    "rush_one": (trial.play, {"standby": "sync"}),
    "rush_unchained": (partial(trial.play, chains=False), {"second_database": True}),
}
