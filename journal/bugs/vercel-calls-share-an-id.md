# With two calls of one id, a person was asked about the wrong arguments

## How it showed

A tester of the clients suspected it from the code of the adapter for the Vercel AI SDK. If one response had two calls with the same id, the question for each had the second call's arguments.
A tool that is not Sluice's would then run with arguments that nobody had seen. The workflow could not commit, since the first call never counted as answered.

## Cause

The SDK tells a tool only the id of its call, and the adapter keeps the latest call for each id.

## Fix

Such a response aborts the workflow before any of its calls is made. The error says to turn parallel tool calls off. A model may still use an id again in a later turn. Pydantic AI and the OpenAI Agents SDK refuse such a response themselves.

## Tests

The ending "two calls with one id", in `ai.test.ts`.

## Cost

None, since such an agent could not commit before.

## The attempt to break it

Read the fix, and ran turns of two calls with distinct ids through the OpenAI, Anthropic and Google providers, which all committed. Two calls with one id were not run.
