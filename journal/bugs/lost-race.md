# lost-race: a call that has lost a race commits with its replacement

## How it showed

**Open.** It was found by reading. A workflow stops waiting for a charge without cancelling it, as with `Promise.race`, `asyncio.wait`, a future's time-out or `select`, and charges another card. If the first is answered before the workflow returns, both commit.

## Cause

The language tells the SDK nothing when a race is lost. These two executions make the same calls, at the same times, and read the same answers:

1. The workflow races a charge of card A against a timer, loses, and charges card B in its place. Only B should stand.
2. The workflow starts a charge of card A, waits for a timer, charges card B for the rest of the bill, and awaits both. Both must stand.

## Fix

None is possible in general. Refusing changes that overlap would not do: the first charge may be answered between the time-out and the second, so that nothing overlaps, and it would refuse every `gather` and `Promise.all` of two changes.

TypeScript does catch the commonest form, `Promise.race([charge(card), timer])`, also through a helper such as `withTimeout`. A call's promise sees that `Promise.race` or `Promise.any` is what subscribes to it, and learns whether it won from whether the race looks at its value. A change that has lost, and that nothing else awaits, aborts the attempt. Execution 2 awaits it, and commits. This does not see a call behind an `async` function or a `then`. Python's tasks do not show whether a result was read, and Go's `select` shows nothing.

Every documented way to limit a call's time cancels the call, and so aborts the attempt. The one that did not is fixed in [timeout-around-thread](timeout-around-thread.md). A repeat with the same arguments aborts too.

## Tests

`TestLostRace` in internal/lab/repro, which is expected to fail. `TestAChangeThatIsRacedDirectlyDoesNotCommitWithItsReplacement` there, and a test in `records.test.ts`, show the form that is caught.

## Cost

In TypeScript, awaiting a change takes up to two stack traces, of two frames each.

## The attempt to break it

The proof was read, and holds. Refusing a change while an earlier one of the same tool is unanswered misses one that is answered first, and refuses an agent's parallel calls.

In Python, `asyncio.wait` with a time-out and `wait_for(shield(...))` were run, and both charges committed. Awaiting a task that has ended leaves no trace, so neither can be told from execution 2.

## Who found it

A developer found it, while fixing or attacking related code.
