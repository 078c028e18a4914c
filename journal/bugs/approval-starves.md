# A workflow that was approved every time never ended

## How it showed

A workflow's mail quoted a record that was sold from during each wait. After 50 yeses it had neither committed nor been refused. With an opaque read it failed for good after four,
and was blamed for a request id that it did not have. Three seeds of the simulator did not settle.

## Cause

The limit of four yeses applied only to runs with opaque reads or refusals, and its error was final. The seeds had three causes:

- **2575895625722** is this bug. An effect follows from a record that rivals never stop writing, so each yes commits only by chance.
- **2791911519112** has added homes and a `record_memory` of 100 ms. The orderer forgot a lost deadlock's retry state with its outcome, before the caller was back. So no attempt took its turn, and one id lost 40 attempts.
- **988493584132** has 24 workflows that each need one resource to themselves for 2 to 3 s, and a person who takes up to 3 s over requests that expire after 1 s. 33 requests expired, and each had cost a turn.
  The queue moved all the time, and the work did not fit in two minutes. Some attempts also lost a deadlock after their yes, and had to ask again.
  **This cause is not fixed:** see [approvals-in-series](approvals-in-series.md). The seed now settles, after 110 s, only because other changes have sent it another way.

## Fix

From level 3, an attempt that would ask for a fifth yes aborts, whatever changed its effects. The error is retryable, and names a way out: commit the value to a record of its own, and quote that.
A direct run ends with it after its last attempt. A submitted workflow loses an attempt, and is parked after five, so it never fails for good for this.

The orderer keeps a retry state for a minute, whether or not it still has the outcome.

**Such a workflow now ends visibly, but it does not commit** ([approved-on-a-busy-record](approved-on-a-busy-record.md)). No runtime can make it commit under the present promises. A yes covers only the effects that were shown, a commit needs its reads to be current,
and a workflow that waits for a person blocks nobody. If a rival changes the record during every wait, one of those three must give way. To keep claims after some yeses would give up the third.
So a seed like the first can still be late, and so can one like the last, where nothing starves.

## Tests

`TestKnownLimitAWorkflowThatIsAlwaysApprovedNeverEnds`, `TestASubmissionWhoseEffectsChangeAfterEveryYesIsParked`, and the scripts `approval_is_outrun_by_a_busy_record` (the first seed) and
`home_does_not_cost_an_id_its_turn` (the second).

Two things have changed in the simulator. Its person used to answer at once after two expired requests, and is now as slow as ever, as before 322f07e. 4,000 fresh seeds settled with that,
and so did 1,000 in which every request expires after 1 s and the person takes up to 3 s. One of those showed a mistake in a check: it timed a submission's expired request from the seal
of a later attempt, whose grant had ended and which had never asked. The check now passes over attempts that the log did not hear ask.

## Cost

A workflow whose effects hold a request id is now asked about 20 times before it ends, and not 4. One that would have committed at its fifth yes starts another attempt first.

## The attempt to break it

Run: the plan of the third seed with 40 other dice, and a build that keeps claims after a yes. What stays open has its own two entries and marked tests.
The simulator's person is again as before 322f07e, which is stricter. `checkLapse` passes over only later attempts that never asked, and so cannot have expired. It still fails a request that expires early.

## Who found it

It was known before 1ecd375, and a reviewer of the known limits reproduced it there.
