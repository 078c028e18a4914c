# shared-quotas

## How it showed

**Open.** One token declared a function with a description of 2 MiB, and no other token could declare anything. By reading, one token can also take all of the million submissions, or all of `max_approvals`.
Other tokens' new work is then refused, visibly. Nothing is lost, and no answer is wrong.

## Cause

These three bounds are for the whole cluster, and nothing counts who has used them.

## Fix

None yet, and none was built. A share for each token would refuse a single token what the documented limits allow it, and a reserve beyond a bound would break that bound.
So it needs quotas that an operator sets. Meanwhile an operator can remove the token, and then forget its declarations, cancel its submissions and deny its requests.

## Tests

`TestHostileOneTokenCannotTakeAllTheRoomForDeclarations`, which is expected to fail.

## Cost

None.
