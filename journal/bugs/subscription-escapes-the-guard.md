# subscription-escapes-the-guard: logical replication changes what a promise has read

**Fixed.** Found by a model that tested the core from outside, and fixed by the same model. Nobody has tried to break the fix.

**How it showed.** The accounts came by a subscription. During a deciding call another program closed an account at its source, and then cancelled its orders. The booked order came after both.

**Cause.** A subscription's worker fires only the triggers that are enabled `ALWAYS`, and the guard's were not.

**Fix.** In a table that a subscription writes, only such a trigger counts, and `sluice tools check` prints the SQL that makes it so. A promise that reads the table is refused until then.

**Not built.** To enable the triggers `ALWAYS` in every table. By reading, a replica that is made from a dump would be sent the guard's entries too, and would refuse the lanes' writes beside a search.

**Test.** `TestASubscriptionCannotChangeWhatAPromiseHasRead`, and the script of this name, which has a real subscription.

**Cost.** A subscription that meets a promise fails, and PostgreSQL starts it again after `wal_retrieve_retry_interval`, unless it has `disable_on_error`. A row that promises read without a pause holds it up for as long. A table that is subscribed to during a call is not kept for that call.
