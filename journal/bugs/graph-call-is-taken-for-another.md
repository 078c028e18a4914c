# graph-call-is-taken-for-another: a LangGraph node's fee was left out, and a retried deposit doubled

**Fixed.** Found by a model that tried to break [the fix for added arguments](graph-node-adds-an-argument.md), with 25 graphs on a real cluster, beside 0.5.0's SDK. The first two were new in that fix.

| the node, which passes no id | what committed | cause | now |
| --- | --- | --- | --- |
| takes a fee after each of a response's two calls, with the same tool | one fee of two | The first fee was taken for the model's second call, and the second fee for its retry | aborts |
| stamps its arguments, fails after the call, and is retried | 100 for 50 | The first try was the model's call, and the second was code's | aborts |
| is in one subgraph, and its model in another | a repeat twice, or half of a cut-off loop | A call was never taken for that of a model in a subgraph beside its own | counts as the model's |

**Fix.** `id_of` in `sluice/_agents/langchain/run.py` remembers which calls it has guessed, and in which try of a node. If a second call fits a guess that has changed something, and is not plainly its retry, the workflow aborts. A new try's call is taken for the last try's. A subgraph that has ended no longer keeps its model's calls to itself.

**Tests.** `test_a_fee_between_a_models_calls_is_never_left_out`, `test_a_retried_node_that_stamps_its_arguments_changes_nothing_twice`, `test_a_loop_is_known_though_its_model_and_its_calls_are_in_two_subgraphs`.

**Cost.** A node that changes its model's values, passes no id, and makes several calls again in a loop of its own now aborts. That looks just like the fees.
