# A retry waited behind a parked undo until its deadline, and was not told why

## How it showed

An attempt's refund was parked. The next attempt of its id waited at its first reversible call until its time ran out, and its error said only that it had passed its deadline.

## Cause

[A retry waits for its id's undos](retry-charges-before-its-refund.md), and that wait did not know whether they were getting on.

## Fix

The count of an id's undos at a service also lists the parked effects that they wait for. A call that would wait for one aborts at once, and the error names the effect, why it is parked, and `sluice resolve`.
As with a parked entry of an account, that error is not retryable for a workflow that is run directly. If the undo is only failing, the call still waits, and a `DEADLINE` then says for what.

## Tests

The scripts `wait_for_a_parked_refund_ends` and `retry_names_a_call_that_is_parked_ahead_of_its_refund`.
The first of them, and `retry_waits_for_its_refund`, pinned the wait behind a parked effect. They now want the error, and still want no second charge before the refund.

## Cost

A run that an operator would have freed in time must now be run again.

## The attempt to break it

A tester restarted the nodes. The error still named the effect, and no retry charged before its refund.

## Who found it

A developer found it, while fixing or attacking related code.
