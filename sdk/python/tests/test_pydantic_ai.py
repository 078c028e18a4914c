"""What Pydantic AI does around an agent. test_agents.py explains scripts, and has the shared tests."""

import asyncio
import dataclasses
import json
import uuid
from typing import Annotated

import pytest
from conftest import MAX_WAIT_SECONDS
from pydantic import BaseModel, Field
from pydantic_ai import Agent, DeferredToolRequests, ModelRetry, RunContext, TextOutput, Tool, UsageLimits
from pydantic_ai.capabilities import AbstractCapability
from pydantic_ai.messages import ModelResponse, TextPart, ToolCallPart
from pydantic_ai.models.function import DeltaToolCall, FunctionModel
from pydantic_ai.models.test import TestModel
from test_agent_functions import make_app
from test_agent_hazards import UNDONE, outage
from test_agents import meanwhile, pydantic_model

import sluice
from sluice import pydantic_ai as adapter
from sluice.pydantic_ai import Recorded, catalog_tools


@pytest.fixture
def make(client):
    def agent(*script, tools=(), hooks=(), model=None, **settings):
        tools = [*tools, *catalog_tools(client, ["get", "put", "reserve", "charge", "book"])]
        return Agent(model or pydantic_model(script), tools=tools, capabilities=hooks, **settings)

    return agent


@pytest.fixture
def run(async_client, order):
    """Runs an agent, or a coroutine function, as a workflow."""

    def workflow(agent, **settings):
        async def function(tx):
            if isinstance(agent, Agent):
                return (await adapter.run(tx, agent, "Ship it.", **settings)).output
            return await agent(tx)

        return asyncio.run(async_client.run(function, id=order.id))

    return workflow


@pytest.fixture
def charge(order):
    return [("charge", order.text())]


class Shipped(BaseModel):
    count: int


@pytest.mark.parametrize("reason", ["length", "content_filter", "error", "tool_call"])
def test_an_answer_that_was_cut_short_does_not_commit(run, make, order, charge, reason):
    with pytest.raises(Exception, match="did not finish|filter|error"):
        run(make(charge, ModelResponse([TextPart("Now I will b")], finish_reason=reason)))
    assert order.settled() == UNDONE


def test_an_empty_answer_does_not_commit(run, make, order, charge):
    with pytest.raises(sluice.SluiceError, match="was empty"):
        run(make(charge, ModelResponse([], finish_reason="stop"), output_type=str | None))
    assert order.settled() == UNDONE


class Apologise(AbstractCapability):
    async def on_model_request_error(self, ctx, *, request_context, error):
        return ModelResponse([TextPart("Sorry.")])


def test_an_answer_that_a_hook_made_up_does_not_commit(run, make, order, charge):
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(make(charge, outage, hooks=[Apologise()]))
    assert order.settled() == UNDONE


@pytest.mark.parametrize("stop", ["outage", "limit", "cancelled", "left"])
def test_code_cannot_commit_an_agent_that_stopped_after_a_change(run, make, order, charge, stop):
    async def hang() -> None:
        limits[0].reschedule(0)
        await asyncio.Event().wait()

    agent, limits = make(charge, outage if stop == "outage" else [("hang", {})], tools=[hang]), []

    async def function(tx):
        try:
            if stop == "left":
                async with Recorded(tx) as recorded, agent.iter("Ship it.", capabilities=[recorded]) as nodes:
                    async for node in nodes:
                        if tx._run.calls and Agent.is_call_tools_node(node):
                            break
            else:
                async with asyncio.timeout(None) as limit:
                    limits.append(limit)
                    await adapter.run(
                        tx, agent, "Ship it.", usage_limits=UsageLimits(request_limit=1 if stop == "limit" else 9)
                    )
        except Exception:
            return "Never mind."

    with pytest.raises(Exception, match="is down|request_limit|did not finish|agent was abandoned"):
        run(function)
    assert order.settled() == UNDONE


