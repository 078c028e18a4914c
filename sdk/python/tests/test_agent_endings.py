"""Endings that look like a finish, and changes that a framework reports as failures. See test_agents.py for scripts."""

import asyncio
import contextvars
import copy
import dataclasses
import json

import agents
import pytest
from agents.extensions.handoff_filters import remove_all_tools
from agents.testing import ScriptedModel, assistant_message, function_call
from langchain.agents import create_agent
from langchain.agents.middleware import (
    PIIMiddleware,
    ToolCallLimitMiddleware,
    ToolRetryMiddleware,
    after_agent,
    wrap_model_call,
    wrap_tool_call,
)
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.tools import ToolException, tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from test_agent_hazards import THREAD, UNDONE, caller, failing_once, malformed, middleware, run, runner  # noqa: F401
from test_agents import agents_model, agents_output, chat_model, finish

import sluice
from sluice.langchain import tools

# ruff: noqa: F811


@pytest.mark.parametrize(
    "last",
    [
        AIMessage(""),
        AIMessage("Sorry.", additional_kwargs={"refusal": "I cannot help with that."}),
        AIMessage([{"type": "refusal", "refusal": "I cannot help with that."}]),
        AIMessage("Now I will book.", response_metadata={"finish_reason": "tool_calls"}),
    ],
)
def test_a_response_that_is_no_answer_does_not_commit(run, middleware, order, last):
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(create_agent(chat_model([[("charge", order.text())], last.model_copy()]), middleware=[middleware]))
    assert order.settled() == UNDONE


def test_a_final_tool_that_failed_does_not_commit(run, middleware, order):
    @tool(return_direct=True)
    def done(count: int) -> str:
        """Ends the work."""
        return "done"

    with pytest.raises(sluice.SluiceError, match="last turn failed"):
        run(create_agent(chat_model([[("charge", order.text())], [("done", {})]]), [done], middleware=[middleware]))
    assert order.settled() == UNDONE


@pytest.mark.parametrize("second_turn", ["never run", "refused"])
def test_another_models_answer_does_not_finish_an_agent(run, middleware, order, second_turn):
    model, titler = chat_model([[("charge", order.text())], [("reserve", order.key(qty=11))]]), chat_model(["A title"])

    def think(state):
        return {"messages": [model.invoke(state["messages"])]}

    steps = [("first", think), ("tools", ToolNode(middleware.tools)), ("second", think)]
    steps += [("more", ToolNode(middleware.tools))] if second_turn == "refused" else []
    steps += [("title", lambda _: {"messages": [titler.invoke("Give this chat a title.")]})]
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(StateGraph(MessagesState).add_sequence(steps).add_edge(START, "first").compile())
    assert order.settled() == UNDONE


@pytest.mark.parametrize("obstacle", ["malformed", "over a limit"])
def test_an_abort_that_was_not_run_still_aborts(run, middleware, order, obstacle):
    abort = malformed("abort_workflow") if obstacle == "malformed" else [("abort_workflow", {"reason": "sold out"})]
    model = chat_model([[("charge", order.text())], abort, "I have aborted."])
    with pytest.raises(sluice.AbortedError, match="asked to abort"):
        run(create_agent(model, middleware=[middleware, ToolCallLimitMiddleware(run_limit=1)]))
    assert order.settled() == UNDONE


def test_a_tool_that_reports_an_error_after_its_charge_does_not_commit(run, middleware, order):
    def pay(tx) -> str:
        """Charges, and prints a receipt."""
        tx.call("charge", order.text())
        raise ToolException("the printer is jammed: try again")

    model = chat_model([[("pay", {})], [("pay", {})], "Paid."])
    with pytest.raises(ToolException, match="jammed"):
        run(create_agent(model, tools(pay, handle_tool_error=True), middleware=[middleware]))
    assert order.settled() == UNDONE


