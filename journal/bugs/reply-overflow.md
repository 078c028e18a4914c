# reply-overflow

## How it showed

Fifty workers waited on one gateway, and 4,000 submitted workflows with inputs of 20 kB fell due together. None started, and every other workflow on that gateway hung.
Many large searches did the same, and so did many requests for large results after an election.

## Cause

When the replies to one gateway passed 64 MiB, the leader closed the connection and dropped all of them. The gateway sent the same commands again in one entry, which had the same replies.

## Fix

The leader sends the replies that fit, and then an `End` frame (`link.Conn.Finish`). The gateway hangs up when it reads that, and sends the rest again. So each connection answers at least 32 MiB, oldest first.
The leader takes no more work from a finished connection. A gateway of the previous release also hangs up at a frame that is no reply, so this needs no level.

A stream may now have 32 Takes unanswered. Each Take can make every replica assemble 2 MiB of assignments, and a stream could send 65,536 at once.

## Tests

`TestWorkflowsThatFallDueTogetherDoNotStopAGateway`, `TestManySubmissionsThatAreDueTogetherDoNotWedgeAGateway`, `TestLargeRepliesDoNotStopAGateway`, `TestHostileManyLargeRepliesDoNotWedgeAGateway`,
`TestHostileCollectingManyResultsWhileTheLeaderFailsDoesNotWedgeAGateway`, `TestReplyOverflow` and `TestAFullQueueIsDeliveredBeforeItsEnd`.

## Cost

A burst costs one new connection, and 25 ms, for each 32 MiB. Other workflows on that gateway wait behind it meanwhile.

## The attempt to break it

The fix was read, and its tests were run again. A flood of Takes was then run: the bound of 32 for each stream did not bound an entry, which is [many-takes](many-takes.md).
The two files of tests that now run only without the race detector, in `make test-stalls`, keep their workloads and limits, and `make test` includes them. The other tests of this bug still run under the detector.

## Who found it

A reviewer of the transport and the runtime's plumbing found it at 1ecd375.
