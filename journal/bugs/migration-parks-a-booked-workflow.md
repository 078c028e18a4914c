# migration-parks-a-booked-workflow: a migration during the call parks a booked workflow

**Fixed.** Found by a model that read the documents.

**How it showed.** `ADD CHECK` during the call left the booking alone, with its stock, order and mail parked.

**Cause.** Nothing told the database that writes were owed.

**Fix.** An event trigger refuses a change to anything on which a guarded table depends while a promise is open. `sluice_guard.drain_promises()` makes room for a migration under load, and needs no privilege. See [what a promise rests on](../kept-promises.md).

**Test.** `TestAMigrationCannotBreakAPromise`.

**Cost.** Each promise has a row in the guard, and each DDL command reads the catalog twice. **Still open** where no superuser can install the trigger and a migration does not drain, and for changes to roles, for which PostgreSQL fires no event.

**The attempt to break it,** by a model that had not written it. Ran 13 commands of schema and upkeep during a call, and 59 drained migrations on two databases under load with a replica killed. Only a nullable column beside an audit trigger did harm: added-column-parks-a-booked-workflow.

**Another attempt,** by another such model. Of 21 DDL commands during a promise, only harmless ones passed; CREATE TEMP TABLE (LIKE orders INCLUDING ALL) was needlessly refused. Migrations that drain first parked nothing under load.