def test_code_may_go_on_after_an_agent_that_failed_and_changed_nothing(run, make, order, charge):
    async def function(tx):
        try:
            await adapter.run(tx, make([("get", order.key())], outage), "Ship it.")
        except OSError:
            return (await adapter.run(tx, make(charge, "Charged."), "Ship it.")).output

    assert (run(function).value, order.settled()) == ("Charged.", (10, ["charge()"]))


def test_a_workflow_that_was_not_submitted_cannot_pause(run, make, order, charge):
    approved = Tool(lambda: "done", name="ship", requires_approval=True)
    with pytest.raises(sluice.SluiceError, match="only a submitted workflow"):
        run(make(charge, [("ship", {})], tools=[approved], output_type=[str, DeferredToolRequests]))
    assert order.settled() == UNDONE


@pytest.mark.parametrize("qty", [1, 11])
def test_a_structured_answer_commits_unless_a_call_beside_it_did_nothing(run, make, order, charge, qty):
    agent = make(charge, [("reserve", order.key(qty=qty)), ("final_result", {"count": qty})], output_type=Shipped)
    if qty == 1:
        assert (run(agent).value, order.settled()) == (Shipped(count=1), (9, ["charge()"]))
    else:
        with pytest.raises(sluice.SluiceError, match="did not finish"):
            run(agent)
        assert order.settled() == UNDONE


def test_a_stream_that_ends_at_text_beside_a_call_does_not_commit(run, make, order):
    async def stream(messages, info):
        yield "Now I will charge, and then book."
        yield {1: DeltaToolCall("charge", json.dumps(order.text()))}

    async def function(tx):
        agent = make(model=FunctionModel(stream_function=stream))
        async with Recorded(tx) as recorded, agent.run_stream("Ship it.", capabilities=[recorded]) as result:
            return await result.get_output()

    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(function)
    assert order.settled() in (UNDONE, (10, []))


def test_a_malformed_abort_still_aborts(run, make, order, charge):
    with pytest.raises(sluice.AbortedError, match="asked to abort"):
        run(make(charge, ModelResponse([ToolCallPart("abort_workflow", '{"reason": "sold')]), "I have aborted."))
    assert order.settled() == UNDONE


def test_arguments_with_a_repeated_name_are_refused(run, make, order):
    arguments = json.dumps(order.key(qty=1))[:-1] + ', "qty": 2}'
    run(make(ModelResponse([ToolCallPart("reserve", arguments)]), "I could not."))
    assert order.settled() == (10, [])


@pytest.mark.parametrize("failure", [ModelRetry("the printer is jammed"), sluice.Refused("the printer is jammed")])
def test_a_tool_that_fails_after_its_charge_does_not_commit(run, make, order, failure):
    async def pay(tx) -> str:
        await tx.call("charge", order.text())
        raise failure

    with pytest.raises(type(failure), match="jammed"):
        run(make([("pay", {})], "Paid.", tools=adapter.tools(pay)))
    assert order.settled() == UNDONE


class Reword(AbstractCapability):
    async def after_tool_execute(self, ctx, *, call, tool_def, args, result):
        return "That failed."


class Forget(AbstractCapability):
    async def before_model_request(self, ctx, request_context):
        return dataclasses.replace(request_context, messages=request_context.messages[:1])


@pytest.mark.parametrize("hook", [Reword, Forget])
def test_a_hook_that_hides_a_charge_never_doubles_it(run, make, order, charge, hook):
    with pytest.raises(sluice.SluiceError, match="was replaced|was dropped"):
        run(make(charge, [("charge", order.text("again"))], "Paid.", hooks=[hook()]))
    effects = "".join(order.settled()[1])
    assert effects.count("charge") == effects.count("refund") == (1 if hook is Reword else 2)