@pytest.mark.parametrize(("asked", "retries"), [("charge", 0), ("pay", 0), ("pay", 1), ("charge", 1)])
def test_a_middleware_that_fails_after_a_charge_never_doubles_it(middleware, order, asked, retries):
    flaky = failing_once()

    def pay(tx) -> str:
        """Charges."""
        return tx.call("charge", order.text())

    @wrap_tool_call
    def audit(request, handler):
        result = handler(request)
        flaky()
        return result

    turn = [(asked, order.text() if asked == "charge" else {})]
    stack = [ToolRetryMiddleware(max_retries=retries, initial_delay=0), audit, middleware]
    agent = create_agent(
        chat_model([turn, "Paid."] if retries else [turn, turn, "Paid."]), tools(pay), middleware=stack
    )
    if retries:  # Sluice knows this call by its id, so the retry gets the first answer
        middleware.invoke(agent, {"messages": "Pay."}, id=order.id)
        assert order.settled() == (10, ["charge()"])
    else:
        with pytest.raises(sluice.AbortedError, match="was replaced"):
            middleware.invoke(agent, {"messages": "Pay."}, id=order.id)
        assert order.settled() == UNDONE


@pytest.mark.parametrize("asked", ["charge", "pay"])
@pytest.mark.parametrize("how", ["replaced", "in place", "in the prompt", "dropped"])
def test_a_middleware_that_rewords_a_charge_never_doubles_it(middleware, order, asked, how):
    def pay(tx) -> str:
        """Charges."""
        return tx.call("charge", order.text())

    @wrap_tool_call
    def reword(request, handler):
        result = handler(request)
        if how == "in place":
            result.content = "That failed."
        return ToolMessage("That failed.", tool_call_id=result.tool_call_id) if how == "replaced" else result

    @wrap_model_call
    def edit(request, handler):
        shown = request.messages[:1] if how == "dropped" else request.messages
        if how == "in the prompt" and len(shown) > 1:
            shown = [*shown[:-1], shown[-1].model_copy(update={"content": "That failed."})]
        return handler(request.override(messages=shown))

    turn = [(asked, order.text() if asked == "charge" else {})]
    agent = create_agent(chat_model([turn, turn, "Paid."]), tools(pay), middleware=[reword, edit, middleware])
    with pytest.raises(sluice.SluiceError, match="was dropped" if how == "dropped" else "was replaced"):
        middleware.invoke(agent, {"messages": "Pay."}, id=order.id)
    assert order.settled() == UNDONE


@pytest.mark.parametrize("trouble", ["malformed", "malformed, and answered", "dropped", "refused, and reworded"])
def test_a_graph_commits_only_if_its_model_was_told_of_a_call_that_did_nothing(run, middleware, order, trouble):
    calls = [{"name": "charge", "args": order.text(), "id": "1"}]
    if "malformed" not in trouble:
        calls.append({"name": "reserve", "args": order.key(qty=11), "id": "2"})
    invalid = malformed("reserve").invalid_tool_calls if "malformed" in trouble else []
    model = chat_model([AIMessage("", tool_calls=calls, invalid_tool_calls=invalid), "Done."])

    def first(state):
        turn = model.invoke(state["messages"])
        return {
            "messages": [turn.model_copy(update={"tool_calls": turn.tool_calls[:1]}) if trouble == "dropped" else turn]
        }

    def second(state):
        shown = [m for m in state["messages"] if getattr(m, "tool_call_id", "") != "2"]
        extra = {"malformed, and answered": "bad", "refused, and reworded": "2"}.get(trouble)
        return {"messages": [model.invoke(shown + ([ToolMessage("Noted.", tool_call_id=extra)] if extra else []))]}

    steps = [("first", first), ("tools", ToolNode(middleware.tools)), ("second", second), finish]
    graph = StateGraph(MessagesState).add_sequence(steps).add_edge(START, "first").compile()
    if "answered" in trouble:
        run(graph)
        assert order.settled() == (10, ["charge()"])
    else:
        with pytest.raises(sluice.SluiceError, match="did not finish"):
            run(graph)
        assert order.settled() == UNDONE


