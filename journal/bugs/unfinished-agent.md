# An agent that did not finish committed its debit

## How it showed

With the Vercel AI SDK: an agent whose answer did not fit its `output`, one whose stream was never read, and one with no adapter whose own tool called an app's function. In Python: an agent with no adapter inside an adapted agent's tool.

## Cause

The TypeScript adapter saw only a model's responses, and no agent that lacked it. Python asked only whether some adapter was running, and not whether it was the calling agent's.

## Fix

`recorded` now sees each turn begin, and the failure to parse an output. Either keeps the run from committing. The TypeScript SDK also registers a global integration with the AI SDK, which tells it of each agent
that starts in a workflow. It wraps the tools that have no adapter, so that a call of Sluice from one aborts. In Python each adapter says whether a framework's call is its own agent's.
So the documented way is safe as it is written, and the API is unchanged.

A loop that a program writes around a model's client is still not seen. One that stops early and returns makes the same calls as one that has finished, so such code must raise, as guarantee 9 says.

## Tests

`repro.TestUnfinishedAgent`, and the tests of agents without an adapter in `ai.test.ts` and `test_app_mistakes.py`.

## Cost

Inside a workflow, the `execute` of an unadapted agent's tool is replaced by a wrapper, which changes nothing outside one.

## The attempt to break it

These were run in TypeScript, and abort: a stream that is never read, an agent that is not awaited, a `prepareStep` or a `stopWhen` that throws, and an unadapted tool that writes a record. A frozen tool escaped the wrapper and committed. That is fixed for a plain tool, with a case in `TestUnfinishedAgent`, and the rest in [frozen-tool-set](frozen-tool-set.md). If the AI SDK rejected a prompt or a setting before the first turn, and the workflow caught that error, it committed with nothing done by the agent. The adapter now notes that an agent has started when the AI SDK checks its model's version, which comes first. The run then commits only if those settings come to a turn, as in a retry. `ai.test.ts` shows it. In Python, six such failures were run with two frameworks. There an agent that fails before it has changed anything raises an ordinary error, and a workflow that catches it commits its own work. That is the rule of those adapters, and is unchanged.

## Who found it

A reviewer of the SDKs found it at 1ecd375.
