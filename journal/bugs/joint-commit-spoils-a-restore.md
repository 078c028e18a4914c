# joint-commit-spoils-a-restore: with two databases, a replay still repeats what a dump has

**Open.** Found by a model that tested the operator's tools from outside.

Orders take stock in one database and money in another. The first is dropped and made anew, for a dump. One open order commits before `pg_restore` has begun. That then reports a duplicate key among its other errors, skips all of `sluice_progress`, and loads the rest.
A plain `sluice replay` repeats the dump's own order and reports success: 211 of stock are taken for 111 of money, and nothing is parked. With one database the same steps end well.
This is what remains of [replay-repeats-what-a-dump-has](replay-repeats-what-a-dump-has.md).

**Promise.** D14e ("applies their writes once"), D14a and B11.

**Cause.** Two more writes reach a database that lacks its floor, under the keys of the dump. `createRow` in `pgdriver/prepared.go` commits the row "decision ..." before the floor is proved. `withdrawStopped` in `relay/stopped.go` closes the lane with no operator, which inserts the lane's row. By reading, a participant gets its vote in the same ways.

**Proposed rule.** Without an operator, no gateway inserts the row of a lane, a vote or a decision that the log knows to have existed. A fence in such a database has a key of its own, as a note has.

**Test.** The script `admitted/joint-commit-spoils-a-restore.py` is expected to fail.
