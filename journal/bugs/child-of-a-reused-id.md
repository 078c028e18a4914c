# The child of an id's second commit was dropped

## How it showed

A tester of the core found it, with real processes. An id committed with a delayed child. After `outcome_memory` it was used again, and charged again. Its child had the same id as the first, which was still waiting or remembered, so only one of the two ran.

## Cause

A child's id follows from its parent's id, and the parent's outcome can expire before the child's. A submission whose id is known counts as a repeat.

## Fix

From level 3 the second parent aborts with `ID_REUSED` if the orderer knows such a child. If only a home remembers it, the parent commits, and the new child is tried again until that outcome has expired. It then runs. To ask the home at every commit would make parents wait for a home that is down.

## Tests

`TestASecondCommitOfAnIDDoesNotLoseItsChild`.

## Cost

With homes, such a child runs up to `outcome_memory` late, and its id shows the first child's outcome until then.

## The attempt to break it

The script was ported to use a new id after ID_REUSED, and two commits had two children, with and without a home. Where only the home remembered the first child, the second ran once that outcome had expired, also after an operator's retry and after the home lost its majority for nine seconds.
