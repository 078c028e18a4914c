# An agent committed although no model had heard that one of its calls did nothing

## How it showed

A tester of the clients found it. With the OpenAI Agents SDK, one turn had a charge, a reservation that was refused, and a handoff with `remove_all_tools`. The next agent saw none of it, and the charge committed.
With Pydantic AI, a hook kept only the first call of a turn, or reworded a refusal as "ok", with the same result.

## Cause

Both adapters forgot a refusal at the next response, whatever its prompt had held, and looked for calls that were never run only in the last turn. The LangChain and Vercel adapters took any result with the
call's id for its refusal, and LangChain's did not see a call that a node had removed from a message.

## Fix

The Python adapters share one rule. Each call of a model stays open until a prompt has its result, and a refusal counts only in its own words. A workflow does not commit with an open call that did nothing,
unless the whole response was discarded and none of it was run. The Agents SDK's adapter also aborts if a filter drops the result of a change, as the guide already said. The Vercel adapter aborts at a refusal that was replaced.

## Tests

The tests of a call that did nothing in `test_pydantic_ai.py` and `test_agent_endings.py`, that of a handoff in the latter, and that of a refusal's words in `ai.test.ts`.

## Cost

A hook that rewrites a refusal must now keep its words, or since [untold-model-aborts](untold-model-aborts.md) its last sentence. An agent that makes a change in the same turn as a handoff with `remove_all_tools` now aborts.

## The attempt to break it

The finder's scripts (refusal-never-shown-commits and graph-commits-without-a-malformed-call) pass. About 50 programs in the three Python adapters were tried, with refusals that have quotes and non-ASCII text, nested handoff histories, nested agents, approvals, malformed calls, and LangChain's retry, summary and limit middleware. Two reasonable ones abort: PIIMiddleware on tool results when a refusal has an email address in it, and create_agent with a malformed call that has no id. A model that reuses call ids from turn to turn still gets half of a turn committed, which is reported as reused-id-hides-an-unrun-call.
