# ways-round-the-guard: changes that passed an open promise

**Fixed.** Models found them by reading the guard. [The options](../a-whole-guard.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A session with `session_replication_role = replica` closed an account that was read, added a `CHECK`, and deleted a pinned row | Such a session fires no ordinary trigger, event trigger or foreign key | The guard's are enabled `ALWAYS`, and `keep_pinned` does the pins' work there |
| A forbidden `CHECK` passed beside an auditing event trigger | Its own command overwrote the facts from before the outer one | Only the outermost command notes them |
| `CREATE OR REPLACE VIEW` passed, and so did a write to `sluice_limits` | The guard kept only what writes depend on, and skipped every name that starts with `sluice_` | It keeps every view and function, and skips only Sluice's own tables |
| A replica's session deleted the numeric 5.0, which the integer 5 had pinned | `keep_pinned` compares texts and hashes | Between columns of unlike types, every pin counts |
| Any replica's session passed, in a database that still had the subscription by which it was filled | The exception for a subscriber asked only whether there was one | It is for that subscription's own workers |
| A schema of views was renamed, as for a swap | A view's schema was known by its id | It is known by its name |
| A second pass was parked while `pg_restore --clean` dropped keys | A table with no key refuses a write | It waits while the event triggers are gone, which a restore drops first |

**Test.** `TestNothingGetsRoundTheGuard` and `TestAnOutdatedGuardIsUpgradedBesideAnOpenPromise`.
