# A repair skipped a tool or a step that wrote a variable

## How it showed

An agent's tool put an item in a cart. The repair skipped the tool, and committed with an empty cart. A step that appended to its `messages` was skipped too.

## Cause

The adapters recorded every tool that did not seem to write anything. Python guessed that from bytecode, and TypeScript did not look. No SDK checked a step's input afterwards.

## Fix

An agent's own tool is skipped only if its author has marked it, with `@sluice.recorded` or `recordedTool`. A step that changes its input is not recorded. `unrecorded` and the guessing are gone.

## Tests

`repro.TestSkippedWrite`, and the scenario `a-step-that-changes-its-input`. The tests that expected an unmarked tool to be skipped now mark it: the agent workers' `note`, `test_a_graph_of_ones_own_records_its_tools`, and one in `ai.test.ts`.

## Cost

A repair repeats an unmarked tool, and pays for the turns after it if its result differs.

## The attempt to break it

A TypeScript step that changes a nested member of its input was run through a repair, and so was one that calls `afterCommit` through an approval. Neither lost its write. The checks in Go and Python were only read, and nothing was found.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
