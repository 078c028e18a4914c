# own-limit-then-a-writer: a loop that your code stops commits on another model's answer

## How it showed

**Open.** A developer found it while fixing [graph-cut-at-its-limit-commits](graph-cut-at-its-limit-commits.md). A graph's own edge leaves its loop after a number of turns, just after a debit has run. A later node shows the messages to a model, which writes a letter. The debit commits without its credit.
With the Vercel AI SDK the same happens if `stopWhen` ends an agent, and your code gives its messages to another.

## Cause

Every call has run, a model has read every result, and its answer is whole. Nothing tells the adapter that the edge was a limit.

## Why it is not fixed

The adapter sees the same requests, responses and calls in these two programs:

1. A loop with a limit of one turn, whose model would have gone on to the credit, and then a writer.
2. A pipeline in which one model chooses its calls, and another reports their results. That work is whole.

To refuse the first is to refuse the second, and also each handoff in which one agent makes a change and the next one answers. The cases that can be told apart do abort: a call that was dropped, a result that no model has read, and the framework's own limits.
Raise an error at a limit of your own, and the workflow aborts.

## Tests

`TestOwnLimitThenAWriter` in internal/lab/repro, which is expected to fail.
