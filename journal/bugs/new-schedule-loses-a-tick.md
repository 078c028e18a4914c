# new-schedule-loses-a-tick: a tick of a schedule that was just added is neither run nor parked

**Fixed.** Found by a model that read why a script had to wait before its backup.

A schedule is added, and a backup is taken within 250 ms. The backup is restored two days later. The schedule's next tick is tomorrow's, and nothing says that two were due meanwhile.
An outage that began within those 250 ms lost its tick likewise. So did a restore of a backup that was taken just after a step back of the clocks.

**Promise.** W25.

**Cause.** Replicas know nothing of cron, so a gateway sets the first tick. It took the first after the time at which it asked.

**Fix.** The row keeps the time of the entry that configured it, and the gateway sets the first tick after that. A restore gives the backup's time to any other row whose tick must be set. The usual rules then run or park the tick.

**Test.** The scripts `schedule_after_a_restore` and `schedule_starts_when_it_is_added`, `TestAFirstTickCountsFromTheSchedulesStart`, and the mutant `new-schedule-starts-late`.

**Cost.** None.

**The attempt to break it,** by a model that had not written it, and only by reading, found nothing: a step back of the clocks, a backup with no time, a change of the times, and a schedule from level 5.
