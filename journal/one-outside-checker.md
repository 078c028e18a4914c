# One outside checker

There were two checkers that shared no code with Sluice, or with each other. `internal/lab/audit` had 4,139 lines of Python, its own launcher, proxies, services and
stream client, and four packages to install. No target ran it, so nothing kept it working. `internal/lab/outside` covers the frozen list of promises, with all three SDKs and PostgreSQL.

The first guess was that `outside` had long since overtaken the audit. That holds for its faults and its checker, and not for its probes.
About a hundred of them each played one interleaving on a quiet cluster, and `outside` had only a handful of those.

| option | cost |
| --- | --- |
| move the audit's probes with the clients and services that they need | about 2,400 lines, and still two launchers and two sets of services |
| drop each probe whose rule has a script in `internal/txn` | nothing, but a script does not pass through a gateway, a relay or a real process |
| **write the probes again on `outside`'s cluster and services** | about 1,100 lines in `outside/directed`, and three more settings of the services. Only the standard library |

All 64 pass with `claims = "lazy"` and with `"begin"`, in four and a half minutes for each. Their waits and limits are the audit's.
The services that both configurations had keep `outside`'s time-out of 1.5 s, where the audit had 0.6 s.

Two probes then met new rules, and changed with them. Giving up an effect now names the fate of its followers. A rival now waits for a repeated request for `idle`,
and the record then rests for nine times as long. So the probe of a preview that comes back has a trial of its own, `consent_again`, with an `idle` of 1 s. It wants the same answers.

## Where each part went

| in the audit | now |
| --- | --- |
| `probes.py` | `directed/ordering.py`, `turns.py`, `backlogs.py` and `races.py`. Paths and secrets: the probe `strangers`, and the drivers' conformance suite. Idlers: `callers.py`. The leader's name: `TestTheStatusNamesTheLeader` |
| `shortcuts.py` | `directed/races.py`, over HTTP only |
| `progress.py`, `turns.py` | `directed/turns.py`, `backlogs.py` and `operations.py`. Half of the audit's crowd had leases, and all of this one uses HTTP. The trial `crowded` has the SDKs |
| `approval.py` | `directed/approvals.py`. A request that outlives every node: the probe `persons` |
| `callers.py` | `directed/callers.py`. A killed caller is a closed connection, and a paused one a connection that nobody reads. gRPC: `TestADeadCallersQueuedAttemptsDoNotEachGetTheIdleLimit` |
| `operations.py`: drains, readiness, the bounded line | `directed/operations.py` and `backlogs.py` |
| `operations.py`: tokens, roles and certificates | already in the probes `strangers`, `certified` and `shares`, and in `internal/node/access_test.go` |
| `operations.py`: changes of tools, backups and restores | already in the probes `slips` and `resent`, the trials `single` and `backups`, and `configuration_test.go`, `operations_test.go` and `inherited_test.go` in `internal/node` |
| the probes that forged messages on a stream: receipts, tags, transcripts, incarnations and leases | not ported, since `outside` has no generated client. `internal/node/transcript_test.go`, `approval_test.go` and `access_test.go` forge them, and the scripts `zombie_gateways_seal`, `late_command_after_abort` and `lease_expiry_and_fencing` have the rules |
| the fault plans | already in the trials `single`, `chaos`, `waits`, `slow_reads`, `bounded`, `plain` and `overload` |
| the plans `moves`, `rolling` and `machines` | not ported. `TestADeadReplicaIsReplacedAtANewAddressUnderLoadAndLeads` and `TestARollingRestartAndANewDiskFailNoWorkflowAndABackupRestores` do this with real processes, in CI |
| `check.py`, `tamper.py` | already in `check.py` and `forgeries.py` |

Three things are now checked by nothing from outside: a newcomer that dies early in a move to a new address, a killed gRPC caller, and an add that passes 2^63.
