# graph-node-adds-an-argument: a LangGraph deposit is doubled

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A LangGraph node adds the customer to its model's arguments, and invokes the tool without the call's id. A repeated deposit of 50 commits 100. At a limit of turns, a bare `finish()` commits a debit without its credit.

**Cause.** `id_of` in `sluice/_agents/langchain/run.py` needs equal arguments, or the call counts as code's.

**A fix to try.** While a model's call of that tool waits, take the call for it, or refuse.

**Test.** The slow story `slow/clients/graph_node_adds_an_argument.py`.
