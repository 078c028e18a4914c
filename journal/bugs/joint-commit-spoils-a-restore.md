# joint-commit-spoils-a-restore: with two databases, a replay still repeats what a dump has

**Fixed.** Found by a model that tested the operator's tools from outside.

Orders take stock in one database and money in another. The first is dropped and made anew, for a dump. One open order commits before `pg_restore` has begun. That then reports a duplicate key among its other errors, skips all of `sluice_progress`, and loads the rest.
A plain `sluice replay` repeats the dump's own order and reports success: 211 of stock are taken for 111 of money, and nothing is parked. With one database the same steps end well.
This is what remains of [replay-repeats-what-a-dump-has](replay-repeats-what-a-dump-has.md).

**Promise.** D14e ("applies their writes once"), D14a and B11.

**Cause.** Two more writes reach a database that lacks its floor, under the keys of the dump. `createRow` in `pgdriver/prepared.go` commits the row "decision ..." before the floor is proved. `withdrawStopped` in `relay/stopped.go` closes the lane with no operator, which inserts the lane's row. By reading, a participant gets its vote in the same ways.

A search for every insert into that table found a third: `Finish` makes the lane's row in order to lock it.

**Fix.** A new vote or decision proves the floor in its own transaction, as a lane's row does. An existing one needs no proof, so a lane still ends a prepared transaction that keeps a participant below its floor.
`Finish` locks the lane's row only where the decision's row exists. From level 5, a lane or a vote that has decided nothing is closed by a note, "closed ...", whose key no dump has. Whoever locks such a row reads the note.

The first attempt stopped there, passed its own test, and failed the script. A batch carries no floor that is in its own lane. So no row is made either if the coordinator is behind the batch, or if its decision shows that the vote has existed.

To close nothing in an empty database would have been simpler. But the healthy database would then wait for the restore.
A restored row takes the place of its note, as it takes that of a closed row under `pg_restore --clean`. A withdrawn joint commit is then still fenced in its other database.

**Test.** `TestAJointCommitLeavesNoKeyOfADumpInAnEmptyDatabase` empties the coordinator, the participant, and both. `TestALaneOrAVoteThatIsClosedBeforeItHasARowTakesNoIntent` checks the note. The script is `admitted/joint-commit-spoils-a-restore.py`.

**Cost.** Up to three more round trips when a lane opens a session in a participant.

**The attempt to break it,** by a model that had not written it. Ran its story once with the emptied service renamed to sort last. The replay left 111 of stock for 111 of money.
