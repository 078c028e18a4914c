# Over MCP, the placeholder of a dropped call came to mean another call

## How it showed

A tester of the clients found it. A model made vouchers for ada, bob and cy, and mailed each their placeholder. The commit was `stale`. The model made the listed calls again word for word, but left ada out, and bob was mailed cy's voucher.
The tester suspected the same after `abort` and `begin` of one id, and a test confirmed it.

## Cause

A placeholder is a prefix for the workflow's id, and the call's place in its run. Another call takes that place after a repair, or in another attempt. A function works its placeholders out again in each run, but a model remembers the old ones.

## Fix

The MCP server gives the model a placeholder with a random prefix for each call, and puts the cluster's in its place in later arguments. A call that a repair keeps also keeps its placeholder. A call that quotes any other fails, and changes nothing.
The server remembers nothing of dropped calls, so this holds after a restart and on another server too. The message of `stale` says that the dropped calls' placeholders are void.

## Tests

`TestOnACluster/dropped-placeholder` and `TestOnACluster/aborted-placeholder`, in `internal/tools/mcpserver`.

## Cost

A model that makes a dropped call again must use the new placeholder, even if it repeats every call in the same order. The placeholders in a request for approval are the cluster's, and differ from the model's in their prefix.

## The attempt to break it

Ran 10 workflows over MCP, 5 of them with a stale commit, with kept, new, dropped and made-up placeholders and a failed call between them. Every mail had the right voucher, and the dropped and made-up placeholders failed their calls.
