# A router's structured output hid the calls that a person was asked about

## How it showed

A tester of the adapters found it, in the fix of [continue-with-shows-no-calls](continue-with-shows-no-calls.md). A graph had `interrupt_after=["tools"]`, and a router that used `with_structured_output` by function calling.
The question had only the router's `Route`, and not the refund of 500 that had just been made. The record changed during the pause, the question stayed the same, and the one yes let 90000 commit.

## Cause

The calls just made were shown only if no call was waiting. A structured output is a call that is in no state and is never made, so it seemed to wait for the rest of the run.

## Fix

No call displaces another. The question has the calls of the state's last message of a model unless some of them are waiting, whatever else waits.
If none waits in the state, it also has the calls that no state has and that were asked for since the previous such pause, even if they have been made. That covers a graph that keeps its calls outside `messages`.

## Tests

`test_a_static_interrupt_after_the_tools_shows_their_calls_despite_a_router`, in `test_agent_functions.py`.

## Cost

The question still lists the structured output, which looks just like a call that waits elsewhere. It may also list calls that an agent within a tool has made. A workflow that is paused during the upgrade is asked again if its question has changed.

## The attempt to break it

Paused graphs before their tools in a subgraph, in two parallel subgraphs and within a tool, while a rival changed the amount; each question showed the refund, and was asked again. A pause after the tools within a subgraph aborts, as it did before, so the changed case of a flat graph was only read.
