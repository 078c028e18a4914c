# idle-trigger-stalls-booked-checks: booked workflows wait for each other's reads, if a trigger's update is skipped

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** As in [two-booked-checks-wait-for-each-other](two-booked-checks-wait-for-each-other.md), with `suppress_redundant_updates_trigger` on the products, or `updated_at IS DISTINCT FROM now()` in the trigger. Twelve were booked, and one or two got their orders.

**Cause.** That fix needs the rehearsal to show the trigger's update. But no rehearsal can show what a trigger will do later. The log knows that of a take, and locks the whole database. It took a check for a read, though its held units fire the same triggers.

**Fix.** A promised check counts as a write of unknown reach if a write to its table does (`reachedByHolds`). So the log keeps it apart from every promise that has read in that database, before either call.

**Test.** `TestAPromisedCheckWaitsForThoseWhoseReadsItsTriggerMayChange`, and the script of this name.

**Cost.** Beside such a trigger, promises that check and promises that read take turns, as those that take already did. That is so even if the trigger ignores `held`.
