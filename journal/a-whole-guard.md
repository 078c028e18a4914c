# No promise without a whole guard

A promise rests on its database's guard, and the guard had holes. It was optional without a superuser. It did not see a replica's session, and a nested command blinded it.
[Each hole](bugs/ways-round-the-guard.md) got a test first, and all of them showed. So did the parked second pass, which had only been found by reading.

**The rule: a promise is opened only in a transaction that finds the present guard, with both event triggers enabled `ALWAYS`.**

## Where that is checked

| option | verdict |
| --- | --- |
| in each table's fingerprint, as the prototype did | Every batch of every workload would read `pg_event_trigger`, with or without a promise |
| in `admit_promise` | The guard of 0.4.0 has that function too, and would say nothing |
| **one more query in the round trip that opens promises** | Chosen. The fingerprint even lost its scan of `pg_subscription_rel` |

The refusal may be retried, so a submission is parked. A final one would fail every order of a cluster whose operator restarted a gateway before running the SQL.

## A replica's session

0.4.0 enabled its triggers `ALWAYS` only in tables with a subscription. A subscriber that is made from a dump has the guard and may be sent its entries, and would have refused the lanes' own writes for them.
They are now always enabled, and such a subscriber is told by being the worker of a subscription to the guard's table. That is asked only on the way to a refusal.

Pins are foreign keys, which such a session ignores.

| option | verdict |
| --- | --- |
| enable the keys' own triggers `ALWAYS` | Exact and short. But it takes a true superuser, which a managed server does not give, and `pg_dump` loses it |
| refuse every such delete while any promise is open | Under load a subscription would never get a delete through |
| an entry in the guard for each pin | A cost for every promise, to serve a rare session |
| compare with `=`, as the guard's owner | A table's owner could have a cast of theirs run as a superuser |
| **a trigger that fires only for replicas, and compares texts and hashes** | Chosen. Ordinary sessions never call it. Where a key's two columns are of unlike types, as an integer and a numeric are, equal values may differ in both. There every pin counts |

`ALTER TABLE ... ENABLE TRIGGER ALL` turns `ALWAYS` off again, as after `pg_restore --disable-triggers`. Promises are then refused until the SQL of `tools check` has run.

## Nested commands

The facts from before a command are in a setting, which a nested command overwrote. A depth beside them now lets only the outermost command note and clear them.
A rollback restores both settings. A start with no end leaves an older list, which can only refuse more.

## Views and functions

A promise's entries name tables, and a view may use none. So every view and function is kept, and a deploy that replaces one must drain. Temporary ones are left out, since they vanish with their sessions.

## A restore

`pg_restore --clean` drops the event triggers, then keys, and Sluice's tables last. `relhasindex` stays true meanwhile, so the lane's test for a restore passes.
But a promise was made beside the event triggers, so their absence is evidence. A second pass that is turned down asks for them, and is busy if they are gone. One that is accepted asks nothing.

## Upgrading in place

The guard refuses changes to itself while a promise is open, and a drain would wait for ever on a parked one. So each printed statement is one `DO` block that passes the guard, and takes effect whole.
That is safe since each only strengthens it. The exception is a table whose key is described differently, since the open entries have other hashes. That one still needs a drain.

## A floor for a credit limit

Held units are counted from a floor in the table's `CHECK`, and a `min` that is an argument has no known least value. A negative count of units would not add up over several promises.
To keep the whole row instead would let two promises wait for each other's credits. So the floor is the argument's `minimum`, or else -2^40. That is right, and promises with a `min` then take turns at a row.

## A wrong guess

The enum's failure looked like a cast that is not immutable. It was a type id of 0, which matched every constraint in the database.

## The attempt to break it

[Three changes still passed an open promise](bugs/ways-round-the-guard.md): a pinned key of an unlike type, a replica's session beside a leftover subscription, and a renamed schema of views.
For unlike types every pin now counts, so under load such a session may have to drain. To refuse those promises instead would have cost everybody, for a session that few have.

These held, on real processes:

- A gateway of 0.4.0 had a promise open, with held units, a credit, a parent, a get and a SQL read. The new SQL ran beside it, and five changes by a replica's session were then refused. That promise and the next were applied, and both versions of `tools check` were content.
- The output of `pg_restore --clean` was paused at five places, and the call was then answered. From the first `CREATE TRIGGER` on, the second pass waited and was applied.
  Earlier, the restore took back the lane's verdicts, busy ones too, so the lane stopped and said so. At the two such places where the manual's steps were then followed, the order appeared once.

No story was found against `firstToCommit` by reading.
