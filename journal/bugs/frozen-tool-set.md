# An agent without the adapter was not seen if its set of tools was frozen

## How it showed

It is what remained of [unfinished-agent](unfinished-agent.md). An agent of the Vercel AI SDK did not use `recorded`. Its own tool called an app's function, and `Object.freeze` had been applied to both the tool and the set of tools. The agent stopped at its limit of turns, and its debit committed.

## Cause

The SDK found such a call by wrapping the tool's `execute`, which it cannot replace here, nor in a frozen instance of a class, nor behind a getter.

## Fix

The SDK now checks that the wrapper is in place. If it is not, it follows the AI SDK's events for the start and the end of that tool's calls, and any call of Sluice that the run makes in between aborts it. An agent whose tools never use Sluice commits as before.

A call that such a tool leaves behind, and that begins after the tool has returned, is taken for the workflow's own.

## Tests

`repro.TestFrozenToolSet`, and in `ai.test.ts` the three kinds of tool with each of `generateText`, `streamText` and `ToolLoopAgent`.

## Cost

A workflow that calls Sluice from another branch while such a tool runs is aborted too. The error names `recorded`, with which it commits.

## The attempt to break it

An agent without the adapter ran through generateText with six kinds of tools: frozen, sealed, behind a proxy that ignores writes, behind a getter, an async generator, and one that waits before it calls Sluice. Each workflow aborted with the error that names the adapter, and wrote nothing. The fix held.

## Who found it

A developer found it, while fixing or attacking related code.
