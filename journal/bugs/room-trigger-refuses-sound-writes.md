# room-trigger-refuses-sound-writes: the room trigger refuses another program with no promise open

**Fixed.** Found by a model that read the documents.

**How it showed.** Above `READ COMMITTED`, no program could raise a credited column far into the upper half of its range.

**Cause.** An older snapshot cannot see new pins, so the trigger assumed the most that there can be.

**Fix.** It assumes that only while the guard has an open promise, which it can find out under any snapshot. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromisedCreditKeepsItsRoom`, which had asserted the refusal, and now asserts it only for a promise that the snapshot cannot see.

**Cost.** The trigger must still be dropped before its column's type is changed.
