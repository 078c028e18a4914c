# mcp-aborted-then-commits: MCP said that a workflow had aborted, and it then committed

## How it showed

A commit waited for approval. The model began the id again and aborted, and was told that nothing would happen. A yes then made the transfer.

## Cause

`begin` opened a second attempt, and the answer to `abort` spoke of the workflow although only that attempt had ended.

## Fix

The server says `aborted` only after the cluster has confirmed that no other attempt of the id has committed or is open. Otherwise it says `committed`, or `waiting` with
the handle that withdraws the commit, or that an attempt elsewhere may still commit. A `begin` of an id whose commit waits on this server returns that commit's handle.

## Tests

`TestAWorkflowThatIsSaidToHaveAbortedDoesNotCommit`, `TestBeginningAnIDWhoseCommitWaitsGivesTheHandleThatWithdrawsIt` and
`TestAnotherServerDoesNotSayThatAWorkflowWhoseCommitWaitsHasAborted` in `internal/tools/mcpserver`.

## Cost

One query for each abort. If the cluster does not answer it in 10 s, the model is told `unknown`.

## The attempt to break it

It was read for the ways in which an attempt can end. The cluster reports an id as open while any of its attempts is, so a later abort cannot hide a commit that waits. Both added tests were seen to fail with the fix taken out.

A model that had not written it then tried it from outside. Aborted under a second token of the same name, in five ways, beside a commit that awaited approval. No reply said aborted, but when both attempts' commits were waiting the first reply lacked the warning that the other may still commit.

That is fixed too. The server took an unknown outcome for its own attempt's abort only if that attempt had never asked to commit. It now also does so for a commit that was withdrawn, and then asks the cluster about the others.
`TestAbortingOneOfTwoCommitsThatWaitTellsOfTheOther` failed before.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
