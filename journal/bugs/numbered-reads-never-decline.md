# A workflow could not decline if a read's refusal had a request id

**Closed** by [the rule for declines](../declines.md), which asks no opaque service again. What follows is from before that.

## How it showed

A tester of the gateway's fixes found it. A read was refused with "no such customer" and a request id. The workflow made one more read, and raised its own error.
It ended with `OVERLOADED`, or was parked if it had been submitted. Nothing was wrong or lost.

**Open** for a workflow that has two such answers, each from a read or from [a refused reversible call](decline-on-a-refusals-words.md).
One is enough if [a later call has a fresh id in its arguments](one-numbered-refusal-never-declines.md).

## Cause

Since [stale-refusal-reason](stale-refusal-reason.md) was fixed, a repeated read is compared with its reason too. That differed on every pass, and every pass repeated it.

## Fix

One answer need not come twice. If all the others came before it and again after it, they were all true at its moment. So from level 3 a later pass spares a read that was made since the last pass began,
if the run had all its other answers before that (`planPass` in `gateway/recheck.go`). No words are left out of any comparison.

With two such answers, nothing shows that both answers were ever true together. To leave out the words that look like ids was tried for refused calls, and [hid real changes](repeat-in-place-hides-changes.md).
That workflow still ends with `OVERLOADED`. The error quotes its reason, and says to keep request ids and the time out of those answers, or to return the reason as a result, which commits.

## Tests

`TestAWorkflowMayDeclineOnARefusedReadThatHasARequestID` in `internal/gateway`, and `TestAWorkflowMayDeclineOnTwoRefusedReadsThatHaveRequestIDs` and `TestAWorkflowMayDeclineOnTwoRefusedCallsThatHaveRequestIDs`, which are expected to fail.
`TestADeclineWhoseReadsNeverSettleSaysThatItWasNotValidated` had one read that kept changing, and such a decline is now validated. It has two, and its expectations are unchanged.

## Cost

Such a decline takes one repair.

## The attempt to break it

This bug is open, and has become easier to meet, as its entry says. A workflow that gets a quote with an id, opens an order under that id and raises ended with its own error after one order before commit af53f2b0. It now ends with OVERLOADED after 25 orders, counting the Python SDK's retries. A quote with an id that is followed by a constant call, or by an idle or a busy record, ends with its own error within five runs.

A tester ran the finder's script, which now passes, and 71 fixed shapes. With only one numbered read, a workflow still cannot decline if a later call has a fresh request id, or if that read lies beneath a call that the check undoes for another answer (one-numbered-refusal-never-declines).
