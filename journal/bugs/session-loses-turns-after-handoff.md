# A committed turn was missing from its session after a handoff

## How it showed

A tester of the clients found it, with the OpenAI Agents SDK. An agent handed off with `remove_all_tools`, and the next made a refund. The workflow committed with no error, and the session had neither the request nor the refund.

## Cause

The adapter stored the run's whole conversation, less as many items as the session had held. A handoff's filter, or `nest_handoff_history`, shortens that conversation, so the new items were cut off.

## Fix

The adapter stores the input and the run's new items, as the SDK does.

## Tests

`test_a_session_gets_what_the_sdk_would_store_after_a_handoff` in `test_agent_endings.py` compares the session with the one that `Runner.run` leaves.

## Cost

None.

## The attempt to break it

The finder's script passes. Seventeen committing conversations with handoff filters, nested histories, nested agents, approvals and denials were each run plain and streamed in a submitted workflow. In all 34 runs the session had the same items as the one that Runner.run leaves, compared by type, call id and message text.
