# upgrade-finish: `sluice upgrade finish` succeeded and did nothing

## How it showed

Through a gateway that was still old, the command printed the old level and exited with 0.

## Cause

A gateway aims at its own level, and the command believed its answer.

## Fix

Old gateways cannot be changed, so the command checks. It fails, and names the old nodes, if any member knows a higher level than the one in force.

## Tests

`TestFinishingAnUpgradeThroughAnOldGatewayFailsAndNamesIt` in `internal/tools/admin`, and `TestUpgradeFinish` in `internal/lab/repro`.

## Cost

None.

## The attempt to break it

It was read for each mix of old and new nodes. The command can succeed only when no member knows a higher level. The added test was seen to fail with the fix taken out.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
