# writer-answers-for-a-cut-loop: half of a cut-off loop commits

**Open.** Found at 0693ddee by a model that tested the clients and connectors from outside.

**How it showed.** A loop is cut off after a debit, a writer from `create_agent` sums up, and a bare `finish()` commits half. The loop's node must be named `model`, as in the guide.

**Cause.** `require_evidence` in `sluice/_agents/langchain/run.py` compares only the nodes' names.

**A fix to try.** Compare their graphs too.

**Test.** The slow story `slow/clients/writer_answers_for_a_cut_loop.py`.