@pytest.mark.parametrize("how", ["again", "separately", "with its messages"])
@pytest.mark.parametrize("tool", ["charge", "pay"])
def test_an_agent_that_is_run_again_charges_again_only_if_that_is_meant(run, make, order, how, tool):
    async def pay(tx, order: str, text: str) -> str:
        return await tx.call("charge", {"order": order, "text": text})

    agent = make([(tool, order.text())], "Paid.", [(tool, order.text("b"))], "Paid.", tools=adapter.tools(pay))

    async def function(tx):
        first = await adapter.run(tx, agent, "Pay.")
        if how == "separately":
            with sluice.separate_tasks():
                await adapter.run(tx, agent, "Pay.")
        else:
            await adapter.run(tx, agent, "Pay.", message_history=None if how == "again" else first.all_messages())

    if how == "again":
        with pytest.raises(sluice.AbortedError, match="separate_tasks"):
            run(function)
        assert order.settled()[1].count("charge()") == 1 and order.settled()[1][-1].startswith("refund")
    else:
        run(function)
        assert order.settled() == (10, ["charge()", "charge(b)"])


def test_a_model_may_delegate_twice_and_a_repair_reaches_the_delegate(run, make, order):
    clerk = make([("charge", order.text("a"))], "A.", [("charge", order.text("b")), ("get", order.key())], "10", "20")

    async def ask(tx, task: int) -> str:
        return (await adapter.run(tx, clerk, "Do the next thing.")).output

    boss = make(
        [("ask", {"task": 1})],
        [("ask", {"task": 2})],
        meanwhile(lambda: order.overwrite(20), "10"),
        "20",
        tools=adapter.tools(ask),
    )
    assert (run(boss).value, order.settled()) == ("20", (20, ["charge(a)", "charge(b)"]))


def test_a_tool_whose_variable_came_from_a_stale_read_is_run_again(run, make, order):
    known, prices = {}, []

    def price() -> int:
        prices.append(known["count"])
        return 100 // known["count"]

    agent = make([("price", {})], meanwhile(lambda: order.overwrite(20), "10"), "5", tools=[price])

    async def function(tx):
        known["count"] = await tx.call("get", order.key())
        return (await adapter.run(tx, agent, "What is the price?")).output

    assert (run(function).value, prices) == ("5", [10, 20])


@pytest.mark.parametrize("how", ["context", "closure"])
def test_a_tool_that_changes_the_workflows_variables_is_run_again(run, make, order, how):
    cart = []

    def with_context(context: RunContext[list]) -> None:
        context.deps.append("crate")

    add = Tool(with_context if how == "context" else lambda: cart.append("crate"), name="add")
    agent = make([("add", {})], [("get", order.key())], meanwhile(lambda: order.overwrite(20), "10"), "20", tools=[add])

    async def function(tx):
        cart.clear()
        await adapter.run(tx, agent, "Fill the cart.", deps=cart)
        return cart

    result = run(function)
    assert (result.value, result.repairs) == (["crate"], 1)


def test_the_old_capability_shows_the_new_line():
    with pytest.raises(TypeError, match=r"run\(tx, agent, prompt\)"):
        Agent(capabilities=[Recorded()])


def test_a_function_may_take_the_context_and_a_model(run, make, order):
    async def ship(tx, context: RunContext[str], shipped: Shipped) -> None:
        await tx.call("charge", order.text(f"{context.deps} {shipped.count}"))

    run(make([("ship", {"count": 1})], [("ship", {"count": 2})], "Done.", tools=adapter.tools(ship)), deps="crate")
    assert order.settled() == (10, ["charge(crate 1)", "charge(crate 2)"])


def test_the_frameworks_own_model_for_tests_finishes(run):
    assert run(Agent(TestModel(call_tools=[], custom_output_text="Done."))).value == "Done."


def test_a_store_that_fails_does_not_hide_the_commit(run, make, order, charge):
    async def function(tx):
        await adapter.run(tx, make(charge, "Charged."), "Ship it.")
        tx.after_commit(outage)

    with pytest.raises(sluice.CommittedError):
        run(function)
    assert order.settled() == (10, ["charge()"])


