# A stream that gave its reason twice aborted a LangChain agent

## How it showed

A tester of the adapters found it. Some relays send the reason for a response's end in two chunks. Each streamed run against such a server aborted with "cut short", although the response was whole.
The fix of [streamed-call-cut-short-runs](streamed-call-cut-short-runs.md) had extended this from the last response to each one with calls.

## Cause

LangChain joins the strings of the chunks that it merges, so the adapter saw `tool_callsstop`, which is no reason that it knows.

## Fix

A reason fits a whole response if it consists only of reasons that do. So `stoplength` and `lengthstop` still abort, as does `tool_callsstop` in a response without calls.

## Tests

`test_a_reason_may_come_twice` and `test_each_of_two_reasons_must_fit`, in `test_agent_cut_short.py`.

## Cost

None.

## The attempt to break it

Only read the new pattern, and found no pair of reasons that it wrongly accepts. Nothing was run for it.
