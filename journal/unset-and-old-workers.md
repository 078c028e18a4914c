# Three changes of the protocol for the SDKs' contract

## The list of unset fields

**The problem.** [own-unset-list-across-an-upgrade](bugs/own-unset-list-across-an-upgrade.md). 0.2.0 put the list in the caller's JSON, as `$unset`, and told it from a caller's own member by its shape.
That one guess had needed a refusal for other tools, a second shape for earlier builds, and two refusals in the log.

The API now has the list in a field of its own. The question was how far that field should go.

| option | cost |
| --- | --- |
| a field in every stored payload too | a call's name, its check, its completion, its forwarding, its preview and its history must each learn of it. Level 3 needs the old form as well, for old relays. Parked calls keep that form for any time, in every home, so it needs a reader for ever, or a rewrite of opaque payloads by the log |
| **keep the stored form, and make it lossless** | one pair of functions, `unset.Join` and `unset.Split`, at the gateway's edges |

A caller's own member moves into the list if it could be mistaken, as an entry with no paths, which no SDK has written. So what 0.2.0 stored means what it meant, and there is nothing to rewrite.
A fuzzer found no exception to "Split undoes Join" in 624,000 cases. The price is that the history and approvals still show the list as a member.

The bug's own case is an input from level 2, when no member was a list. Its report said that a fix must store whose member it is. The log has stored that all along: the input's digest covers the member only if it is the caller's.

**A wrong first draft** put the list last in the object. The SDK of 0.2.0 puts it first, and a reversible call is known by its bytes. An attempt that moved from an old gateway to a new one would have made its call again.

## A put that expects a value

After a statement that may have changed a record, an SDK read the record again before each write. In the design's trial, 100 records with a statement after each took 301 calls, over the limit of 256.
A new kind of operation would have needed a level, and a change in each decider. But the put only has to mean a get and a put. So its seal has those two operations, and PostgreSQL gets one step that
is marked as exact, which it already knew how to check. The expected value has its own `max_arguments`, or a record of over half that size could not be written.

## Old workers

**The problem.** [unchecked-by-an-old-worker](bugs/unchecked-by-an-old-worker.md), and workers that give no [schemas](submitted-work.md). Level 4 must refuse both, so `upgrade finish` must not surprise them.

| where to keep the list of old workers | |
| --- | --- |
| in the log's state, and refuse the switch there | replicas of 0.2.0 do not keep it. Two replicas that were upgraded at different times would decide the switch differently |
| in the gateway that is asked to finish | it sees only its own streams |
| **in the leader's memory, from the gateways' heartbeats** | chosen. It is not stored, and only a query reads it |

So a worker that connects within a heartbeat of the switch is missed. Its Take is then refused by the log. If it offers a function that it cannot check, its gateway hangs up at its next heartbeat, and a call [could once pass unchecked](bugs/upgrade-switch-window.md) until then.

## Tests that were replaced

| before | now |
| --- | --- |
| `TestAHeldCallDoesNotPassUncheckedByAWorkerOfTheLastRelease`, which gave the driver such a worker | `TestAnUpgradeWaitsForTheWorkersThatItWouldRefuse`, since no such worker reaches the driver at level 4 |
| `TestOnlyAWorkerThatReadsUnsetFieldsIsGivenTheirList` and `TestTheListOfUnsetFieldsHasNoPartInASubmissionsIdentity` | `TestASubmissionsListOfUnsetFieldsIsCarriedAndIsNoPartOfItsInput`, and for the old form `TestOldAndNewWorkersGetEachOthersListsOfUnsetFields` |
| `TestAServiceIsNeverSentTheListOfUnsetFields` wanted a refusal | it wants the caller's own arguments, without the list |
| `TestAWorkerOfAnEarlierBuildGetsItsOwnListOfUnsetFieldsBack` | deleted with its code. No release had that shape |
| the wild workers offered irreversible functions without `completes`, and tests took workflows without offers | they give both |

A second reader compared these with their old text. Each replacement is as strict about the new rule.

## The attempt to break it

Three nodes of 0.2.0 were upgraded under load, with two Python workers of 0.2.0 and then two new ones. A node, the leader and an old worker were killed on the way, and all nodes just after the switch.
The 399 submissions were plain, delayed, paused, approved or submitted by a parent, most with unset fields. Each had one booking and one standing charge. None started early or lost a field, and none of the 140 that asked a person asked twice.
`upgrade finish` named both old workers. In another run it never succeeded while they lived, through six restarts of the leader and one of all nodes.
That run and two earlier ones prove nothing about losses, since the check itself was faulty: it gave children an argument that their tool refuses.
