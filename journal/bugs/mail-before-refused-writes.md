# mail-before-refused-writes

## How it showed

A run sent a mail, and then made two buffered notes on one seat. The service refused the notes, and the mail had gone. With one note the mail waited, as I27 promises.

## Cause

Calls that overlap, share an ordering key or use each other's results are chained, and the chain followed the order of the calls. An irreversible call waited only for the writes that were before it in the chain, or in no chain.

## Fix

The gateway orders the seal's held calls (`putWritesFirst`). Each chained buffered call goes ahead of every irreversible call that it need not follow. It must follow a call whose result it uses, or whose resource or ordering key it shares.
Replicas of either release take the seal's order as it comes, and no digest covers that order, so the fix needs no level.

## Tests

`TestMailWaitsForRefusedBufferedCallsThatComeLaterInItsRun`, and `TestAWriteGoesAheadOfEveryIrreversibleCallThatItNeedNotFollow` for a write that uses a booking's result.

## Cost

Such a mail waits for the writes' answers. Runs with no write that may be refused are not reordered.

## The attempt to break it

It was read, and not run with new cases. No replica depends on the order of a seal's held calls except to chain them, so a seal of either release means the same to both.
A mail still goes before a write that uses the result of a later irreversible call, because irreversible calls keep their order. That needs `may_refuse`.

## Who found it

A reviewer of the transactions found it at 1ecd375.
