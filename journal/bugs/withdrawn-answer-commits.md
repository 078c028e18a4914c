# withdrawn-answer-commits: a withdrawn answer, or a dropped call, passed for a structured answer

## How it showed

A tester found it while attacking the partial fix of [finished-graphs-now-abort](finished-graphs-now-abort.md), which had caused most of it. A debit committed without its credit in these graphs:

1. A guard or a later node rejected the model's structured answer, and set `structured_response` to `None`.
2. At its limit a loop answered the pending credit with "Not run", and stored that call's arguments and a status as its `structured_response`.

## Cause

A call stayed the structured answer for good, once a node had stored a response that resembled it. Any response with all of a call's fields resembled it, and a Pydantic class in a `ToolNode` was matched by its fields too.

## Fix

That part of the earlier fix is undone, so only the final state's response counts. A response with fields that the call lacks stands for it only if its class has the call's name. The same holds for any response, if the call is of a class in a `ToolNode`. These changes can only turn a commit into an abort.
What still cannot be told from whole work is in [own-limit-then-a-writer](own-limit-then-a-writer.md).

## Tests

`test_a_withdrawn_structured_answer_does_not_commit` and `test_a_call_that_a_limit_has_dropped_is_no_structured_answer` in `test_agent_limits.py`. The first replaces a test of the behaviour that was undone.

## Cost

A graph that replaces its structured answer, or adds members to one that is a dict, must call `finish` in the node that does so, or leave the answer as it is and put its own value under another key.

## The attempt to break it

A tester reran the finder's 37 graphs, plain and streamed, and none commits half of its work. Of 15 whole graphs with a structured answer, four that committed at ac2fae30 now abort: two replace the answer, one adds a member to a dict, and one stores a dict for a class that is in its ToolNode. Those are the entry's stated costs, though the known issue does not list the last. The fix is better than its bug.
