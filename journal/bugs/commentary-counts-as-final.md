# A model's commentary counted as its final answer

## How it showed

A tester of the clients found it, on OpenAI's Responses API. An agent paid, and its last response was only "Paid. Now I will book.", with the phase `commentary`. The payment committed without the booking,
with LangChain, Pydantic AI and the Vercel AI SDK. With the OpenAI Agents SDK it did so if the response also had a web search, even with an empty message.

## Cause

Only the adapter for the OpenAI Agents SDK read the phase. And that took any item other than a message for a call to which the agent would come back, even one that the provider had made itself.

## Fix

Every adapter leaves commentary out when it looks for an answer. With the OpenAI Agents SDK, a call counts only if it awaits a result from the client.

LangChain's old `output_version="v0"` drops the phase from a stream before the adapter sees it, so such a stream is refused.

## Tests

`test_commentary_is_no_final_answer_even_after_a_search` in `test_agent_cut_short.py`, and the ending "commentary" in `ai.test.ts`. Both files also have a final answer that must commit.

## Cost

A LangChain model with `output_version="v0"` cannot stream from the Responses API in a workflow. The error says to choose another format, or to turn streaming off.

## The attempt to break it

Ended agents with commentary on the Responses API in all four adapters, whole and streamed, and in LangChain's v0 and v1 formats; all aborted. Commentary followed by a final answer committed, except in a v0 stream, which is refused as documented.
