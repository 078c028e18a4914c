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
- A LangChain fallback model is asked only after the first has failed for a minute. The wrapped method cannot see that a fallback exists.
- After a read with resources has raised, the model is still asked until it ends, although the run cannot commit.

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

[repeated-calls](repeated-calls.md) lists the rest.
