# A refusal's reason was not validated

## How it showed

A function refused with "only 3 left". Another workflow took 2, and the first then committed a mail that said "only 3 left".

## Cause

An answer's tag covered its value and status, but not the reason. The SDKs' steps and the MCP server's repairs left the reason out too.

## Fix

From level 3 a refusal's tag covers its reason, so another reason is a repair. A step's key and the MCP server's comparison have the reason and the status.

## Tests

`repro.TestStaleRefusalReason`, which includes MCP, and `client.TestReuseBugTheReasonOfARefusalIsValidated`.

## Cost

A refusal that is only reworded now costs a repair. So may one that was given just before the switch to level 3.

## The attempt to break it

A refused read was run through a pause, an approval and a decline, while another program changed the reason. Each kept the old reason, because the three comparisons of a repeated read left it out. From level 3 they cover it, and `repro.TestARefusalsReasonIsComparedWhenItsReadIsRepeated` failed without that. A reason with a request id in it now counts as a change there, as a value with one always has.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
