# An agent is a function, and must show that it finished

## The problem

The Python adapters inferred three things: which workflow a tool belonged to, what a tool's code had changed, and whether an agent had finished.
The last was the worst. To judge a LangGraph graph, the adapter sorted its model requests into loops by their nodes' names and their tools, and searched later prompts for quotations of each result.
Each fix moved the error from a wrong commit to a wrong abort, or back. Four bugs were open, and each file showed two programs that looked the same:
[own-limit-then-a-writer](bugs/own-limit-then-a-writer.md), [unreported-stream-is-cut](bugs/unreported-stream-is-cut.md), [finished-graphs-now-abort](bugs/finished-graphs-now-abort.md) and [denial-with-fewer-tools-aborts](bugs/denial-with-fewer-tools-aborts.md).

Two more faults were found by use. SmolLM2-135M-Instruct answered five of six orders with no call at all, and they committed. And a provider's passing 429 or 503 failed a submitted agent for good, in all three frameworks.

## The rules

- **An agent is a function that is lent a `tx`,** and each of its tool calls is a function within it. So a tool that raises keeps no write, and neither does an agent. The adapters no longer follow calls through threads and tasks.
- **An agent that has not shown that it finished has raised.** In a framework's own loop, the evidence is its model's answer with a stated reason for stopping, or a final tool. In any other graph it is `finish`.
- **`require`** names tools that must have succeeded. A call by a nested agent that has finished counts.
- **A failing provider is asked again for a minute,** inside the step, so charges stand. Then the agent raises an outage.

The design was first tried in a prototype with 50 tests, whose two adapters had no streams, pauses or history.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| How does Pydantic AI get the `tx`? | `run(tx, agent)`, and `async with Recorded(tx)` for `run_stream` and `iter` | A capability `Recorded(tx)` alone. Its hooks run in tasks of their own, so none may take the `tx` |
| What does `finish` mean? | `finish(answer)` checks that message as the framework's own loop would. `finish()` is the author's word | Only the author's word, as designed. Every graph must now call it, so a cut answer, or [a call that `ToolNode` passes over](bugs/graph-passes-over-a-malformed-call.md), would have committed again |
| Must a graph that changed nothing call `finish`? | Yes | Exempting it. The code after it may act on its half-made answer, and the omission would show only once a model chose a changing tool |
| Do output functions and validators get a `tx`? | No. Act on the answer after the run | Giving them one. They run for each piece of a stream and for each rejected answer, which had taken three guards |
| Do the Agents SDK's shells and editors? | If their code has a parameter named `tx` | Giving them none, which would end a documented use. A computer's methods have fixed signatures, and get none |
| Is `as_tool` a function of its own? | No. It shares its caller's, and the caller fails if it changed something and did not finish | A function of its own. The SDK returns from the tool at an approval and enters it again, so its writes would be dropped in between |
| Where is a failure turned into an outage? | Where the agent ends | At the request. Fallbacks and retry middleware match on the provider's own error classes |
| A stream that breaks after its first event | An outage at once | Asking again within the step. The framework has already passed the first words on |

`TestModel`, and a `FunctionModel` that streams, cannot give a reason for stopping. They are taken to have stopped, by their class.

## Wrong guesses

- **That the adapters would shrink.** They grew from 3,606 lines to about 4,100. The judging of graphs went, and its file fell from 693 lines to about 460 in three. But hiding `tx` from three frameworks' schemas, repeats, outages and `require` are new, and the checks of cut streams all stay.
- **That every response should be recorded at once.** An unfinished agent now costs a try, and each later try would have replayed the same empty answer, with a charge and a refund each time. So a response is recorded only when the run goes on from it.
- **That `run` could be an `async def`.** It would take the `tx` only when awaited, so a forgotten `await` would commit the workflow without its agent.
- **That a retraction at the end of a run is enough.** A caller may now catch an agent's error and commit, while "I have charged" is still on the screen. Such an agent's events are withdrawn when it raises.
- **That a busy thread could stay an ordinary error.** Callers now catch `SluiceError`. In the outside check, such a caller took the conflict for an unfinished agent, and committed its apology. A conflict now ends the attempt, which is tried again.
- **That LangChain's `configurable` reaches every tool.** A config given to `invoke` replaces it. The run now travels as one of the config's callbacks.

## What remains

- `finish()` after a limit commits half of the work, and so does `finish(answer)` with a writer's answer. Both are the author's statement.
- By default the Agents SDK tells its model of a tool's exception, even that of a `set` which rule 4 refuses. If the model then says "Done", the rest commits unless that tool is required.
- An `interrupt` in a tool or node that has charged ends the run with LangGraph's bare `GraphInterrupt`, which does not say why.
- After a read with resources has raised, the model is still asked until it ends, although the run cannot commit.

## The attempt to break it

