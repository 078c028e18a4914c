# graph-node-adds-an-argument: a LangGraph deposit is doubled

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A LangGraph node adds the customer to its model's arguments, and invokes the tool without the call's id. A repeated deposit of 50 commits 100. At a limit of turns, a bare `finish()` commits a debit without its credit.

**Cause.** `id_of` in `sluice/_agents/langchain/run.py` needs equal arguments, or the call counts as code's.

**Fix.** A call is code's only if no model in its graph, or in one around or within that, waits for its tool. Among several that wait, equal arguments come first, then arguments that it includes, then a retry of the same call, and then the model's order.

**Cost.** Code that makes a call of its own just while a model waits for the same tool now aborts when the model's call is made too.

**Tests.** `test_a_node_that_runs_calls_by_their_arguments_makes_each_once`, `test_a_bare_finish_does_not_commit_a_loop_whose_node_runs_its_calls`, and the slow story `slow/clients/graph_node_adds_an_argument.py`.

**The attempt to break it.** It found [three wrong commits](graph-call-is-taken-for-another.md). A node that stamps each call makes a model's repeat a new call, with or without an id, as the contract says of any argument that differs.
