# passing-lock-refuses: a lock that would have passed refused a sound workflow for good

## How it showed

`TestEdgesOfTheLane` failed now and then. Sound intents that notify got the verdict `REFUSED`, with "55P03: canceling statement due to lock timeout".

## Cause

A `COMMIT` that notifies takes a lock of the whole server, so it waits for such commits in other databases too. The lane gave it the 20 ms that it gives to a row's lock, and
took any error of a lone intent's `COMMIT` for that intent's fault.

The same mistake had other instances. A time-out, a cancelled statement, a serialization failure or a lack of memory was a final refusal the second time. A foreign server that was down, or a full queue of notifications,
was one at once. So was a migration that altered a table during five transactions in a row. A server with no connection to spare for a workflow's second reads was taken to have ended the lane's own session.

## Fix

One rule now holds in the lane: only an error that `causeOf` blames on the intent makes a final refusal. Requests outside the lane use the same list of passing errors.

- The `COMMIT` waits for a lock for a quarter of `timeout`. If it still fails for a passing cause, the intent is `BUSY`, and its workflow waits outside the lane.
- A passing error in a step gets a second try as before, and then makes a retryable refusal, which the workflow sees as `SERVICE_FAILED`.
- An intent whose second session cannot be had is `BUSY`.
- An intent is blamed for altering a table only if each of its five transactions started from the same tables, which shows that the change was rolled back with it.

The state machine has known both kinds of verdict since level 2, so the fix applies at every level.

## Tests

`TestACommitWaitsForAnotherThatNotifies` holds the server's lock with a commit that waits for an absent standby, and got the very verdict above without the fix.
`TestAPassingFailureIsNoFinalRefusal` has the other instances. Both are in `internal/gateway/driver/pgdriver`.

## Cost

Another program's notifying commit can hold the lane up for a quarter of `timeout`, as it holds up every other one. A workflow whose statements are always too slow is now tried again until its deadline, within the slow workflows' share of the lane.

## The attempt to break it

A tester found [caught-lock-timeout](caught-lock-timeout.md), [busy-row-starves](busy-row-starves.md) and [swapped-table-refuses](swapped-table-refuses.md).

## Who found it

A developer found it, while fixing or attacking related code.
