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

## The attempt to break it

The five arguments were read. Those on the plain HTTP caller and on the value that changes back give two executions that look the same, and hold. The other three do not show that no fix is possible.
They show that the behaviour is chosen by an operator, is said in the answer, or has a safe alternative, and that nothing commits wrongly.
