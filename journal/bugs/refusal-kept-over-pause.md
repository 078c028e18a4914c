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

That can cost more. If the later call gets a new id each time, and the question quotes that id, the person is asked again after each answer, until the first call succeeds or the workflow is cancelled.
Two executions look the same while the later call stands: in one the first call would still be refused without it, and in the other it would now succeed. Only the undo tells them apart, and it changes the id.
A wrong answer is worse than another question, so the undo is made. docs/durable.md says not to quote such an id.
