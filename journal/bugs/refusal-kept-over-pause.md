# After a pause a workflow got a refusal from before it

## How it showed

A seat was refused, and the workflow asked a person to free it. The resumed run got the old refusal, and committed "sold out" or failed for good. The service was not asked.

## Cause

A refused call stays among its attempt's pending calls, and only a yes aged it.

## Fix

From level 3, adoption drops the attempt's refused calls, so the run makes them again. A call that was sent before the adoption and refused after it is stale at the seal, as after a yes.

A gateway takes a new call for the replacement of a standing call of the same tool, unless the last run made it too. So the log tells the adopting gateway the names of the calls that it dropped.
Otherwise asking again for the first seat would undo the second one, which the workflow took instead.

## Tests

`TestAResumedWorkflowDoesNotEndOnARefusalFromBeforeItsPause`, `TestARefusedCallIsMadeAgainWithoutUndoingTheOneThatTookItsPlace`, the script `submission_is_refused_anew_after_a_pause`,
and the mutant `refusal-outlives-a-pause`.

## Cost

Each answer costs one request for each refused call. A later call on the refused call's own resources must be undone first, as after a yes, or it could be the reason for the new refusal.

That gives the later call a new id, which at first had a person [asked for ever](asked-again-after-a-refusal.md).

## The attempt to break it

Run: all 2,401 mixes of four reads, orders, refused calls, charges and pauses, with questions that quote every answer, and a service at which the workflow's own booking hides a change.
That showed [asked-again-after-a-refusal](asked-again-after-a-refusal.md), also on accounts. The original test lost only its mark, and the mutant is caught.

A tester ran its case at 636fcb2f, after the repeat in place had been removed, and it passes. None of 2,348 random commits used a refusal from before a pause.

## Who found it

A reviewer of submitted workflows found it at 1ecd375.
