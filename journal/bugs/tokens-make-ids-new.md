# tokens-make-ids-new: turning tokens on, or renaming one, lets a retry charge again

**Fixed,** at level 5.

## Who found it, and how it showed

A model that read the documents, and another that reproduced it. `order/17` charged and mailed without tokens, again as `agents:order/17`, and a third time once the token was renamed.

## Cause

An id is stored under its token's name, and that name was whatever the gateway's file said at the moment.

## Fix

The log remembers each token's owner, and whether it has served callers without tokens: see [callers](../callers.md). A file that would make ids new is refused before it serves anybody.
The refusal gives the line that keeps the ids: `owner = "agents"`, or `owner = ""`.

A new token under a new name is still a new caller, since nothing connects it with an old one.

## Tests

`TestAnIDCommitsOnceThroughTokensBeingTurnedOnAndRenamed`, which also follows the refusals' advice, and `TestAChangedFileNeedsTheRegistrarUnlessItOnlyRevokes`.

## What it cost

Adding a token now needs a leader. Removing one does not.

## What the attempt to break it changed

Three accepted files still mailed twice. A replacement token of the same name could lack its `owner`, so now a name keeps its owner too. A new token that was named like the start of the heir's id changed that id's spelling, so such an id is now refused. Both are in the first test.
The third turns tokens on before `upgrade finish`. It remains: at level 4 nothing records whether a cluster's ids have owners.

**The attempt to break it,** by a model that had not written it. A rename, and tokens after a finished upgrade, kept the ids or were refused. A retry mailed twice after a replacement token with no owner, a new token named like an id's prefix, and tokens turned on before upgrade finish.
