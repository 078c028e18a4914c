# What an SDK does with work that it cannot account for

**Conclusion.** An SDK aborts a try whose function returns with a call or a step unfinished, forgets a step during which
a call starts, and refuses a value that JSON would alter. None of this costs a round trip.

## The problem

Each SDK carried on when it was unsure, and each of these committed a wrong result without an error:

- A repair took a step's result from memory, and so dropped the booking that the step had made.
- A call that nobody awaited was refused, and the rest of the workflow committed.
- A run emptied its input, and the repair started from the empty list.
- Two `Map`s, or two structs with unexported fields, were both `{}`, so a stale step was reused.
- After a gateway's restart, an abort was answered with the commit of another input under the same id.

## Options

These were compared by reasoning and by the scenarios. Nothing was timed.

| problem | chosen | not chosen |
| --- | --- | --- |
| calls inside a step | Do not remember a step if any call starts while it runs. This needs no knowledge of who made the call, and a model with tools works in a step. Its price is that a step which merely overlaps a call is repeated in a repair | Refusing such calls, or recording them with the step. Both must know which calls are the step's. A Go closure uses the outer context, and a Python thread pool has none, so both would miss calls silently |
| unawaited calls | Abort. Python also checks the tasks that used `tx`, and TypeScript waits one turn of the event loop for code that has just been answered | Waiting for calls in flight and then committing, as before: nobody sees their refusals, and the calls that would have followed them are lost |
| changed input | A copy for each run where the SDK passes the input. Where a closure holds it, compare its JSON before every commit | Comparing only before a repair, which would fail under contention and never in a user's tests |
| large numbers | Another type, only for a number that would be rounded | Always another type, which breaks ordinary arithmetic and type assertions |
| another input's commit | When the gateway has lost the try, the outcome carries the input's digest, and the client compares it with the one from Begin | Sending the input with the abort. A call or a commit for a lost try gets the same answer, and would have needed it too |

## What is left

No SDK can see concurrent code that is between two calls when the function returns, except Python's tasks.
Its next call fails, but the commit may have been sent by then.
