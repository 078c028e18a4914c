"""PostgreSQL together with a carrier that may refuse: docs/services.md, "A database and a call that may refuse"."""

from . import interleavings, load, rules

TRIALS = {
    "shipments": (load.play, {}),
    "shipments_two": (load.play, {"second_database": True}),
    "shipments_failover": (load.play, {"second_database": True, "standby": "sync"}),
    "shipments_lost": (load.play, {"standby": "async"}),
    "shipments_prepared": (load.play, {"second_database": True, "standby": "sync"}),
    "shipments_lost_prepared": (load.play, {"standby": "async"}),
    "promised": (interleavings.play, {}),
    "promised_two": (interleavings.play, {"second_database": True}),
}

RULES = rules.COVERED + interleavings.COVERED
