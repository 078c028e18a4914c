# upgrade-switch-window: a worker of 0.2.0 passes a held call unchecked after the switch

**Fixed.** Found by a model that read the journal.

**How it showed.** A worker that cannot check arguments offered an irreversible function within a heartbeat of `upgrade finish`. Calls of that function were held unchecked until its next heartbeat.

**Cause.** Its gateway looked at the level only when the worker registered, and at its heartbeats.

**Fix.** The gateway asks for the level at each call that such a worker would pass. After the switch, the call finds no worker that could check it.

**Test.** `TestAWorkerThatComesAtTheSwitchPassesNoCallUnchecked`.

**Cost.** At level 3, each such call asks the leader. The same report says that a gateway's first call after the switch can use level 3's rule for JSON parameters. That is unchanged: the call behaves as it did a moment earlier.