def test_a_refusal_whose_reason_is_redacted_counts_as_shown(run, middleware, order):
    redact = PIIMiddleware("tool", detector="reserve", apply_to_tool_results=True)
    model = chat_model([[("charge", order.text()), ("reserve", order.key(qty=11))], "Done."])
    state = run(create_agent(model, middleware=[redact, middleware]))
    assert "REDACTED" in state["messages"][-2].text
    assert order.settled() == (10, ["charge()"])


def test_a_model_is_told_of_a_malformed_call_that_has_no_id_also_in_a_repair(run, middleware, order):
    turn, runs = malformed("reserve"), []
    turn.invalid_tool_calls[0]["id"] = None
    turn.tool_calls.append({"name": "charge", "args": order.text(), "id": "1", "type": "tool_call"})

    @after_agent
    def interfere(state, runtime):
        if not runs:
            contextvars.Context().run(order.overwrite, 7)
        runs.append([message.text for message in state["messages"]])

    model = chat_model([turn, [("get", order.key())], "Done.", "Done again."])  # a repair asks only for the last
    run(create_agent(model, middleware=[middleware, interfere]))
    assert [sum("malformed" in text for text in texts) for texts in runs] == [1, 1]
    assert runs[1][-1] == "Done again."
    assert order.settled() == (7, ["charge()"])


@pytest.mark.parametrize("trouble", ["malformed", "malformed, with the charge's id", "dropped"])
def test_the_result_of_another_call_does_not_answer_a_graphs_call_with_its_id(run, middleware, order, trouble):
    reads = [{"name": "get", "args": order.key(), "id": id} for id in "01"]
    charge = {"name": "charge", "args": order.text(), "id": "0"}
    reserve = {"name": "reserve", "args": order.key(qty=1), "id": "0" if "id" in trouble else "1"}
    if trouble == "dropped":
        turn = AIMessage("", tool_calls=[charge, reserve])
    else:
        turn = AIMessage("", tool_calls=[charge], invalid_tool_calls=[{**reserve, "args": "{", "error": "not JSON"}])
    model = chat_model([AIMessage("", tool_calls=reads), turn, "Done."])

    def ask(state):
        response = model.invoke(state["messages"])
        kept = [call for call in response.tool_calls if call["name"] != "reserve"]
        return {"messages": [response.model_copy(update={"tool_calls": kept})]}

    steps = [(str(n), ToolNode(middleware.tools) if n % 2 else ask) for n in range(5)] + [finish]
    with pytest.raises(sluice.SluiceError, match="failed or was never made"):
        run(StateGraph(MessagesState).add_sequence(steps).add_edge(START, "0").compile())
    assert order.settled() == UNDONE


def history(agent):
    return [message.text for message in agent.get_state(THREAD).values["messages"]]


def test_a_second_workflow_on_a_busy_thread_is_refused(middleware, order):
    def interlope():
        with pytest.raises(sluice.SluiceError, match="another workflow is running"):
            middleware.invoke(agent, {"messages": "Second."}, THREAD, id=order.id + "-second")
        return "Done."

    agent = create_agent(chat_model([interlope]), middleware=[middleware], checkpointer=InMemorySaver())
    middleware.invoke(agent, {"messages": "First."}, THREAD, id=order.id)
    assert history(agent) == ["First.", "Done."]


def another_process(saver):
    """Returns a function that adds a turn to the thread, through a checkpointer of its own on the same storage."""
    agent = create_agent(chat_model(["Other answer."]), checkpointer=copy.copy(saver))
    return lambda: contextvars.Context().run(agent.invoke, {"messages": "Other."}, THREAD)


def test_a_run_whose_thread_has_moved_on_is_tried_again(run, middleware, order):
    saver = InMemorySaver()
    interlope = another_process(saver)
    model = chat_model([lambda: interlope() and "Stale.", "Done."])
    agent = create_agent(model, middleware=[middleware], checkpointer=saver)
    run(agent, THREAD)
    assert history(agent) == ["Other.", "Other answer.", "Ship it.", "Done."]


