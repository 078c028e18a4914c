# A repeated charge committed twice if the client had connected before its tool was declared

## How it showed

A tester of the clients found it. A function timed out on `charge` without cancelling it, and charged again. A client that had connected after the billing worker aborted. One that had connected before it committed two charges.

## Cause

All three SDKs skipped the check of repeats for a tool that was not in the list which they got when they connected. The same went for a tool that was a read in that list, and had since become a change.

## Fix

A gateway's answer now says whether its tool reads or changes something. An unmarked call that could not be checked when it was made is checked when the function returns. To take every unknown tool for a change
would have aborted a workflow that reads the same thing twice. The Python and TypeScript SDKs also go by the answer wherever else they ask whether a call has changed something.

## Tests

`scenarios.TestAGoClientSeesTheRepeatOfAToolThatWasDeclaredLater`, and the tests of a tool that was declared later in `test_durable.py` and `durable.test.ts`.

## Cost

`Answer` has the new field `tool_kind`, which takes three bytes. Replicas never see it. An older gateway leaves it out, so there a repeated read of an unknown tool aborts unless it is marked.
Such a repeat is refused only at the end of the run, so a reversible call is made twice and undone twice.

## The attempt to break it

The finder's script (repeat-unseen-for-a-later-tool) passes. With a Python client that connected before the tools were declared, a repeated reversible or held call aborted, also when the repeat came only in a repair. A repeated read, a marked repeat and a repeated put of a collection committed, the read and the put also across a repair. Go and TypeScript were only read.
