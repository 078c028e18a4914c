# Suspected bugs that need no fix, or that no runtime could fix

Each was found by reading. The entries of other bugs settle the suspicions in their own parts of the code.

**A plain HTTP caller has no lease.** In one execution a caller makes a call, and thinks for 20 s. In another it makes the same call, and dies. Neither sends
anything meanwhile, so to abort the second within 5 s is to abort the first. A caller that wants the 5 s has a safe way: an SDK, or a lease of its own on the stream.
Without one it holds others up for `idle`, which an operator may set to 5 s.

**`lease` may be set above 5 s.** The default is 3 s. A longer one is an operator's explicit choice, and the tests that starve a worker on purpose depend on it.

**An abort is not validated, nor is MCP's `abort`.** Nothing of such a run commits, and both say in their answer that what it read may be stale.
A caller that wants its reason validated declines, or commits its reads.

**A value that changes and changes back passes a decline's check.** In one execution a record is 1 throughout. In another an outside program makes it 2, and then 1.
A service that keeps no version answers alike in both.

**An entry that trips an assertion stops every replica.** That is the purpose of an assertion: no replica saves or answers anything of that entry, and
`sluice recover` can leave it out. Each way to trip one from outside is a bug of its own, as [adopted-intent](adopted-intent.md) was.

**A failed submission has two rows in the history.** They are two decisions, at two epochs. One ended an attempt, after which the id could have run again, and the other ended the id.
A submission that is cancelled before it runs has only the second. `--state failed` lists each such id once.

**`why` does not list an effect that waits for a worker or a `Retry-After`, or that is queued in an added home.** What it says of such a workflow is true: that it has committed, or waits for a service.
The effect is still owed, and `sluice status` counts it. To list one workflow's unparked effects would take a new query of every home, which is possible, but is a feature. So is showing a run's questions.

**Homes compare no decisions.** The orderer's comparison guards against a faulty release, and changes nothing in a sound one. Whether a workflow commits is decided only in the orderer.
A release whose homes disagreed over an outbox would have a bug of its own, and nothing would report it early. A comparison could be added, at a new protocol level.

**`recover` does not reconcile groups.** If a home has seen more than the orderer's survivor, that orderer has lost entries with a majority of its disks. The home has their outcomes and effects,
but not their reads, claims or open attempts. So the cluster stops rather than guess, and a backup is the way on.

## The attempt to break it

The first five arguments were read. Those on the plain HTTP caller and on the value that changes back give two executions that look the same, and hold. The other three do not show that no fix is possible.
They show that the behaviour is chosen by an operator, is said in the answer, or has a safe alternative, and that nothing commits wrongly.
