# A submitted workflow could charge and refund for ever

## How it showed

It was found by reading. A submitted workflow that makes a reversible call, and then always meets a retryable error, was started again every two seconds without limit, and was never parked.

## Cause

Only attempts that lost their worker or their time were counted.

## Fix

From level 3, a submission counts the attempts whose reversible calls had to be undone. After ten its pause grows with the square of their number, up to an hour. `sluice submissions retry` ends that pause.
It is not parked, since an outage must be retried without limit. Endings that are known to make no progress do park it, after five. [docs/errors.md](../../docs/errors.md) has every ending.

## Tests

`TestASubmissionThatKeepsBeingCompensatedIsSlowedAndNeverParked`, `TestAnOperatorCanHastenASubmissionThatHasBeenSlowed` and `TestASubmissionThatChangesNothingIsRetriedWithoutLimit` in `internal/txn`.

## Cost

Such a workflow may start about a minute after an outage of a minute has ended, and up to an hour after one of ten hours. Each attempt still makes and undoes its calls, about 70 times in the first day, unless it is [kept over the outage](charged-on-each-pass.md).

## The attempt to break it

The first fix parked the workflow at its thirtieth attempt, so an outage of a quarter of an hour broke the promise of retries without limit. That was replaced by the growing pause, and its test now expects no parking.
To make no call at all during an outage, Sluice would have to know beforehand which service the next run will need, so that was not attempted.

A second reader checked the changed test. Its new expectation is the promise, and its 34 starts pass the old limit of 30. It also passed once with 50, in 13 s.
But the shared loop had been cut from 50 starts to 34 for every test, which loosened `TestASubmissionThatChangesNothingIsRetriedWithoutLimit`. All the others have 50 again.

## Who found it

A developer found it, while fixing or attacking related code.
