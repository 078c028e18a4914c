"""An agent that is another's tool, by the OpenAI Agents SDK's `as_tool`. See test_agents.py for scripts."""

import asyncio

import agents
import pytest
from conftest import MAX_WAIT_SECONDS
from test_agent_functions import add, app, count_of, paused, submit  # noqa: F401
from test_agents import agents_model

import sluice
from sluice.openai_agents import SluiceRunner, tools

# ruff: noqa: F811

ADD, MORE = [("add", {"amount": 1})], [("more", {"amount": 10})]


def managing(clerk, timeout=None, **settings):
    ask = clerk.as_tool("ask", "Asks the clerk.", **settings)
    ask.timeout_seconds = timeout
    boss = agents.Agent(name="boss", model=agents_model([[("ask", {"input": "Go."})], "Done."]), tools=[ask])
    return lambda tx: SluiceRunner().run_sync(tx, boss, "Go.").final_output


@pytest.mark.parametrize("answer", [True, False])
@pytest.mark.parametrize("guarded", [False, True])
def test_it_goes_on_after_an_approval(app, add, submit, guarded, answer):
    @agents.tool_input_guardrail
    async def review(data):
        await agents.Runner.run(agents.Agent(name="judge", model=model), "Is this fine?")
        return agents.ToolGuardrailFunctionOutput.allow()

    model = agents_model([MORE + ADD, *["Fine."] * guarded, "Added."])
    own = [
        *tools(add, tool_input_guardrails=[review] * guarded),
        *tools(add, name_override="more", needs_approval=True),
    ]
    handle = submit(managing(agents.Agent(name="clerk", model=model, tools=own)))
    app.answer(paused(handle), answer)
    assert (handle.result(MAX_WAIT_SECONDS), count_of(app, add)) == ("Done.", 11 if answer else 1)


@agents.output_guardrail
def trip(context, agent, output):
    return agents.GuardrailFunctionOutput(None, tripwire_triggered=True)


@agents.tool_input_guardrail
def reject_call(data):
    return agents.ToolGuardrailFunctionOutput.reject_content("No.")


@agents.tool_output_guardrail
def reject_result(data):
    return agents.ToolGuardrailFunctionOutput.reject_content("No.")


@agents.function_tool(name_override="more")
async def hang(amount: int) -> None:
    await asyncio.Event().wait()


@pytest.mark.parametrize("cause", ["a limit", "a time-out", "a tripwire", "a rejected call", "a rejected result"])
def test_its_caller_cannot_commit_half_of_its_work(app, add, cause):
    more = {
        "a time-out": [hang],
        "a rejected call": tools(add, name_override="more", tool_input_guardrails=[reject_call]),
        "a rejected result": tools(add, name_override="more", tool_output_guardrails=[reject_result]),
    }.get(cause) or tools(add, name_override="more")
    clerk = agents.Agent(
        name="clerk",
        model=agents_model([ADD, MORE, "Added."]),
        tools=[*tools(add), *more],
        output_guardrails=[trip] * (cause == "a tripwire"),
        tool_use_behavior={"stop_at_tool_names": ["more"]} if "rejected" in cause else "run_llm_again",
    )
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        app.run(managing(clerk, 1 if cause == "a time-out" else None, max_turns=1 if cause == "a limit" else 9))
    assert count_of(app, add) == 0
