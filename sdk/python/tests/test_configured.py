"""An app's workflows call the tools of sluice.toml, by name or through a typed stub."""

import asyncio
import os

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS

import sluice

app = sluice.App(os.environ["SLUICE_GATEWAY"], connect_timeout=MAX_WAIT_SECONDS)


class Shelf(pydantic.BaseModel):
    crate_count: int = pydantic.Field(alias="crateCount")
    note: str | None = None


@app.configured
def get(key: str) -> Shelf: ...


@app.configured
def put(key: str, value: Shelf) -> None: ...


@app.configured
def charge(order: str, text: str = "in full") -> None: ...


@app.configured(name="book")
def book_a_truck(order: str, text: str) -> sluice.Placeholder: ...


@app.configured(repeat=True)
def reserve(key: str, qty: int) -> None: ...


@pytest.fixture(scope="module", autouse=True)
def started():
    with app:
        yield


def test_a_submitted_workflow_calls_them(order):
    @app.workflow(name="w" + order.id)
    def ship(tx, id: str) -> int:
        reserve(tx, id, 2), reserve(tx, id, 2), charge(tx, id)
        assert isinstance(book_a_truck(tx, id, text="a truck"), sluice.Placeholder)
        return tx.call("get", {"key": id})

    assert ship.start(order.id).result(MAX_WAIT_SECONDS) == 6
    assert order.settled() == (6, ["charge(in full)", "book(a truck)"])


def test_a_model_goes_by_its_aliases_and_an_answer_gets_its_type(order):
    async def workflow(tx):
        await put(tx, order.id, Shelf(crateCount=3))
        answers = await asyncio.gather(get(tx, order.id), tx.call("get", order.key()))
        assert answers == [Shelf(crateCount=3), {"crateCount": 3}]
        tx.abort("the shop stores only numbers")

    with pytest.raises(sluice.AbortedError, match="only numbers"):
        asyncio.run(app.run_async(workflow))


@pytest.mark.parametrize(("then", "words"), [(charge, "declare it with repeat=True"), (get, "does not fit")])
def test_a_repeat_or_an_answer_of_another_type_aborts(order, then, words):
    with pytest.raises(sluice.AbortedError, match=words):
        app.run(lambda tx: (charge(tx, order.id), then(tx, order.id)))
    assert order.settled() == (10, ["charge(in full)", "refund(in full)"])


def test_a_stub_with_a_body_is_refused():
    with pytest.raises(TypeError, match="must be only `...`"):
        app.configured(name="charge")(lambda order: print(order))
