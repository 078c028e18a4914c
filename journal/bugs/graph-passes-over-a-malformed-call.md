# A graph committed a debit whose credit was malformed

## How it showed

A tester of the clients found it, with LangGraph's usual graph of a model and a `ToolNode`. The model asked for a debit and a credit, and the credit's JSON lacked a comma. Only the debit was run. The model answered, and it committed.

## Cause

LangChain keeps such a call in `invalid_tool_calls`. `ToolNode` passes over those, and the adapter looked at them only in the last response.

## Fix

A malformed call is [open](refusal-never-shown.md) like any other, until a model has been shown a `ToolMessage` with its id. `create_agent` writes that message itself.

## Tests

`test_a_graph_commits_only_if_its_model_was_told_of_a_call_that_did_nothing` in `test_agent_endings.py`.

## Cost

A graph of your own that does not answer a malformed call aborts.

## The attempt to break it

The finder's script (graph-commits-without-a-malformed-call) passed seven times. One more run timed out with no output while eight clusters shared four cores, and that did not repeat. A graph that answers its malformed calls commits, and one that ignores them aborts, also when the malformed call is alone in its turn. If the malformed call has the id of an earlier or a neighbouring call, half of the turn still commits, which is reported as reused-id-hides-an-unrun-call.
