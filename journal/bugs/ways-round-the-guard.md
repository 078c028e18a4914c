# ways-round-the-guard: changes that passed an open promise

**Fixed.** Models found them by reading the guard. [The options](../a-whole-guard.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A session with `session_replication_role = replica` closed an account that was read, added a `CHECK`, and deleted a pinned row | Such a session fires no ordinary trigger, event trigger or foreign key | The guard's are enabled `ALWAYS`, and `keep_pinned` does the pins' work there |
| A forbidden `CHECK` passed beside an auditing event trigger | Its own command overwrote the facts from before the outer one | Only the outermost command notes them |
| `CREATE OR REPLACE VIEW` passed, and so did a write to `sluice_limits` | The guard kept only what writes depend on, and skipped every name that starts with `sluice_` | It keeps every view and function, and skips only Sluice's own tables |
| A second pass was parked while `pg_restore --clean` dropped keys | A table with no key refuses a write | It waits while the event triggers are gone, which a restore drops first |

**Test.** `TestNothingGetsRoundTheGuard` and `TestAnOutdatedGuardIsUpgradedBesideAnOpenPromise`.
