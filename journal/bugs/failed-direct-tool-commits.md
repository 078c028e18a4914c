# failed-direct-tool-commits: a failed call of a direct tool counted as an agent's answer

## How it showed

A tester found it while attacking the partial fix of [finished-graphs-now-abort](finished-graphs-now-abort.md). A `create_react_agent` made a debit, and called a `return_direct` tool for the credit. That call had a wrong argument, or raised a handled `ToolException`, and LangGraph ended the agent all the same. A later node asked a model for a note, and the debit committed alone.
The bug was older than that fix, which let more such graphs through. It also let through a hand-made loop that stopped at its limit after a turn with a debit and a harmless direct tool.

## Cause

The adapter looked for failed calls only in the last response of the whole graph. In any other loop, a direct tool excused its whole turn, whatever its result.

## Fix

A graph aborts if a call in the last turn of any loop has failed, and either that turn had a direct tool or no model was shown the failure. In an agent that the adapter cannot find in the graph, a direct tool now excuses only its own unread result. Both changes can only turn a commit into an abort.

## Tests

`test_a_failed_call_of_a_direct_tool_is_no_answer` and `test_a_direct_tool_of_an_unseen_loop_excuses_no_other_change` in `test_agent_limits.py`.

## Cost

A graph must call `finish` if it makes up for such a failure elsewhere, or if an agent that it reaches through a dict ends with another change beside its direct tool.

## The attempt to break it

A tester reran the finder's graphs, plain and streamed, and each failed direct call now aborts. Of 28 graphs with errors, retries, reused ids and trimmed prompts, four whole ones that committed at ac2fae30 now abort, because a harmless read failed in a loop's last turn (failed-read-aborts-a-whole-graph). Three of them have no direct tool, and in one a model had read the error as escaped JSON. The abort names its way round, which worked in the two cases that were tried, so the fix is still better than its bug.
