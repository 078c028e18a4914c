# gemini-final-tool-now-aborts: three ordinary endings were taken for a provider's pause

## How it showed

A tester found it while attacking the fix of [providers-pause-counts-as-final](providers-pause-counts-as-final.md). Each of these had committed before that fix, and aborted after it:

1. An agent of the AI SDK on `google.interactions(...)` ended at one of its `finalTools`.
2. Anthropic paused with a search pending, and again with only its result and some text. The app went on from there, and the model finished.
3. In LangChain, a response had a shell's call together with its output, and no `environment`.

The last two were scripted, and have not been seen from a real provider.

## Cause

Gemini's Interactions API says `requires_action` of each turn with calls, and the adapter did not know that word. A paused turn was known again only by a call in it. And a shell counted as hosted only by its `environment`.

## Fix

`requires_action` is a model's own ending if the turn has calls. A paused turn is known again by a result too. In LangChain, a shell's call whose output is in the same response waits for nobody.

## Tests

The tests of a second pause and of `requires_action` in `ai.test.ts`, and `test_a_shell_that_its_provider_has_run_waits_for_nobody` in `test_agent_pauses.py`.

## How it was attacked

A tester ran the first cases again, 9 streamed endings of Gemini's Interactions API, 14 streamed sequences of Anthropic's pauses, and hosted shells in LangChain, plain and streamed. Nothing had regressed. A scripted stream that says `requires_action` early, and is then cut in a second call, commits at a final tool, as it did at ac2fae30. No real provider is known to send that.

## Cost

None. With the AI SDK, a pause that has nothing but text still aborts, even if the app goes on from it, and so does such a shell in Pydantic AI, which sees a stream's items one at a time. Neither is known to occur.