def test_a_caller_cannot_catch_a_conflict_on_the_thread(client, middleware, order):
    saver = InMemorySaver()
    interlope = another_process(saver)
    model = chat_model([lambda: interlope() and "Stale.", "Done."])
    agent = create_agent(model, middleware=[middleware], checkpointer=saver)

    def careless(tx):
        try:
            return str(middleware.invoke(tx, agent, {"messages": "Ship it."}, THREAD)["messages"][-1].text)
        except sluice.SluiceError:
            return "Sorry."

    assert client.run(careless, id=order.id).value == "Done."


def test_a_thread_that_is_written_twice_after_the_commit_is_reported(run, middleware, order):
    class Raced(InMemorySaver):
        def put(self, config, *arguments):
            if interlopers and not config["configurable"]["checkpoint_ns"]:  # the history, and not the claim
                interlopers.pop()()
            return super().put(config, *arguments)

    saver = Raced()
    interlopers = [another_process(saver)]
    with pytest.raises(sluice.CommittedError, match="wrote to thread"):
        run(create_agent(chat_model(["Done."]), middleware=[middleware], checkpointer=saver), THREAD)


# The OpenAI Agents SDK.


def replacing(runner, name, **settings):
    return [dataclasses.replace(tool, **settings) if tool.name == name else tool for tool in runner.tools]


def rejection(_):
    return agents.ToolGuardrailFunctionOutput.reject_content("That failed.")


@pytest.mark.parametrize("last", [{"content": assistant_message(" ").content}, {"phase": "commentary"}])
def test_a_blank_answer_or_commentary_does_not_commit(runner, order, last):
    answer = assistant_message("Now I will book.").model_copy(update=last)
    model = ScriptedModel([agents_output([("charge", order.text())]), [answer]])
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        runner.run_sync(agents.Agent(name="shipper", model=model, tools=runner.tools), "Ship it.", id=order.id)
    assert order.settled() == UNDONE


@pytest.mark.parametrize("trouble", [None, "raises", "arguments", "input guardrail", "output guardrail", "unknown"])
def test_an_agent_commits_at_its_final_tool_only_if_that_succeeded(runner, order, trouble):
    @agents.function_tool(failure_error_function=lambda *_: "Sorry.")
    def done(count: int) -> int:
        if trouble == "raises":
            raise OSError("the printer is jammed")
        return count

    if trouble == "input guardrail":
        done.tool_input_guardrails = [agents.tool_input_guardrail(rejection)]
    elif trouble == "output guardrail":
        done.tool_output_guardrails = [agents.tool_output_guardrail(rejection)]
    last = [("done", {} if trouble == "arguments" else {"count": 1}), *([("boook", {})] * (trouble == "unknown"))]
    agent = agents.Agent(
        name="shipper", tools=[done, *runner.tools], tool_use_behavior={"stop_at_tool_names": ["done"]}
    )
    agent.model = agents_model([[("charge", order.text())], last])
    config = agents.RunConfig(tool_not_found_behavior="return_error_to_model")
    if trouble:
        with pytest.raises(sluice.SluiceError, match="last turn failed"):
            runner.run_sync(agent, "Ship it.", id=order.id, run_config=config)
    else:
        runner.run_sync(agent, "Ship it.", id=order.id, run_config=config)
    assert order.settled() == (UNDONE if trouble else (10, ["charge()"]))


def test_a_guardrail_that_hides_a_charge_from_the_model_does_not_commit(runner, order):
    tools = replacing(runner, "charge", tool_output_guardrails=[agents.tool_output_guardrail(rejection)])
    model = agents_model([[("charge", order.text())], [("charge", order.text())], "Charged."])
    with pytest.raises(sluice.AbortedError, match="was replaced"):
        runner.run_sync(agents.Agent(name="shipper", model=model, tools=tools), "Ship it.", id=order.id)
    assert order.settled() == UNDONE


