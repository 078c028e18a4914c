# stopped-replay-lists-made-writes: a stopped replay lists a charge that it has already made

**Open.** The author of [the rules for ending promises](../ending-promises.md) named it as their cost.

**How it shows.** Eight bookings whose [late writes go first](../late-writes-first.md) are answered together, and a dump loses them. The replay makes some, and stops at another. `sluice parked` still lists the charges of those that it has made, so an operator who makes all the parked writes by hand charges twice.

**Cause.** Such a promise has two applies, each an entry of the tail. A replay makes all of its writes in the first. The second lists the early ones until the replay reaches it.

**What is left to try.** To have a stopped replay look up the receipts of the entries behind it, and settle those that have one. An operator is safe who makes only the entry at which it has stopped, and replays again.

**Test.** `slow/operator/stopped_replay_lists_made_writes.py`, which is expected to fail. It needs the applies to interleave, so it is in the list `racy`.
