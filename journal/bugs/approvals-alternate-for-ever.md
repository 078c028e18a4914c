# approvals-alternate-for-ever: a submitted workflow asks for two sets of effects in turn

**Open.** Found by the simulator, as the one failure in 8,000 fresh seeds at 82cef556.

**How it showed.** `sluice sim --seed 28341633534729` does not settle. A submitted workflow with a hold is repaired after each approval. It gives up after four, and is tried again, 117 times. No rule of safety is broken.

**Cause.** By the trace, the workflow puts 3 in a record of a store that decides, and reads it back. Its first run reads 3, and asks for a charter of 5. After the yes it is repaired, reads 2, and asks for a charter of 7.
It leaves its worker to wait. When it is resumed it starts with a first run, reads 3 again, and asks for 5 again. So what the repair has learnt does not outlive the wait. Why the repair reads 2 was not traced.

**A fix to try.** Keep a decider's corrections with the attempt while it waits for approval.

**Test.** `TestAnApprovedWorkflowSettlesThoughItsStoreCorrectsItsRead`, which is expected to fail until some change sends its seed another way.
