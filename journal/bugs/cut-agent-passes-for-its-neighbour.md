# cut-agent-passes-for-its-neighbour: a second agent stood in for one that was cut off

## How it showed

A tester found it while attacking the fix of [graph-cut-at-its-limit-commits](graph-cut-at-its-limit-commits.md). A `create_react_agent` reached its `recursion_limit` after a debit, and its call of the credit was dropped. The same node then ran another agent, which had no tool for the credit and answered. The debit committed alone.
It also committed when a loop stopped after a debit that returned "ok", and a later prompt had only the word "booking".

## Cause

A loop was known by the names of its nodes, and each prebuilt agent's node is called "agent". So the second agent's request counted as the first being asked again. And any occurrence of a result's letters counted as a quotation.

## Fix

A later request goes on from an earlier one only if it comes from the same run of the innermost graph, or offers all of the earlier request's tools. A result of one word is quoted only by that whole word. Both changes can only turn a commit into an abort.
What still cannot be told from whole work is in [own-limit-then-a-writer](own-limit-then-a-writer.md).

## Tests

`test_only_an_agent_with_its_tools_goes_on_for_one_at_its_limit` and `test_a_part_of_a_word_quotes_no_result` in `test_agent_limits.py`.

## How it was attacked

A tester ran the first cases again, plain and streamed, and none commits half of its work now. Submitted agents with approvals showed one regression, [denial-with-fewer-tools-aborts](denial-with-fewer-tools-aborts.md), which is a visible abort. The fix is still better than its bug.

## Cost

If an agent stops without an answer, and the same node runs it again with fewer tools, the graph must call `finish`.