Somebody who had written none of the adapters wrote programs from the guide, on real clusters. These committed wrongly, besides those in [repeated-calls](repeated-calls.md#the-attempt-to-break-it):

| program | what committed | the rule now |
| --- | --- | --- |
| One subgraph gives up at its limit, and another calls `finish(answer)` | half of the first one's work | Only the outermost graph's `finish` counts. To track which subgraphs have finished would miss one that gave up before any call |
| An `as_tool` agent stops at a tool, whose result a guardrail rejects | the rejected change, while the caller's model read "No" | A call whose result is rejected has failed |
| A tool of the Agents SDK raises `Fail` | the charge before it | `Fail` ends the agent |
| It raises anything else, as at a `set` that breaks rule 4. The SDK tells the model only that an error occurred | the charge, without the record | That ends the agent too, as in the other two frameworks. Bad arguments still go to the model |

A LangChain fallback waited a minute in every turn, and Pydantic AI's did not wait. Now the two classes that hold fallbacks are wrapped, and only the outermost wrapper asks again. To ask each model just once would refund a charge whenever all of them failed together.

The real clients of Anthropic, Bedrock, Gemini and Ollama were each given a 429, a 503, a closed connection, a 400 and a 401. Bedrock's three outages were not recognized, nor was Anthropic's `overloaded_error` within a stream. Now they are.

These held:

- `as_tool` with an approval, a denial, a limit, a time-out, a tripwire, a rejected call, and a guardrail that asks a model. A tool's time-out, in 6 cases. `interrupt` in a node or a tool, after a write or a charge.
- `require` with a tool that is denied, raises or is misspelled, in 18 cases.
- The README's example of 0.2.0, its three Python examples for frameworks and its DBOS example fail at their first function, and show the new line. So do the three with only their functions ported.
- Six submitted agents met four 429s or 503s each, and another met 429s for 70 seconds. All committed.

### A real model

SmolLM2-135M-Instruct, at 8 bits on llama.cpp, chose each call of 105 runs, 35 in each framework. A grammar held it to four actions with fixed arguments: take stock, charge, mail, or answer. A shim turned its choice into a chat completion.
All three tools were required, and a run had ten turns. The first 60 runs repeated little, so the other 45 had a vaguer prompt and a temperature of 2. Every second prompt had a worked example.

| ending | first 60 | other 45 | of all these, with a repeated call |
| --- | --- | --- | --- |
| committed | 45 | 17 | 3 |
| a required tool was missing | 12 | 25, of which 9 made no call | 0 |
| the limit of turns | 3 | 3 | 6 |

So 9 runs repeated a call, and 5 of them the charge. By the shop's own record, none charged twice, and none committed without its required tools. Each commit took the stock, charged and mailed once. Every other charge was refunded.

## Tests that were replaced or deleted

`test_agent_contract.py` is new, and runs each case in three frameworks, plain and async. Of twelve mutations of the new rules, eleven failed a test, and one kept its test from ending. All other tests were ported by passing a `tx`, and expect `SluiceError` where an unfinished agent raised `AbortedError`. These changed in meaning:

| test | now |
| --- | --- |
| all of `test_agent_limits.py`, which pinned the judging of loops and quotations | `test_agent_graphs.py`: no graph commits without `finish`, `finish(answer)` refuses each cut loop, and whole graphs commit |
| `test_a_server_that_never_gives_a_reason_works_without_streaming` | such an answer is refused, and that server works with a final tool |
| `test_a_model_may_pass_on_only_the_text_of_another_models_stream`, `test_a_scripted_model_streams_without_a_reason` | the class must pass on the reason |
| `test_a_retry_does_not_run_a_transactional_function_twice`, `test_a_hook_that_runs_a_tool_again_never_doubles_its_change`, `test_a_middleware_that_fails_after_a_charge_never_doubles_it` | a function's retry commits one effect, where it aborted |
| `test_a_tool_that_fails_after_its_change_aborts`, of shells and patches | two tests: a charge ends the workflow, and a write is dropped |
| the three other tests of a tool or a nested agent that fails after its charge | the workflow ends with that tool's own error |
| `test_a_hook_that_hides_a_charge_never_doubles_it`, with a hook that drops the result | the agent fails at its end, so a second charge is made and both are refunded |
| the three tests of changes in output functions and validators, `test_a_computer_is_watched_too`, `test_a_recorded_function_cannot_hide_calls` | the change is refused at its line |
| `anAgentIsCutShort` | the cut answer is refunded and retracted, as before. It may then be tried again, and only that turn is asked for |
| the reproductions `py_agents.py`, `py_limits.py`, `py_proxy.py` and `py_streams.py` | cases in `test_agent_contract.py`, `test_agent_graphs.py`, `test_agent_cut_short.py` and `test_agent_endings.py` |
| the outside check's model that is down | raises `OSError`, since a `ConnectionError` is now waited out. Its careless caller also catches `SluiceError` |

[repeated-calls](repeated-calls.md) lists the rest. A second reader found:

- `test_agent_graphs.py` had lost the cases in which a dropped, failed or real call looks like a structured answer. `test_finish_takes_no_call_for_an_answer` restores them. Its cases without `finish` would fail for any graph, so only those with it test a cut loop.
- The outside check's judge is as strict, and its caller is more careless. It passed with 105 agents and 17 faults. But with `OSError` it no longer has a caller that catches an outage. `test_a_caller_that_catches_an_outage_commits_no_charge` has one, though without faults.

Since then, the outer graph of `test_a_static_interrupt_shows_the_calls_that_will_be_made` calls `finish` too. Its assertions are unchanged.
Another reader agrees: the interrupt is still in the subgraph, and the new node runs only after the charge.
