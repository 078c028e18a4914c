# unchecked-without-a-worker: a held call is checked only against its JSON Schema while its function has no worker

## How it showed

This is what remains of [bad-argument-after-commit](bad-argument-after-commit.md), whose author found it. **It is open.** A caller that lacks the function, such as an MCP client, calls it while no worker offers it, or before the log has heard of one. A tester of the SDKs' values found that the arguments also go unchecked if the only worker is paused, for as little as 1.6 seconds, or is of the last release, which cannot be asked. If the function's own type refuses the arguments, the workflow commits and the call is parked. If they spell a resource in another way, the call is [not isolated](resource-named-before-parsing.md).

## Cause

A validator is code, and only a worker has it.

## What was tried

Failing the call would close the gap. But a workflow is meant to commit while such a function's workers are away, with its call owed until one returns, and sdk/scenarios/hosted_test.go requires that. Asserting the schema's formats would miss validators, and would refuse spellings that the function accepts. A fix needs each declaration to say whether its schema is complete.

## Tests

`TestAHeldCallIsCheckedWhileItsFunctionHasNoWorker` in internal/node, which is expected to fail.
