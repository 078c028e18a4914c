# providers-pause-counts-as-final: the words before a provider's pause passed for a final answer

## How it showed

A tester found it, with LangChain and the Vercel AI SDK. After a debit the model said "Let me look up the exchange rate", and the response ended with a request to approve an MCP call, with a patch, or with Anthropic's `pause_turn`. The debit committed alone.
A developer found the same in Pydantic AI, and behind LiteLLM's proxy in each framework.

## Cause

The adapters knew only of the framework's own tool calls. The AI SDK also says `stop` of a pause, and its adapter read only that word.

## Fix

A request that waits for the client stays open until a model's prompt has its answer. Where the framework drops the request, as LangChain does with a shell's call and Pydantic AI with every such item, the workflow aborts at once.
The Vercel adapter accepts only the raw finish reasons that are known to mean a model's own ending, as the Python adapters do, and a paused turn counts if the next request goes on from it. A native reason of `pause_turn` from LiteLLM or OpenRouter aborts.

## Tests

`test_agent_pauses.py`, and the tests of a provider's pause and request in `ai.test.ts`, streamed and not.

## The attempt to break it

A tester found that the first cases abort, and that an answered request for approval commits in LangChain and the AI SDK. Of 12 setups of providers, none streamed, only Gemini's Interactions API had regressed, at a final tool. A second pause without a call could not be continued, and in LangChain a hosted shell without an `environment` aborted.
All three are fixed: see [gemini-final-tool-now-aborts](gemini-final-tool-now-aborts.md). The tester did not try Pydantic AI.

## Cost

With the AI SDK, a provider that has an unusual raw word for an ordinary ending now aborts, and the error quotes the word. The adapters wrap three more of the frameworks' internal functions.
