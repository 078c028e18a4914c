# decline-on-a-standing-call: a decline can join a reversible call's answer to a later one

**Closed by a withdrawal,** and not by detection: under [the rule for declines](../declines.md), the outcome names these tools as unchecked. What follows is from before that.

This bug is open.

## How it showed

A tester of waits named it as the mirror of [decline-on-one-outside-read](decline-on-one-outside-read.md), and a test then showed it. A reversible call succeeds, and its result says "not shipped".
Another program ships, and only then marks the invoice as paid. The run reads "paid", and its decline with "paid, and not shipped" is accepted.

## Cause

A call that stands is not made again for the sake of its own answer. That it was made is still true. But what its result says of the service, or what the workflow infers from its yes, may not be.
The same goes for an entry's yes, as far as that rests on a limit which the balance does not show.

## What was tried

No fix is both complete and able to end. Many services give each call a new id, so its result never comes twice, and nothing tells that id from a fact that has changed.
To demand the same result would leave no workflow able to decline after two such calls, which is [decline-under-own-call](decline-under-own-call.md) and worse.

The rule that was tried for [decline-on-one-outside-read](decline-on-one-outside-read.md) left this bug open, and has been undone because it caused a wrong commit and two hangs.
A partial fix was drafted on top of that rule, in which the gateway undid each such call and made it again. A yes had to come twice, and in a second draft a result was taken for an id only if it differed on a third call too. Both were taken out:

- The commonest failure is a charge, a refused reservation and an error. Each of those charged and refunded the customer twice, and would do so three times if a charge has an id. Seven tests of the Python SDK say that it is once.
- The undo takes the later calls with it, and loses their fees. With a hold as the earlier call, `TestADeclineEndsThoughEachUndoKeepsAFee` [could no longer be validated](decline-sees-its-own-undos.md).
- Neither draft could notice that a result with both an id and a fact was out of date.

Take a call that answers "order 7, not shipped", and "order 8, shipped" when it is made again. One whose second part is a request id gives the same two answers in form, and must be accepted.
Only a new declaration on the tool could tell them apart, and a read with `resources` says the same today. So no fix is left to try.
Meanwhile, learn a fact that can end a workflow from a read with `resources`, and not from a reversible call that succeeds.

## Tests

`TestADeclineDoesNotJoinAReversibleCallToALaterRead`, in `internal/gateway`, is expected to fail.
