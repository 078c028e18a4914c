# A database proves its history

Testers showed sixteen ways in which a failover or a restore lost or reordered confirmed commits. Most had one of three causes.
Sluice inferred what a database held from counts, start times and timeline numbers. A replay took any acceptance for the original. And the default confirmed commits that a standby lacked.
[The protocol](../docs/protocol/databases.md#lost-commits) has the rules that replace those guesses. [lost-commits](lost-commits.md) and [old-primaries](old-primaries.md) have the design that they build on.

## How a database shows what it has

| option | verdict |
| --- | --- |
| audit on a timer | Commits pass between two audits, and a later statement hides the gap |
| one running hash over verdicts, votes and statements | Statements run side by side, and a shared hash would put them all behind one row's lock. A hash also says only that histories differ, and not where. It needs a new column, which a role that does not own Sluice's tables cannot add |
| **a floor in each transaction, and the verdicts of contested intents** | Chosen. A restore leaves a prefix, so the end proves the rest. Histories fork only in the intents that were under way at a change of server, and the database already stores those verdicts. No table changes |

These were weighed by reasoning, and only the last was built. The floor has eight statements, since they reach the log out of order. A restore that lacks only a statement which eight others overtook is found by the next audit, and not by the floor.

The first version hung in the simulator. An audit named a lost statement but left its key in the floor, so every later batch failed its check. An audit now reports whatever it misses of the floor, whether or not the tail still has it.
Fresh seeds of the test on real PostgreSQL then found that a loss could leave the floor empty. A second restore, from further back, was not named until the replay. The floor now falls to what the audit has found.

## What a replay may do

| option | verdict |
| --- | --- |
| store what the database generated | Only logical decoding shows what a statement or a trigger wrote. That needs a slot, a setting and a privilege |
| run everything again, and check the lost read-only commits too | It catches another id only if some workflow read that id through Sluice |
| **list what is exact, and ask about the rest** | Chosen. It asks often, so one flag answers for a whole replay. No flag overrides a row that is known to have changed |

Since a replay now stops more often, operators make more writes by hand. The old design forgot those, so a second restore lost them in silence. Hence the receipts.

## The default

| option | verdict |
| --- | --- |
| refuse a `url` with several hosts unless `synchronous_standby_names` is set | The setting does not say which host is which standby, and `ANY 1` of two leaves one behind. Stored configurations would stop working |
| **ask each listed host how much it has flushed** | Chosen. It works with PostgreSQL's defaults, and with no privilege. A standby must first show the primary's mark, since one that follows an old primary counts another history's positions |

A dead old primary must not be waited for, and a gateway that starts later must know which host that is. The log could keep it, but a row in the database reaches exactly the servers that descend from that primary, and `resolve-prepared` can read it with no cluster.
A primary that rejoins as a standby is waited for from the moment that a gateway sees it, which takes about a second.

## Two older tests

`TestAStoppedLaneSaysThatAnApplyHasItsBooking` hung. A copy of the cluster had moved the lane on, and the audit took the copy's verdict for that of an intent which the operator had retried. An audit now ignores a lane that has gone past all that this log gave out.
`TestAStatementFromAnotherServerIsAuditedByEveryGateway` sent its statement after a loss was named, which is now barred. Its statement is now under way by then.
