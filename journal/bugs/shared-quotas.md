# shared-quotas

## How it showed

One token declared a function with a description of 2 MiB, and no other token could declare anything. One token could also take all of the million submissions, or all of `max_approvals`.
Other tokens' new work was then refused, visibly. Nothing was lost, and no answer was wrong.

## Cause

These three bounds were for the whole cluster, and nothing counted who had used them.

## Fix

One token may still use the whole of a bound. From level 3 there is a reserve beyond it, in which each token's name can have a sixteenth of the bound, and at least one (`wire.Share`).
The reserve holds eight such shares. It needs no setting. A declaration counts for the token that last changed it, and the rule holds for their bytes, their numbers and the work of their schemas.

What was declared or asked at level 2 counts for nobody's share. Without tokens there is no reserve for declarations or approvals.

## Tests

`TestHostileOneTokenCannotTakeAllTheRoomForDeclarations` has lost its mark, and now also requires that the first token is given all that the bound allows.
`TestAnOwnerHasItsShareOfEachBoundOnDeclarations`, `TestOneOwnerCannotTakeAllTheRoomForSubmissions` and `TestOneTokenCannotTakeAllTheRoomForApprovals` are new.

## Cost

A protocol level. With several tokens, a cluster can have half as much again as each bound says, or eight more requests than a `max_approvals` below 16.
Nine tokens of different names can still fill a bound and its reserve together.

## The attempt to break it

A tester ran 11 tokens through restarts, and their shares of approvals stayed exact. Declarations and submissions were only read.

## Who found it

A developer found it, while fixing or attacking related code.
