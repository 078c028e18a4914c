"""Two processes use one LangGraph thread. Each has a checkpointer of its own, on the same storage."""

import contextvars
import copy
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from test_agent_hazards import THREAD, caller, middleware, run  # noqa: F401
from test_agents import chat_model

import sluice

# ruff: noqa: F811


def booker(middleware, order, saver, name):
    model = chat_model([[("book", order.text(name))], f"Booked {name}."] * 5)
    return create_agent(model, middleware=[middleware], checkpointer=saver)


def second_process(middleware, order, saver):
    agent = booker(middleware, order, copy.copy(saver), "b")
    return lambda **options: contextvars.Context().run(
        middleware.invoke, agent, {"messages": "Second."}, THREAD, id=order.id + "-b", **options
    )


def answers(agent):
    return [message.text for message in agent.get_state(THREAD).values["messages"] if "Booked" in message.text]


@pytest.mark.parametrize("stored", [0, 2])
def test_nothing_commits_on_a_thread_until_the_last_commit_is_stored(run, middleware, order, stored):
    class Slow(InMemorySaver):
        def put(self, config, *arguments):
            if self is saver and not config["configurable"]["checkpoint_ns"] and next(puts, None) == stored:
                with pytest.raises(sluice.SluiceError, match="is committing on thread"):
                    second(max_attempts=1)
            return super().put(config, *arguments)

    saver, puts = Slow(), iter(range(3))
    agent, second = booker(middleware, order, saver, "a"), second_process(middleware, order, saver)
    run(agent, THREAD)
    assert order.settled() == (10, ["book(a)"])
    second()
    assert answers(agent) == ["Booked a.", "Booked b."]
    assert all(state.metadata.keys() >= {"step"} for state in agent.get_state_history(THREAD))  # none is a claim


class Death(BaseException):
    pass


def test_a_thread_that_lacks_a_commit_takes_no_workflow_until_it_is_mended(middleware, order):
    class Dying(InMemorySaver):
        def put(self, config, *arguments):
            if self is saver and not config["configurable"]["checkpoint_ns"]:
                raise Death
            return super().put(config, *arguments)

    saver = Dying()
    with pytest.raises(Death):
        middleware.invoke(booker(middleware, order, saver, "a"), {"messages": "First."}, THREAD, id=order.id)
    second = second_process(middleware, order, saver)
    with pytest.raises(sluice.SluiceError, match="update_state"):
        second(max_attempts=1)
    mender = booker(middleware, order, copy.copy(saver), "")
    mender.update_state(THREAD, {"messages": [("ai", "Booked a.")]}, as_node="model")
    second()
    assert (answers(mender), order.settled()) == (["Booked a.", "Booked b."], (10, ["book(a)", "book(b)"]))


def test_the_claim_of_an_attempt_that_aborted_holds_up_nobody(middleware, order):
    class Dies(sluice.Observer):
        def committing(self, *arguments):
            raise Death

    saver = InMemorySaver()
    model = chat_model([[("charge", order.text())], "Charged."])
    agent = create_agent(model, middleware=[middleware], checkpointer=saver)
    with pytest.raises(Death):
        middleware.invoke(agent, {"messages": "First."}, THREAD, id=order.id, observer=Dies())
    assert order.settled() == (10, ["charge()", "refund()"])
    second_process(middleware, order, saver)()
    assert answers(agent) == ["Booked b."]


@pytest.mark.parametrize("rerun", ["reaches the agent", "fails before it"])
def test_nor_after_its_id_has_run_again_and_aborted(client, middleware, order, monkeypatch, rerun):
    def dies(tx):
        model = chat_model([[("charge", order.text())], "Charged."])
        middleware.invoke(tx, create_agent(model, middleware=[middleware], checkpointer=saver), asked, THREAD)
        raise Death

    def aborts(tx):
        if rerun == "reaches the agent":
            middleware.invoke(tx, booker(middleware, order, saver, "a"), asked, THREAD)
        tx.call("charge", order.text("again"))
        tx.abort("no")

    saver, asked = InMemorySaver(), {"messages": "First."}
    if rerun == "fails before it":
        monkeypatch.setattr("sluice._agents.langchain.claims.GRACE_SECONDS", 0, raising=False)
    with pytest.raises(Death):
        client.run(dies, id=order.id)
    assert order.settled() == (10, ["charge()", "refund()"])
    with pytest.raises(sluice.AbortedError):
        client.run(aborts, id=order.id)
    second_process(middleware, order, saver)(max_attempts=1)
    assert answers(booker(middleware, order, saver, "")) == ["Booked b."]


def test_a_holder_that_is_only_slow_cannot_commit_once_its_claim_is_taken(client, middleware, order, monkeypatch):
    def slow(tx):
        middleware.invoke(tx, booker(middleware, order, saver, "a"), {"messages": "First."}, THREAD)
        second_process(middleware, order, saver)(max_attempts=1)

    saver = InMemorySaver()
    monkeypatch.setattr("sluice._agents.langchain.claims.GRACE_SECONDS", 0, raising=False)
    with pytest.raises(sluice.AbortedError, match="its claim on thread"):
        client.run(slow, id=order.id, max_attempts=1)
    assert order.settled() == (10, ["book(b)"])


def test_workflows_that_race_on_a_thread_each_see_all_earlier_commits(middleware, order):
    storage_lock = threading.Lock()

    class Atomic(InMemorySaver):  # as a database is
        def put(self, *arguments):
            with storage_lock:
                return super().put(*arguments)

        def list(self, *arguments, **options):
            with storage_lock:
                return iter([*super().list(*arguments, **options)])

    def book_next(state):
        count = str(sum("Booked" in message.text for message in state["messages"]))
        caller(middleware)("book", order.text(count))
        middleware.finish()
        return {"messages": [("ai", f"Booked {count}.")]}

    saver, graph = Atomic(), StateGraph(MessagesState).add_node(book_next).add_edge(START, "book_next")

    def work(n):
        agent = graph.compile(checkpointer=copy.copy(saver))
        middleware.invoke(agent, {"messages": "Next."}, THREAD, id=f"{order.id}-{n}", max_attempts=100)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(12)))
    assert answers(graph.compile(checkpointer=saver)) == [f"Booked {n}." for n in range(12)]
    assert sorted(order.settled()[1]) == sorted(f"book({n})" for n in range(12))
