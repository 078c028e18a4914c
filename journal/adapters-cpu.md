# What an adapter costs a worker

A trial measured 74 ms of a worker's CPU for a Pydantic AI run of seven turns, against 28 without Sluice. The aim is 1.5 times, for every adapter. **It is not met, and nothing has been changed yet.**

`sdk/python/bench/adapters.py` runs a scripted model, which costs next to nothing, with ten runs at once. The same process also runs the three functions that the model calls. These are ms for a run, in four rounds on a crowded machine.

| seven turns | with Sluice | without | ratio |
| --- | --- | --- | --- |
| Pydantic AI | 44 to 53 | 20 to 25 | 2.3 |
| LangChain | 37 to 49 | 12 to 14 | 3.4 |
| the OpenAI Agents SDK | 22 to 30 | 11 to 13 | 2.2 |

At 40 turns the first was 2.4 times and the second 4.3 to 6.0, so LangChain's adapter grows faster than its framework. The Vercel AI SDK has not been timed.

The profiles are flat, and 90 to 98% of the time is on the event loop's thread. The largest parts that are Sluice's own:

- Each adapter describes the whole conversation again in every turn, to key its step: `describe` in `_agents/run.py`, `_as_shown` and `_describe_request` for LangChain, and `_key` for the Agents SDK.
- LangChain's adapter gives the graph a checkpointer and callbacks, which serialize the state in every step.
- Pydantic AI's wrapped model prepares the messages a second time, and `dataclasses.replace` is a tenth of all samples.
