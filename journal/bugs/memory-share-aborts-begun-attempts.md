# Attempts that had begun were aborted for their token's share of memory

**Closed by withdrawing the promise,** with rule W9: want of memory may abort an attempt that has begun. See [delays and memory](../delays-and-memory.md). The rest is as it stood at level 3.

## How it showed

**Open in part.** A tester of recent fixes found it, with real processes. With the Compose file's memory, 600 workflows charged and then read 800 kB each. Thirty aborted as `OVERLOADED`, though the gateway had room, and an overload is promised to refuse only new work. Each was refunded, so nothing was lost.

## Cause

The fix of [token-memory](token-memory.md) aborted an attempt that grew beyond its token's quarter of the memory. Attempts are small when they are admitted.

## Fix

Such an attempt now aborts only once all tokens together keep half of the gateway's memory, so the tester's workflows all commit.

Beyond that the promise is still broken. Attempts that have been admitted and outgrow the memory must abort, wait or end the process. Waiting was not built: an attempt that waits for room can hold what the others need in order to finish.
Nor can admission prevent it. Attempts that will stay small and attempts that will grow look the same at their Begin, and room for the most that each may keep would admit only a handful. What is left is a disk for the gateway, which has not been tried.

## Tests

`TestAttemptsThatHaveBegunMayGrowBeyondTheirTokensShare`, and `TestNoAttemptThatHasBegunIsAbortedForWantOfMemory`, which is expected to fail. `TestOneTokensOpenAttemptsCannotKeepAllOfAGatewaysMemory` now expects the bound at a half, and not at a quarter.

## Cost

One token can take half of a gateway's memory, where it could take a quarter.

## The attempt to break it

The finder's 600 workflows all committed. The changed test still guards one token's bound, since it fails when shedding is turned off, but it passes when the sum over all tokens is ignored or never lowered. Three tokens took a real gateway with the Compose file's GOMEMLIMIT to about 2,200 MiB, above that file's 2,048 MiB, where it reached 1,871 MiB before the fix. See three-tokens-outgrow-a-gateway.
