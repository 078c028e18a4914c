# A cancelled workflow still committed at a later yes

## How it showed

A workflow wrote a record whose collection needs approval. Its caller cancelled it, the request stayed open, and a yes committed it. MCP's `abort` hung if the approval had been configured after it connected.

## Cause

The SDKs sent an abort after a commit only if their own copy of the catalog said that a tool needs approval. That copy lacks the records' tools, and may be old.

## Fix

In all three SDKs, and so in the MCP server, an attempt that is given up always sends an abort, whose answer says whether the commit came first. The check of the catalog is gone.

## Tests

`repro.TestApprovalNotWithdrawn`, `client.TestReuseBugACancelledWriteOfARecordWithdrawsItsRequestForApproval` and `mcpserver.TestAbortWithdrawsARequestForAnApprovalThatWasConfiguredLater`.

Five scripted tests in `client` pinned that no abort follows a commit. They now expect the abort, and what the caller is told is unchanged: `TestWorkflowsFailWhileEveryGatewayRefusesTheToken`,
`TestAnUnansweredCommitIsSettledEvenAfterTheLeaseIsLost`, `TestAnUnansweredCommitIsNeverCalledAborted`, `TestABranchThatHearsOfItsOwnWinSecondHandStillWins` and `TestOneBranchInDoubtPutsTheWorkflowInDoubt`.
One test in TypeScript's `client.test.ts` pinned that such a commit goes on. Its caller is still told that the outcome is unknown, and it now expects an abort, with no write and no effect.

## Cost

A commit that is still waiting when its caller gives up, or when its attempt times out, is now aborted where it used to go on.

## The attempt to break it

A Python attempt timed out while its deciding function ran, so that an abort followed its commit. The caller was rightly told that it had committed. The five scripted tests were read: each gives the caller the same outcome as before, and only the request that settles it has changed, so they are as strict.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