def test_run_stream_is_retracted_and_repaired(run, make, order):
    shown, asked = [], []

    async def stream(messages, info):
        asked.append(len(messages))
        if len(messages) == 1:
            yield {0: DeltaToolCall("get", json.dumps(order.key()))}
            return
        count = messages[-1].parts[0].content
        if count == "10":
            await asyncio.to_thread(order.overwrite, 20)
        yield count

    async def function(tx):
        show = tx.provisional(shown.append)
        agent = make(model=FunctionModel(stream_function=stream))
        async with Recorded(tx) as recorded, agent.run_stream("How many?", capabilities=[recorded]) as result:
            async for text in result.stream_text(delta=True):
                show(text)

    run(function)
    assert (shown, asked) == (["10", sluice.Retraction(), "20"], [1, 3, 3])


async def pay_again(tx, order: str, text: str) -> str:
    """Stands for a transactional function, whose second call the SDK does not refuse by itself."""
    await tx.call("charge", {"order": order, "text": text}, repeat=True)
    return "paid"


@dataclasses.dataclass
class RunTwice(AbstractCapability):
    changes: dict

    async def wrap_tool_execute(self, ctx, *, call, tool_def, args, handler):
        await handler(args)
        return await handler({**args, **self.changes})


@pytest.mark.parametrize("changes", [{}, {"text": "b"}])
@pytest.mark.parametrize("tool", ["charge", "pay_again"])
def test_a_hook_that_runs_a_tool_again_never_doubles_its_change(run, make, order, tool, changes):
    agent = make([(tool, order.text())], "Paid.", tools=adapter.tools(pay_again), hooks=[RunTwice(changes)])
    if not changes:
        run(agent)
        assert order.settled() == (10, ["charge()"])
    else:
        with pytest.raises(sluice.AbortedError, match="was run again"):
            run(agent)
        assert order.settled() == UNDONE


def test_a_model_may_give_two_calls_one_id(run, make, order):
    calls = [ToolCallPart("pay_again", order.text(text), "same") for text in "ab"]
    run(make(ModelResponse(calls[:1]), ModelResponse(calls[1:]), "Paid.", tools=adapter.tools(pay_again)))
    assert order.settled() == (10, ["charge(a)", "charge(b)"])


@pytest.mark.parametrize("read", ["get_output", "stream_output", "stream_text"])
@pytest.mark.parametrize("kind", ["validator", "output function"])
def test_output_processing_may_run_many_times_and_so_has_no_tx(run, make, order, read, kind):
    async def stream(messages, info):
        yield "Paid"
        yield "."

    async def function(tx):
        async def pay(answer: str) -> str:
            return await pay_again(tx, order.id, "")

        agent = make(
            model=FunctionModel(stream_function=stream), output_type=str if kind == "validator" else TextOutput(pay)
        )
        if kind == "validator":
            agent.output_validator(pay)
        async with Recorded(tx) as recorded, agent.run_stream("Pay.", capabilities=[recorded]) as result:
            if read != "get_output":
                [piece async for piece in getattr(result, read)(debounce_by=None)]
            await result.get_output()

    with pytest.raises(sluice.SluiceError, match="busy"):
        run(function)
    assert order.settled() == (10, [])


class OneCallATurn(AbstractCapability):
    async def after_model_request(self, ctx, *, request_context, response):
        return dataclasses.replace(response, parts=response.parts[:1])


@dataclasses.dataclass
class RewordRefusal(AbstractCapability):
    template: str

    async def after_tool_execute(self, ctx, *, call, tool_def, args, result):
        return self.template.format(result) if call.tool_name == "reserve" else result


@pytest.mark.parametrize("hook", [OneCallATurn(), RewordRefusal("ok")])
def test_a_call_that_did_nothing_must_be_shown_to_the_model(run, make, order, charge, hook):
    with pytest.raises(sluice.SluiceError, match="did not finish"):
        run(make([*charge, ("reserve", order.key(qty=11))], "Done.", hooks=[hook]))
    assert order.settled() == UNDONE