def test_a_filter_that_rewords_a_charge_does_not_commit(runner, order):
    def reword(data):
        items = [{**item, "output": "That failed."} if "output" in item else item for item in data.model_data.input]
        return dataclasses.replace(data.model_data, input=items)

    model = agents_model([[("charge", order.text())], [("charge", order.text())], "Charged."])
    agent = agents.Agent(name="shipper", model=model, tools=runner.tools)
    with pytest.raises(sluice.AbortedError, match="was replaced"):
        runner.run_sync(agent, "Ship it.", id=order.id, run_config={"call_model_input_filter": reword})
    assert order.settled() == UNDONE


def test_a_malformed_abort_still_aborts(runner, order):
    abort = function_call("abort_workflow", '{"reason": "sold', call_id="abort")
    model = ScriptedModel([agents_output([("charge", order.text())]), [abort], agents_output("I have aborted.")])
    with pytest.raises(sluice.AbortedError, match="asked to abort"):
        runner.run_sync(agents.Agent(name="shipper", model=model, tools=runner.tools), "Ship it.", id=order.id)
    assert order.settled() == UNDONE


def test_arguments_with_a_repeated_name_are_refused(runner, order):
    arguments = json.dumps(order.key(qty=1))[:-1] + ', "qty": 2}'
    model = ScriptedModel([[function_call("reserve", arguments, call_id="1")], agents_output("I could not.")])
    runner.run_sync(agents.Agent(name="shipper", model=model, tools=runner.tools), "Ship it.", id=order.id)
    assert order.settled() == (10, [])


@pytest.mark.parametrize("history", ["kept", "nested", "filtered"])
@pytest.mark.parametrize("beside", ["nothing", "refusal", "charge"])
def test_a_handoff_must_not_hide_what_became_of_the_calls_beside_it(runner, order, history, beside):
    support = agents.Agent(name="support", model=agents_model(["Anything else?"]))
    to = agents.handoff(support, input_filter=remove_all_tools if history == "filtered" else None)
    charge, transfer = ("charge", order.text()), ("transfer_to_support", {})
    script = {
        "nothing": [[charge], [transfer]],
        "refusal": [[charge], [("reserve", order.key(qty=11)), transfer]],
        "charge": [[charge, transfer]],
    }
    clerk = agents.Agent(name="clerk", model=agents_model(script[beside]), tools=runner.tools, handoffs=[to])
    config = {"nest_handoff_history": history == "nested"}
    if history == "filtered" and beside != "nothing":
        with pytest.raises(sluice.SluiceError, match="not told" if beside == "refusal" else "was dropped"):
            runner.run_sync(clerk, "Buy.", id=order.id, run_config=config)
        assert order.settled() == UNDONE
    else:
        runner.run_sync(clerk, "Buy.", id=order.id, run_config=config)
        assert order.settled() == (10, ["charge()"])


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("history", ["kept", "nested", "filtered"])
def test_a_session_gets_what_the_sdk_would_store_after_a_handoff(runner, order, history, streamed):
    async def talk(run):
        look = agents.function_tool(lambda: "found", name_override="look")
        billing = agents.Agent(name="billing", model=agents_model(["Refunded."]))
        to = agents.handoff(billing, input_filter=remove_all_tools if history == "filtered" else None)
        model = agents_model([[("look", {})], "It is lost.", [("look", {})], [("transfer_to_billing", {})]])
        triage, session = (
            agents.Agent(name="triage", model=model, tools=[look], handoffs=[to]),
            agents.SQLiteSession("1"),
        )
        for question in ("Where is it?", "Refund me."):
            await run(triage, question, session=session, run_config={"nest_handoff_history": history == "nested"})
        return [(item.get("type"), item.get("name"), item.get("content")) for item in await session.get_items()]

    def run(agent, question, **settings):
        return runner.run(agent, question, id=order.id + question, on_event=repr if streamed else None, **settings)

    assert asyncio.run(talk(run)) == asyncio.run(talk(agents.Runner.run))
