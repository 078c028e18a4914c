# mcp-preview-of-aborted: `preview` called an aborted workflow open

## How it showed

After `sluice abort` and the refund, `preview` said that the workflow was open, and that its charge was done.

## Cause

`preview` answered from the server's own list, and a gateway does not tell an attempt that is thinking of its end.

## Fix

`preview` first asks the cluster for the id's outcome. If its attempt has aborted, or another has committed, the workflow ends and says so.

## Tests

`TestPreviewDoesNotCallAnAbortedWorkflowOpen` in `internal/tools/mcpserver`.

## Cost

One query for each preview.

## The attempt to break it

Once the id had been begun again, `preview` still called the aborted attempt open, since the cluster tells of one attempt only (`TestPreviewDoesNotCallAnAbortedWorkflowOpenAfterItsIDWasBegunAgain`).
It now says `aborted` when no attempt of the id is open. While another is, or if the cluster does not answer, it cannot know, and says that this one may have aborted.

## Who found it

A reviewer of the operator's tools and the MCP server found it at 1ecd375.
