# writer-answers-for-a-cut-loop: half of a cut-off loop commits

**Fixed.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A loop is cut off after a debit, a writer from `create_agent` sums up, and a bare `finish()` commits half. The loop's node must be named `model`, as in the guide.

**Cause.** `require_evidence` in `sluice/_agents/langchain/run.py` compares only the nodes' names.

**Fix.** It compares the names of all the nodes that a model ran within. Their ids would not do, since a node that runs one turn as a subgraph has another id in each turn.

**Cost.** A node that invokes a subgraph once for each turn, in a loop of its own, must pass the answer to `finish`.

**Tests.** `test_another_graphs_node_of_the_same_name_does_not_answer_for_a_loop`, and the slow story `slow/clients/writer_answers_for_a_cut_loop.py`.

**The attempt to break it.** A tester cut loops off whose model, tools or both were subgraphs. With both, [half committed](graph-call-is-taken-for-another.md), for another cause.
