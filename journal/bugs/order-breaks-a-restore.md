# order-breaks-a-restore: an order has Sluice make its tables in a database that awaits a dump

**Fixed.** Found at b9791818 by a model that tested the operator's tools from outside.

**How it showed.** After `dropdb` and `createdb`, one order arrived. `pg_restore --single-transaction` then failed, since `sluice_unexpected` existed.

**Cause.** Any request made the tables if they were missing.

**Fix.** If the database has a floor, a request makes them only once some table has had an index for a second. A first version went by the batch's floor, and the script still failed, since that leaves out the batch's own lane. The lane's count now shows a history too, and each heartbeat tells the driver for the other requests.

That made `TestOldRelayAfterResolve` wait for ever, whose stale copy has one table and no index. So tables also count while no session but Sluice's could be making more. The test is unchanged.

**Test.** `TestAWorkflowMakesNoTablesInADatabaseThatAwaitsADump`.

**Cost.** If no dump will come to a database that is empty, or has no index and another program's session, its loss is named only once somebody runs the SQL of `sluice tools sql`, as the status says.

**Left.** A gateway still makes the tables for its notes, on a server that has been promoted or has listed standbys.

**The attempt to break it** made the database anew under load, and restored it two seconds later, with `-j4` and with `--single-transaction`. Both succeeded. Promoted servers and urls with several hosts were not tried: by reading, the writing of their marks and roles still makes the tables at once.
