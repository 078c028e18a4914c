# recovered-statement-stays-lost: the operator is told to repeat a statement that is there

**Fixed.** A model that tested the databases from outside found it. After a return to the old primary, the replay found the row, but the invoice stayed parked with "make it yourself".

**Cause.** Only intents were given to the replay.

**Fix.** Statements are in the replay's queue too, and it asks the database for each key again. The reason says to make a statement only after that look. See [proving a history](../proving-a-history.md).

**Test.** `TestAReplayFindsAStatementThatIsThereAfterAll`.

**Cost.** None.
