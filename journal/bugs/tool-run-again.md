# One call of a model committed several times

## How it showed

A tester of the clients found it, with Pydantic AI. An agent had an app's function as its output tool, and its answer was read with `stream_output`. One order of 3 from 100 left 88.
With a hook that disliked a tool's result and called its handler again, it left 94.

## Cause

Pydantic AI runs an output function for each part of a streamed answer, and the adapter noted only its failures. A second run of a tool belonged to the same turn as the first, so the check for an agent
that is run again let it pass. The Vercel adapter had no check either. Nor did a retry of a configured tool with other arguments, or an output function whose answer was then rejected.

## Fix

One call of a model may change something once. A second run of its tool aborts the workflow, unless it is a configured tool with the same arguments, which gets its first answer.
An output function or validator aborts the workflow if it changes something for a part of an answer, or if the model is asked again afterwards. An output tool also counts when an agent is run again.

## Tests

In `test_pydantic_ai.py`, the tests of a hook that runs a tool again, of a streamed answer, and of a retried output function. In `ai.test.ts`, that of a wrapper.

## Cost

These programs abort, with an error that says what to write. `stream_text` runs validators outside every hook, so the adapter asks a private function of Pydantic AI whether a call comes from one.

## The attempt to break it

The finder's script (pydantic-ai-runs-a-change-again) passes. Eight ways of reading a streamed answer whose output function or validator tests ctx.partial_output each committed the order once, an unguarded validator aborted, and a hook that retries a refusal committed. An agent that is run twice with NativeOutput, PromptedOutput or TextOutput still makes its change twice, which is reported as rerun-with-a-text-output.
