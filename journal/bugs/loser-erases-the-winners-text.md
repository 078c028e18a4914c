# loser-erases-the-winners-text: a losing branch retracts the winner's stream

**Fixed.** Found by a model that read the documents.

## How it showed

Two branches streamed to one `send`. The loser's `Retraction` cleared the winner's text too, in Python and TypeScript.

## Cause

A retraction covers everything, and each run knew only its own events.

## Fix

A workflow keeps what its branches have shown to each `send`. After a retraction, the events of the other branches are sent again.

## Cost

TypeScript keeps a workflow's events until it ends, as Python did.

## Tests

"a loser's retraction leaves the winner's text" in sdk/python/tests/test_branches.py and sdk/typescript/test/fidelity.test.ts. Both failed before the fix.

**The attempt to break it,** by a model that had not written it. It held on a submitted workflow's first try, and broke on its second: see second-try-erases-the-winners-text.
