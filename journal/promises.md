# PostgreSQL together with a call that may refuse

## The problem

The brief's own workflow had no safe form. It takes stock and money in PostgreSQL, and books a carrier that may refuse, takes no hold and cannot cancel.
With `decides = true` the booking failed as a second decider. With `may_refuse` the customer was charged for a booking that was then refused and parked. We found that by writing the workflow as a shipper would.

No form is both safe and fast on an unchanged table. Suppose that one unit is left, and the booking has been sent. If the unit was visibly taken, a no has shown an aborted write.
If it was neither taken nor locked, another program can take it, and a yes has no stock. So the row stays locked, at one booking a second, unless the database itself enforces a reservation.

## The options

A prototype ran each on PostgreSQL 15 and five shared cores, without Sluice's log, mostly in two runs of 12 s. It was offered 3,000 a second, with 150 on one row.

| form | all or nothing, and invisible? | a second | a call in doubt |
| --- | --- | --- | --- |
| prepare each workflow | yes, unless a trigger reads other rows: a limit of one admitted two | **1 on the hot row** | the row stays locked |
| reserve adds, prepare the rest | the same | 3,000 with no foreign key, 2,800 with one to the stock, **890** with one to two warehouses | vacuum stops. 100,000 dead versions of the hot row gave 2,000 a second, and waits of 2 s |
| compensate adds, prepare the rest | aborted takes are visible | not run | vacuum stops |
| compensate everything | visible, and an undo can be refused | 3,000, with a p99 of 6 ms | stays visible |
| the log's locks, and a rehearsal | **no, even with no other writer:** two rehearsals pass one unique index | not run | harmless |
| **promise, call, apply** | yes, on conditions that the catalog shows | 3,000 with both foreign keys, and a p99 of 10 to 19 ms. At 10,000, 93 ms | its own units and rows stay reserved |

We built the last: I44 to I47, P25 and P26 in [the protocol](../docs/protocol/promises.md).

## The shape

**One intent passes through its lane twice.** It keeps its row, its locks and its seal throughout, and has a stage with one transition function. So fencing, joint commits, turns, the tail and replays needed only to carry the kind of pass.

