# A commit could submit a workflow that never ran

## How it showed

It was found by reading. A caller that chose its child's id got a commit although that id had ended with other input, or was taken for other input while the parent's intent awaited its verdict.
The child was then dropped in silence. The SDKs derive a child's id from its input, so they could not meet this.

## Cause

A seal's submissions were compared only with the submissions that had not ended, and nothing kept their ids between an intent and its verdict.

## Fix

From level 3 a seal's submissions are checked as a Submit is, against open attempts and outcomes too, and the parent aborts with `ID_REUSED`. An intent keeps its children's ids from any other input.
The orderer forgets an added home's outcomes, so the gateway first asks the homes about each id that an SDK has not derived.

A child's id is still in no preview. The id decides only whether the same name and input have been submitted already, so the approved child runs once under any id.

## Tests

The script `submission_by_a_commit_is_not_dropped`, and `TestACommitDoesNotDropAChildWhoseIDOnlyAHomeKnows`.

## Cost

A commit that chooses its children's ids logs one query for each, and waits while such an id's home is down.

## The attempt to break it

Run as the script `submission_by_an_approved_commit_is_not_dropped`, also across checkpoints and with a home: a child's id that is taken while its parent waits for a yes, and one that a refused intent gives back. Both held.
By reading, nothing was found in the checks at the seal and at an intent, and how an intent's children are counted again after a checkpoint. No existing test was changed.

## Who found it

A developer found it, while fixing or attacking related code.
