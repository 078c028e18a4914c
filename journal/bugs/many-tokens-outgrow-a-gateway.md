# A dozen tokens' open attempts still outgrew a gateway's memory

## How it showed

A tester of recent fixes found it, with real processes. With 14 tokens a gateway reached 2,192 MiB, where its container has 2,048.

## Cause

After the fix of [three-tokens-outgrow-a-gateway](three-tokens-outgrow-a-gateway.md), each further token could still add an eighth of its share.

## Fix

Once all tokens keep eleven sixteenths of the memory, any attempt that grows and is not small aborts.

## Tests

`TestManyTokensOpenAttemptsFitInAGatewaysMemory`.

## Cost

On a gateway that is so full, any token can lose a large attempt, which is tried again.
