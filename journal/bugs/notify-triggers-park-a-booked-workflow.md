# notify-triggers-park-a-booked-workflow: triggers that notify in two databases park a booked workflow

**Fixed.** Found by a model that checked the cluster against its clients' record.

**How it showed.** The carrier was booked, and the second pass could not be prepared.

**Cause.** The first pass rolls its rehearsal back, which drops the notifications, so only the second `PREPARE` failed.

**Fix.** A promise fails before its seal if writes in two of its databases may notify. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAPromiseThatMayNotifyInTwoDatabasesFailsBeforeItsCall`.

**Cost.** That includes triggers that notify only now and then.