**Passes are judged inside the fold and the stepper.** A path of their own would have been tidier. But a lane that mixes promises with other intents would then cut its batch at every change of kind.
The fold tests held units itself, and its probes evaluate each version with none held. The constraint's name could not tell "too little" from "held by another" in any case: both break the same check.
In a fold the probes are the rehearsal of an update. We took them for that of an insert too, [which was wrong](#the-attempt-to-break-it).

**Pins count the held units.** To release by amount is wrong once a pass can be in doubt: after a stopped lane, a lost commit or a restore, nobody knows whether there is anything to release.
A release now deletes its pins, and subtracts what those say. So every doubt has one answer, which is to release again, and a sweep can find what a lost history has left. The model's `RELEASE_BY_AMOUNT` shows the difference.

**A credit needs only its pin.** In the first design every write but a take was exact, which would have let `revenue` take two credits a second. An add is now shared if no check gives its column an upper bound.
The type's own limit is a bound too. So the row must be in the lower half of its range, and 65,536 such credits must fit in the upper half.
An insert needs only its pins as well, with `own_keys`, which leaves other programs free to write the rest of the table.

**The configuration alone says how a row is reserved,** and the database may then refuse the promise. To ask its catalog at each call would have cost a cache on every gateway, and a race with each migration.
That is why a table that is only credited must say `pinned`. Without that word `tools check` would also have demanded pins of every existing configuration that has both a database and a deciding tool.

**An apply keeps its bounds and its exact reads.** They cannot fail while the conditions hold. If a declaration is false, or a hold was lost, the workflow is parked with its mail, and no update is lost.

## Recounts

A recount that fits beside the held units must still wait, or it gets an earlier epoch than a booking that has left (`RECOUNT_PASSES`). So must a refused check, which a promised credit could turn (`REFUSAL_PASSES`).

The ordinary claims would not do for that wait. They are served by age, so takes that arrive between two recounts go between them, and each recount costs a whole call. Their budgets also run out long before a call ends.
So a seal that has waited for a promise gets a place that new promises respect whatever their age. One that has waited for none gets no place, which bounds the pause (`ENDLESS_PHASE`).

## What the first design had missed

- A workflow's `DELETE` of a pinned parent was refused for good, though the pin might be released. It is now busy. The first fix was in the stepper, and a script went past it.
- A gateway's rehearsal of "take 5, then check" would have broken the held check, and failed its call. A rehearsal now clears the holds in its own transaction.
- A bufferable statement may write any table, so it could change a promised row. It now waits for every promise in its database, unless it has `touches_records = false`.
- Any change of configuration withdraws a lane's intents. That is too late for an apply, which therefore depends only on its own collections' terms.
- A lane asked for a turn only through waiting seals. A second pass is no seal, and would have starved beside a busy lane.
- A promise that cannot be replayed must not stay parked as "it committed": an operator would make the writes of a workflow that was refused.

## Speed: the aim is missed

The aim was 3,000 shipments a second on `refusing-carrier.toml`, with a p99 added wait under 300 ms. These are runs of 45 s on one 32-core VM, each with a fresh seed. None broke a promise, and no workflow failed.

| | commits a second, of 2,790 | median | p99 |
| --- | --- | --- | --- |
| shipments alone, three runs | about 2,250 | 9.3, 7.7, 7.0 s | 22, 16, 15 s |
| with 15 recounts a second, two runs. A third was cut off by our own time limit before its check | about 2,100 | 8.6, 21 s | 30, 36 s |
| those recounts | | 40, 50 s | 61, 65 s |

These are the waits of a backlog, so they say little about recounts. At a tenth of the rate a recount waited 1.7 s at the median and 6.2 s at the p99, and the hot record's shipments 0.6 and 3.2 s, against 0.19 and 0.49 s for the others.
`refusing-carrier-faults.toml` at 150 a second lost a zone, both databases, a gateway, the leader and the carrier in turn. Its 25,495 workflows had no violation, and left nothing held.

**One later run kept up,** at d3956e57, for 40 s on 32 cores of a quiet host (seed 822313). It committed 2,793 a second, with a median of 465 ms and a p99 of 665, and no violation or failed workflow.
It was not timed in turn with the runs above, so the host may explain some of the difference.

**The roofline is the lane's one thread.** `BenchmarkPromisedPayments` takes both passes of a payment through one database, with no network and no sync. That cost about 210 µs: 135 in PostgreSQL, of which pins took 56 and probes 43, and 57 in the driver.
Those two never overlap, and a joint fold judges both databases' rows in turn. We estimate 250 µs for a whole shipment, which would allow 4,000 a second with endless batches. The prototype, which did 10,000, had none of the lane's guards.

| change | µs a payment, three runs on busy cores |
| --- | --- |
| none | 233, 202, 209 |
| no pin on a parent that the promise shares already | 198, 165, 163 |
| no probe for a shared credit. It showed no gain, so we took it out | 196, 190, 187 |
| held units come with the probe, in place of a query that took 9 µs | 176, 186, 180 |

The runs above had the two changes that we kept. Their 4,800 passes a second would fit folds of 256 that take 53 ms, though we did not time the folds. A fold grows beyond 256 only if it takes under 40 ms, round trips and syncs included.
So a pass now counts as half an intent there. By that arithmetic the lane then just reaches 3,000, in batches of 85 ms. **That has not been measured,** and it cannot meet the p99, since a shipment waits for up to four batches.
The next step is to judge one fold while the databases work on another.

## Limits

- A table with a `held` column is never scripted, so what does not fold there takes a round trip for each step. That includes every promise on a table with a trigger, even a logger.
- A collection has one held column. A delete cannot be promised.
- Another program can change a row that a promise has only read. If it also reads what that promise has yet to write, the two are not serializable. The simulator's other program keeps off such rows.

## Tests that changed

`TestEveryWorkloadHasAConfiguration` expected a hold wherever the carrier rejects. It now expects `decides` in place of the hold where the workload says `hold = false`, and only there.
For such a workload alone, the checker lets a booking's request precede its commit. It then requires the booking to follow the request to commit and every earlier conflicting commit, and the rows to follow the booking.

A second reader found both as strict as before. The checker's exemption covers only the booking of a run that has asked to commit, and an abort that leaves a booking is still a violation.

## The attempt to break it

We tried 50 schemas against the driver, each with a promise, perhaps another program's statement, and the apply. Then we built a shop from the documents, on real processes: the outside check's `shipments` and `promised` trials.
The state machine's stages held under every fault. What broke was the claim that nothing can come to refuse a promise, and what a promise keeps of its reads. Each row has a test.

| what went wrong | the rule now |
| --- | --- |
| **A booking was made for an insert that had to fail.** A fold's probe evaluates no default or generated column, and asks for no privilege. Eight schemas showed it, and the stepper refused all eight | the fold makes promised inserts under a savepoint, and rolls them back |
| **A write passed a promise whose SQL read it changed.** A promise kept only the read's `resources`, such as `customer/ann`, and a put is known only as `orders/7`. So a limit of one order could admit two | a promise keeps each collection whose table its statement names |
| **A statement passed a promise that had only read,** unless some collection declared a way to reserve its rows | it always waits |
| `ON DELETE SET NULL` or `ON UPDATE CASCADE` changed an exclusive row through its present parent, and the apply was parked | such parents are pinned |
| One statement could delete a pinned row and insert another with nothing held, since `NO ACTION` is checked at its end | the printed keys say `RESTRICT` |
| A release ended its pins and left their units held for good, once a migration had dropped the held column's default, or a forced change its declaration | pins end with their units, or the release is parked |
| An apply whose pin was gone waited for its own units for ever, and was not listed. One whose role could not use the pins failed after its booking | the first is parked, and the second is refused before its call |
| After any change of configuration, a lost promise that had a search or a SQL read stayed parked as "lost writes", even for a refused workflow | only its reservation is replayed |
| A take was refused for good if another program inserted its row between the load and a rehearsal: 7 of 2,391 workflows | a row is shared if the run has seen it |
| An apply in a stopped lane was parked like any commit, so an operator could give it up without hearing of its booking | the reason says so |

**How many inserts to rehearse.** With all of them, `BenchmarkPromisedPayments` took 221, 175 and 200 µs, against 141, 148 and 163 with none. But a privilege or a plain default fails every row alike.
So a fold rehearses the first promise for each table, and all only where a column that is not configured is generated, or has a default and an index. That took 172, 156 and 179 µs, against 163, 159 and 178.

**Which collections a SQL read keeps.** To keep all of its database's would always be right, but one look at a table of tariffs would then let only one shipment be out at a time.
The statement's text misses a view or a function, for which the documents ask for the collection among its `resources`.

**What ran.** Nine runs of the four load trials had about 22,000 workflows, 7,400 bookings, 1,800 refusals and 320 faults. The other program met a pin 240 times and a check 300 times. No hold or pin stayed, every count added up, and every answer about a quiet row replayed in epoch order.
Those runs found the lost promise and the refused take. Ten directed probes held with one database and with two. By hand we also lost a promise or an apply in each of two databases, and replayed it or gave it up.

Two runs failed through the trial's own mistakes. Its worker caught the wrong exception for a refused take. And it drew the carrier's answer after other answers had moved its dice, so one workflow was refused in one attempt and booked in the next.
The answer is now drawn first, and the rules are unchanged. Nobody else has checked that change yet.

**A migration just before a promise.** A table's fingerprint left out the constraints of a partitioned table, and those of its pins, so a promise could go by a description that was 5 s old.
We had listed that as a limit. But it breaks D14i, which excuses only a migration during the call: on real processes, a booking stood with its writes parked behind a new `CHECK (n <= 100)`.
The fingerprint and the fold's stamp now cover both, as `TestAPromiseGoesByTheConstraintsOfItsOwnMoment` shows. A shorter life for descriptions would only have narrowed the gap.

**What is left.**

- `tools check` names no obstacle to a credit in a collection with `held`, since that tool may never be promised, nor a missing privilege on `held` or on a sequence. The promise is refused before its call.
  Its statements fail, with PostgreSQL's own error, on a deferrable primary key, on a count that is negative already, and on a `held` column that has nulls or is no number.
- By the code, a lost ordinary commit that has a SQL read is not replayed after any change of configuration either, because a read has no terms to compare. It stays parked with its writes.

## Three ways to park a booked workflow

**A change to the pins just before a promise.** The fingerprint had only their constraints, so it missed `SET UNLOGGED` and a revoked `DELETE`. One expression now says whether the pins are usable, for the description, the fingerprint and the stamp alike.
It also rules out a trigger, a rule or a policy on them, which nothing had looked for.

**A credited column at its type's limit.** We had blamed other programs alone. `TestAPromisedCreditKeepsItsRoom` showed that an ordinary workflow's add does it too.

| option | verdict |
| --- | --- |
| promise credits only to a `bigint` | It narrows the gap. A program may still store the greatest value, to mean "no limit" |
| a check with a fixed ceiling | It binds the apply too |
| a column that counts the promised credits, with a check | Right, but each promise then writes a popular row once more, and fires its triggers |
| **a trigger that runs only when a write raises the column in the upper half of its range** | Chosen. It counts the row's pins, and fails as their foreign key does, so a workflow waits where another program gets an error |

The trigger has two prices. PostgreSQL changes no type of a column that a trigger names, so such a migration drops it first, and `tools check` prints it again.
And a transaction above `READ COMMITTED` cannot see new pins, so it may not raise the column far into the upper half at all.
`BenchmarkPromisedPayments` took 213, 232 and 216 µs with it, against 181, 245 and 218 without, in turn on three shared cores. That shows no cost, and could hide one of a tenth.

**A migration during the call** stayed open until [the guard](kept-promises.md), which the following overlooks. Writes to a shared row must stay invisible until the yes, so they are made after it, and in between the table's owner may do anything.
A lock that is held during the call would delay `ALTER TABLE`. But a session's lock dies with its gateway, and the queued migration would go before the apply in any case. `REVOKE`, and a new body for a trigger's function, wait for no lock on the table.
Only a prepared transaction with the writes already in it would survive all those. That is the first of [the options](#the-options), at one booking a second for each row, so no runtime that shares a row between calls can have it.
