# A person was asked to let a graph continue, and was not shown its calls

## How it showed

A tester of the clients found it, with LangGraph's `interrupt_before=["tools"]`. A second model reviewed the agent's turn, and the question was `{"continue_with": []}`, although a refund of 500 was pending.
The record changed during the pause. The next run asked for 90000 with the same question, so the one yes let that commit.

## Cause

The question had the calls of whichever model had answered last. So it also missed those of a parallel branch, and a node's changes to the calls.

## Fix

The question has every unanswered call in the state of the graph and of its interrupted subgraphs. It also has any call of a model that is in no such state and has not begun, since a graph may keep calls elsewhere.
If there are none, as at `interrupt_after=["tools"]`, it has the calls of the last message of a model. [A later fix](continue-with-shows-only-the-router.md) widened that.

## Tests

`test_a_static_interrupt_shows_the_calls_that_will_be_made`, in `test_agent_functions.py`.

## Cost

The graph's state is read once at each such pause. The question may list a call that will never be made, such as that of a discarded response. A workflow that is paused during the upgrade is asked again if its question has changed.

## The attempt to break it

Tried 13 graphs with static interrupts (before and after the tools, with subgraphs, checkpointers and a router) while a rival write changed the amount. One was wrong, and had been right before the fix: after the tools, a router's structured output hides the calls just made (continue-with-shows-only-the-router).
