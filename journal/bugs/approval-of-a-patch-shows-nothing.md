# approval-of-a-patch-shows-nothing: a yes to one command was reused for another

## How it showed

A tester found it, with the OpenAI Agents SDK. The question for a shell or a patch was `{"approve": "shell", "arguments": {}}`. A record changed during the wait, the model asked for another command, and that ran on the first yes.
The approval of a custom tool failed its workflow, since its input is not JSON.

## Cause

An answer is reused for the same question. The question had only a call's name and its member `arguments`, which these calls lack. Nor did it tell apart tools of one name on two MCP servers, in two namespaces or in two agents.

## Fix

A call that is not a function's shows all its members, except its ids and status. Arguments that are not JSON are shown as text. The question has the tool's namespace, its MCP server, and its agent if that is not the first.
In the other frameworks an agent's tools have distinct names, and each call's arguments were shown already.

## Tests

The tests of approvals in `test_agent_native_tools.py`.

## The attempt to break it

A tester reran the first case, and approved and denied functions, shells, patches and custom tools: mixed in one turn, in a nested agent and after a handoff. Each was asked about once and ran only after a yes, and nothing that had worked before the fix failed.

## Cost

A workflow that is paused at such a question during the upgrade asks again.
