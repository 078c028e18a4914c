# An earlier turn's result counted as the answer to a call that was never run

## How it showed

A tester of recent fixes found it, with LangGraph and Pydantic AI. A model numbered each turn's calls from 0. Its first turn read two balances, and its second had a debit, and a credit that was malformed or was dropped by a hook. The debit committed alone. So it did if the malformed call had the debit's id.

## Cause

A call stayed [open](refusal-never-shown.md) until a prompt had any result with its id.

## Fix

A result counts only if it follows the model's last message, or if the prompt has more results with that id than the call's own prompt had. Calls of one turn that share an id need a result each. Once a later turn of the conversation has used the id, no result counts for the earlier call. A graph's state is read in the same way.

## Tests

The tests with "its_id" and "reused_id" in their names, in `test_pydantic_ai.py` and `test_agent_endings.py`.

## Cost

`create_agent` does not answer a malformed call whose id some result already has, so that now aborts.

## The attempt to break it

A second tester ran the finder's script again on real processes, and it held. Nothing new was tried.
