# What an adapter costs a worker

A trial measured 74 ms of a worker's CPU for a Pydantic AI run of seven turns, against 28 without Sluice. The aim was 1.5 times, for every adapter, on short and long runs. **It is not met.** The changes below save up to 7% of a short Python run, and up to 16% of a long one.

## How it was measured

`sdk/python/bench/adapters.py` and `sdk/typescript/bench/adapters.ts` run a scripted model, which costs next to nothing, with ten runs at once. The same process also submits the workflow, and runs the three functions that the model calls.

On a crowded machine one version's CPU time varied twofold, which hid every change. So each change is given in function calls, which repeat within 1%.
For time, three processes shared one core at once: without Sluice, before and after. That makes all three slower, and by the same neighbours. Each cell has three such runs.

| times the CPU without Sluice | 2 turns | 7 turns | 35 turns |
| --- | --- | --- | --- |
| Pydantic AI, before | 1.78, 1.72, 1.89 | 1.83, 1.82, 1.57 | 2.20, 1.92, 2.33 |
| after | 1.72, 1.68, 1.79 | 1.79, 1.81, 1.48 | 2.82, 1.75, 2.04 |
| LangChain, before | 2.81, 2.96, 2.80 | 2.86, 2.82, 3.42 | 4.13, 3.42, 4.37 |
| after | 2.76, 2.99, 2.84 | 2.67, 2.80, 3.39 | 3.65, 2.86, 3.88 |
| the OpenAI Agents SDK, before | 1.87, 2.26, 2.86 | 1.71, 1.96, 1.92 | 1.79, 2.21, 1.87 |
| after | 1.74, 2.10, 2.93 | 1.62, 1.89, 1.81 | 1.70, 1.95, 1.85 |
| the Vercel AI SDK, before, in turn with its plain run | 3.72, 2.92, 4.00 | 3.61, 3.40, 3.78 | 3.12, 3.54, 3.38 |

The Vercel AI SDK's change is smaller than its noise: shorter runs of both versions gave 2.4 to 6.6.

With `--client` the script answers beneath OpenAI's own client, as a provider would, though with no socket. That is an easier test, and the aim was not set for it. Seven turns, after the changes, in three noisy pairs:

| Pydantic AI | LangChain | the OpenAI Agents SDK | the Vercel AI SDK |
| --- | --- | --- | --- |
| 1.11, 1.48, 1.48 | 1.71, 2.21, 1.82 | 1.08, 2.14, 1.45 | 2.54, 2.31, 2.15 |

## The roofline

`no_agent` makes the same calls and steps with no framework and no adapter. It takes 2.1 to 2.3 ms for 2 turns, 6.2 to 8.6 for 7, and 30 to 33 for 35.
Plain LangChain takes about 4, 15 and 100 ms, and the Agents SDK about 4.5, 19 and 140. So on their short runs the workflow itself uses nearly all of the half that the aim allows, before an adapter does anything.
Its profile is [as flat as any worker's](python-cpu.md). The largest part is writing to the socket, at a seventh. The plain Vercel AI SDK takes only 2 ms for seven turns, and its floor was not measured.

The frameworks also charge for being hooked. LangChain traces each `wrap` hook of any middleware, and goes to a thread and back to do so, even with tracing off. Pydantic AI opens task groups in each turn once it has a second toolset.

## Each change by itself

Thousands of function calls in one run, on the event loop's thread, by `cProfile`. Each row includes those above it.

| | Pydantic AI, 7 turns | 35 | LangChain, 7 | 35 | Agents SDK, 7 | 35 |
| --- | --- | --- | --- | --- | --- | --- |
| without Sluice | 75.6 | 805 | 27.4 | 149 | 48.6 | 454 |
| before | 127.2 | 1,263 | 75.7 | 668 | 67.9 | 608 |
| a message is spelled once for the steps' keys, and not in every turn | 121.9 | 1,088 | 70.0 | 432 | 68.2 | 606 |
| a prompt's calls are identified once in a turn, and a text needs no JSON for that | 121.2 | 1,077 | 69.0 | 419 | 67.5 | 590 |
| the search for a repeat parses a call's arguments once, and asks last whether it stands | 121.3 | 1,059 | 69.2 | 404 | 67.3 | 572 |
| `plain` and `parts` test for a `dict` and a `list` first | 117.3 | 1,040 | 67.9 | 396 | 65.9 | 566 |
| arguments with no fraction are not parsed again for their digits | 117.0 | 1,039 | 67.5 | 393 | 65.2 | 563 |
| an async function starts without a `concurrent.futures.Future` | 117.0 | 1,036 | 66.9 | 393 | 64.7 | 562 |
| a graph's scratch checkpoints serialize only new messages | 116.7 | 1,036 | 67.3 | 385 | 65.2 | 560 |
| the Agents SDK's prompt is read once for a request and its response | 117.1 | 1,034 | 67.8 | 386 | 64.7 | 551 |

Calls overstate the gain: LangChain's long run has 42% fewer, and takes 11 to 16% less time. What went was a warm loop, and what stays is woken cold.

In TypeScript, by shares of a profile of 35 turns: the guard against unadapted tools learns its own frame once and spells only the frames that it looks at, from 9.8% to 7.9%. A turn takes over its predecessor's set of earlier turns, from 6.1% to 4.6%.

## The keys are those of 0.4.0

A step is known by the text of its request, so that text has not changed by a byte. The Python suite was run with both formulas side by side, and they agreed on all 3,804 requests to Pydantic AI's and LangChain's models. The other two adapters' keys were not touched.
A spelling is kept under a message's exact contents. Its identity would not do, since a hook may change an old message in place. Nor would `==`, for which 1 is True. `test_spellings.py` has those cases.

**The attempt to break it** found no stale spelling, so the caches stay. Random fields of LangChain's and Pydantic AI's messages were changed in place, to values that look alike. In 11,600 comparisons the keys, and LangChain's checkpoints, were those of the old formulas. A cache by identity failed most of a smaller sample.
In a real repair, a hook that rewrote the first message in place had the model asked anew. The cached parses are of texts that never change. The changes to the Agents SDK's adapter and to TypeScript were only read.

## What was left out

| option | gain | why not |
| --- | --- | --- |
| LangGraph's `durability="exit"` for the scratch checkpoints | 8 to 9% of the calls | By its source, a subgraph that has finished then stores nothing. A node that is interrupted in its second subgraph would run the first again |
| no toolset for `abort_workflow` in Pydantic AI | at most 10% of the calls at 7 turns, and 5% at 35, measured with no such tool at all | Added by the wrapper, the tool would pass by the user's `prepare_tools`, which changes recorded keys |
| a key that chains the previous turn's digest | not measured | Steps of 0.4.0 would be asked again |
| reading Pydantic AI's prompt once | none | |
| `JSON.stringify` without its replacer, after a walk for bytes | 0.9% of the profile | Too little for a second path |

A wrong guess: Pydantic AI's wrapped model seemed to prepare the messages twice. It does so once, and the profile had only put that under the wrapper's name.
