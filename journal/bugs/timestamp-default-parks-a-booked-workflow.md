# timestamp-default-parks-a-booked-workflow: a default of now() parks a booked workflow

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** A workflow inserted a row with `created timestamptz(0) DEFAULT now()`, read it back and booked. Two seconds later the second pass found another time, and was parked.

**Cause.** The second pass compared the read again, and nothing had reserved what the value depends on.

**Fix.** The second pass stores the row as it was read. To skip the comparison would have committed a mail that quotes a value which the row never had. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseIsMadeOnlyIfItCanBeApplied`.

**Cost.** One more `UPDATE`, only if the value differs. Triggers see it.

**The attempt to break it,** by a model that had not written it. Added an updated_at trigger, a role that may not update the column, and a row changed in the same second. Each still parks a booked workflow: updated-at-parks-a-read-back, read-back-needs-an-unrehearsed-update and same-second-hides-an-update-trigger.

**Another attempt,** by another such model. Broken by a column that is generated from an unconfigured DEFAULT now(): generated-date-parks-a-read-back.