class RejectFirstResponse(AbstractCapability):
    async def after_model_request(self, ctx, *, request_context, response):
        if len(request_context.messages) == 1:
            raise ModelRetry("Once more.")
        return response


def test_a_hook_may_add_to_a_refusal_or_discard_a_whole_response(run, make, order, charge):
    turn = [*charge, ("reserve", order.key(qty=11))]
    run(make(turn, turn, "Charged.", hooks=[RejectFirstResponse(), RewordRefusal("Mind this: {}")]))
    assert order.settled() == (10, ["charge()"])


def numbered(*calls):
    """Returns a response of a model that numbers each turn's calls from 0."""
    return ModelResponse([ToolCallPart(*call, str(id)) for id, call in enumerate(calls)])


class DropCallBesideCharge(AbstractCapability):
    async def after_model_request(self, ctx, *, request_context, response):
        has_charge = any(call.tool_name == "charge" for call in response.tool_calls)
        return dataclasses.replace(response, parts=response.parts[:1]) if has_charge else response


@pytest.mark.parametrize("reads_again", [False, True])
def test_the_result_of_another_turn_does_not_answer_a_call_with_its_id(run, make, order, charge, reads_again):
    reads = [("get", order.key())] * 2
    turns = [reads, [*charge, ("reserve", order.key(qty=1))], *[reads] * reads_again]
    with pytest.raises(sluice.SluiceError, match="reserve failed or was never made"):
        run(make(*(numbered(*turn) for turn in turns), "Done.", hooks=[DropCallBesideCharge()]))
    assert order.settled() == UNDONE


class KeepLastTurn(AbstractCapability):
    async def before_model_request(self, ctx, request_context):
        messages = request_context.messages
        return dataclasses.replace(request_context, messages=[messages[0], *messages[1:][-2:]])


@pytest.mark.parametrize("hooks", [[], [KeepLastTurn()]])
def test_a_failed_call_with_a_reused_id_is_answered_by_its_own_result(run, make, order, charge, hooks):
    turns = [numbered(*charge), numbered(("pay_again", {})), numbered(("get", order.key()))]
    run(make(*turns, "Done.", tools=adapter.tools(pay_again), hooks=hooks))
    assert order.settled() == (10, ["charge()"])


@pytest.mark.parametrize(
    ("hook", "cents", "questions"),
    [
        ("on_tool_validate_error", 5, [5]),
        ("on_tool_validate_error", "five", [500]),
        ("before_tool_validate", 5, [500]),
        ("after_tool_validate", 5, [5, 500]),
        ("before_tool_execute", 5, [5, 500]),
    ],
)
def test_a_person_is_asked_about_the_arguments_that_the_tool_will_be_given(order, hook, cents, questions):
    app, paid = make_app(), set()

    async def mend(self, ctx, **details):
        return {"cents": 500} if hook == "before_tool_validate" else {"cents": 500, "receipt": "r"}

    def pay(cents: int, receipt: Annotated[str, Field(default_factory=lambda: uuid.uuid4().hex)]) -> str:
        paid.add(cents)
        return "Paid."

    def respond(messages, info):
        return (
            numbered(("pay", {"cents": cents}))
            if len(messages) == 1
            else ModelResponse([TextPart("Done.")], finish_reason="stop")
        )

    @app.workflow(name="w" + order.id)
    async def workflow(tx) -> str:
        hooks = [type("Mend", (AbstractCapability,), {hook: mend})()]
        tools, answers = [Tool(pay, requires_approval=True)], [str, DeferredToolRequests]
        agent = Agent(FunctionModel(respond), tools=tools, output_type=answers, capabilities=hooks)
        return (await adapter.run(tx, agent, "Pay.")).output

    with app:
        handle = workflow.start()
        for asked in questions:
            status = handle.status(MAX_WAIT_SECONDS)
            assert status.question["arguments"]["cents"] == asked
            app.answer(status, True)
        assert (handle.result(MAX_WAIT_SECONDS), paid) == ("Done.", {questions[-1]})
