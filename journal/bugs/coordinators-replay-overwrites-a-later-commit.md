# coordinators-replay-overwrites-a-later-commit: a cancelled order ends as paid

**Fixed.** A model that tested the databases from outside found it. The coordinator's replay committed a joint payment that its participant lacked. A cancellation then committed there, and the participant's replay stored "paid" over it.

**Cause.** Settling a stopped intent let others go at once, and left the participant's bar to a later audit.

**Fix.** The step that settles the intent raises the floor of each of its databases. The cancellation's own transaction then finds the gap. See [proving a history](../proving-a-history.md).

**Test.** The script of that name, whose unrelated commit may now wait. `TestADumpThatIsRestoredOnARunningServerSellsNothingTwice` tests the floor.

**Cost.** Nothing beyond the floor's.
