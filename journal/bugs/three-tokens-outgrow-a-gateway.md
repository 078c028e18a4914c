# Three tokens' open attempts outgrew a gateway's memory

## How it showed

A tester of recent fixes found it, with real processes. A gateway with the Compose file's limit reached about 2,200 MiB, where its container has 2,048.

## Cause

The fix of [memory-share-aborts-begun-attempts](memory-share-aborts-begun-attempts.md) let the first token keep half of the memory, and each of the others could still add its quarter.

## Fix

Once all tokens keep five eighths, a growing attempt aborts if its token keeps an eighth of its share.

## Tests

`TestSeveralTokensOpenAttemptsFitInAGatewaysMemory`.

## Cost

On a gateway that is so full, a token within its share can lose a large attempt, which is tried again.

## The attempt to break it

With three tokens the gateway now peaks at 1,813 MiB of its 2,048. With 12 tokens it reached 2,070 MiB and with 14 it reached 2,192, which is reported as many-tokens-outgrow-a-gateway.
