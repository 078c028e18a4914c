# own-limit-then-a-writer: a loop that your code stops commits on another model's answer

**Closed** by [rule 6 of the contract](../agents-contract.md): a graph of your own has finished only where it calls `finish`, so a writer's answer is no evidence.

## How it showed

A developer found it while fixing [graph-cut-at-its-limit-commits](graph-cut-at-its-limit-commits.md). A graph's own edge leaves its loop after a number of turns, just after a debit has run. A later node shows the messages to a model, which writes a letter. The debit commits without its credit.
With the Vercel AI SDK the same happens if `stopWhen` ends an agent, and your code gives its messages to another.

## Cause

Every call has run, a model has read every result, and its answer is whole. Nothing tells the adapter that the edge was a limit.

## Why it is not fixed

The adapter sees the same requests, responses and calls in these two programs:

1. A loop with a limit of one turn, whose model would have gone on to the credit, and then a writer.
2. A pipeline in which one model chooses its calls, and another reports their results. That work is whole.

To refuse the first is to refuse the second, and also each handoff in which one agent makes a change and the next one answers. Four rarer cases look like whole work for the same reason:

- Your own node drops a call, and then asks another model with tools in the same conversation. A hook that discards a response and asks again does the same.
- One node runs a second agent after the first was cut off, and the second has all of the first's tools, or their model's class does not report its tools. A retry of the first agent does the same.
- Your own node answers a pending call at the limit as if it had succeeded. Then another model answers, or the node stores a `structured_response` with only that call's fields, and no `ToolNode` that the adapter can find has that tool. A node that runs calls by hand, or takes a structured answer, does the same.
- No model is shown a change's result, but a later prompt happens to have its words, such as "ok", or the result is empty.

The way round is to raise an error at the limit, which aborts the workflow.

## Tests

The case named for this bug in `test_agent_graphs.py`.
