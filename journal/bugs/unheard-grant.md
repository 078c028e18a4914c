# unheard-grant: a reversible call stayed with a gateway that did not know of it, and its undo waited for ever

## How it showed

Seed 4784694770800 of the simulator did not settle. A workflow waited two minutes for "its compensations", although every service was up. Nothing was listed as parked. Only a restart of one gateway would have ended the wait.

## Who found it

A developer, with [fresh seeds](../fresh-seeds.md).

## Cause

A gateway handed back a call that was failing, and logged it again. Its connection flapped, so the log got both commands twice. The second copy of the report took the job back, and the second copy of the `LogCall` got it with a new grant.
The gateway heard only the first reply, so the log refused its next send.

The log gives such a job out anew if the gateway reports under the older grant, or logs the call again. A relay made no report after a refused send, and left the matter to the next `LogCall`.
That usually comes. But here the attempt had moved to another gateway, and the old one gave up before it got so far. The job stayed with a gateway whose lease never ran out.

## Fix

A relay hands back a workflow's call after a refused send too (`gateway/relay/relay.go`). So every call that is given a job ends with a report, whatever becomes of its attempt. The log's rules are unchanged, so this applies at every level.

## Tests

`TestACallIsSettledThoughItsGatewayNeverHeardOfItsLatestGrant` in `internal/gateway`, and the seed.

## Cost

One more command for a call whose send was refused.

If an attempt is resumed on the same gateway while its old sender waits to log a send, the report takes the job from the new sender. A call without a key that is then under way is parked in doubt.
The old sender's next `LogCall` already did the same, as a test without this fix showed.

## The attempt to break it

A tester ran about 1,450 workflows with reversible calls of each kind of dedupe, while the gateways' links lost replies and flapped and one gateway was paused. Every undo was made, nothing was parked or left owed, and the services agreed with the outcomes. The run did not show whether a send was ever refused, ac2fae30 passed it too, and level 2 was not tried. No harm was found.
