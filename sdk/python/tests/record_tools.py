"""A tool changes a transactional function's records. TestPythonRecordTools in sdk/scenarios runs this."""

import contextlib
import dataclasses
import os
import threading
import uuid

import pytest
from conftest import MAX_WAIT_SECONDS
from pydantic_ai import Agent
from support import Table
from test_agents import pydantic_model

import sluice
from sluice import pydantic_ai


@dataclasses.dataclass(frozen=True)
class Product:
    stock: int
    buyer: str = ""


app = sluice.App(os.environ["RECORD_TOOLS_GATEWAYS"], connect_timeout=MAX_WAIT_SECONDS)
products = app.records("products", Product)
sales = sluice.App().records("products", dataclasses.make_dataclass("Sale", [("buyer", str)], frozen=True))
get = app.transactional(lambda tx, sku: products.get(tx, sku))
set_stock = app.transactional(lambda tx, sku, stock: products.update(tx, sku, stock=stock))


@app.configured
def reserve(sku: str, qty: int) -> None: ...


@pytest.fixture(scope="module", autouse=True)
def started():
    with app:
        yield


@pytest.fixture
def sku():
    key = uuid.uuid4().hex
    app.run(lambda tx: [products.set(tx, each, Product(10)) for each in (key, f"other-{key}")])
    return key


def stored(sku):
    return app.run(lambda tx: products.get(tx, sku)).value


cases = Table()
UNDOES = "was read as .*10.*, and is now .*4"


@cases(UNDOES)
def second_read_lets_an_old_value_undo_an_add(tx, sku):
    old, _, _ = products.get(tx, sku), reserve(tx, sku, 6), products.get(tx, sku)
    products.update(tx, sku, stock=old.stock - 1)


@cases(UNDOES)
def equal_assignment_is_unseen(tx, sku):
    products.get(tx, sku), reserve(tx, sku, 6)
    products.update(tx, sku, stock=10)


@cases(UNDOES)
def old_value_from_a_getter(tx, sku):
    old, _ = get(tx, sku), reserve(tx, sku, 6)
    products.update(tx, sku, stock=old.stock - 1)


@cases(UNDOES)
def old_value_to_a_setter(tx, sku):
    old, _ = products.get(tx, sku), reserve(tx, sku, 6)
    set_stock(tx, sku, old.stock - 1)


@cases(UNDOES)
def old_value_from_a_search(tx, sku):
    old, _ = products.find(tx, prefix=sku)[sku], reserve(tx, sku, 6)
    products.update(tx, sku, stock=old.stock - 1)


@cases(UNDOES)
def discard_of_what_has_changed(tx, sku):
    products.get(tx, sku), reserve(tx, sku, 6)
    products.discard(tx, sku)


@cases("use products.update")
def set_of_the_old_object(tx, sku):
    old, _ = get(tx, sku), reserve(tx, sku, 6)
    products.set(tx, sku, dataclasses.replace(old, buyer="ada"))


@cases(Product(4, "ada"))
def another_member_after_the_call(tx, sku):
    products.get(tx, sku), reserve(tx, sku, 6)
    products.update(tx, sku, buyer="ada")
    assert products.get(tx, sku) == Product(4, "ada")


@cases(Product(8))
def the_call_changed_another_record(tx, sku):
    for qty in 1, 2:
        old, _ = products.get(tx, sku), reserve(tx, f"other-{sku}", qty)
        products.update(tx, sku, stock=old.stock - 1)


@cases(Product(3))
def a_function_of_their_own(tx, sku):
    products.get(tx, sku), reserve(tx, sku, 6)
    app.transactional(lambda tx: set_stock(tx, sku, get(tx, sku).stock - 1))(tx)


@cases(Product(93, "ada and bob"))
def a_read_sees_the_call_and_the_call_sees_a_write(tx, sku):
    products.update(tx, sku, stock=100, buyer="ada")
    reserve(tx, sku, 3)
    assert products.get(tx, sku).stock == 97
    reserve(tx, sku, 4)
    products.update(tx, sku, buyer=products.get(tx, sku).buyer + " and bob")


@cases(Product(97))
def a_call_follows_a_blind_write(tx, sku):
    products.set(tx, sku, Product(1))
    tx.all(lambda tx: (products.set(tx, sku, Product(100)), reserve(tx, sku, 3)))


@cases(Product(4, "ada"))
def a_member_that_the_type_lacks_keeps_the_add(tx, sku):
    sales.get(tx, sku), reserve(tx, sku, 6)
    sales.update(tx, sku, buyer="ada")


@cases(Product(3))
def a_call_beside_the_function_waits_for_it(tx, sku):
    has_read = threading.Event()
    take = app.transactional(lambda tx: set_stock(tx, sku, (get(tx, sku).stock - 1, has_read.set())[0]))
    tx.all(take, lambda tx: (has_read.wait(MAX_WAIT_SECONDS), reserve(tx, sku, 6)))


@cases(Product(7))
def a_write_is_dropped_after_a_call_beside_it(tx, sku):
    has_set = threading.Event()

    def restock(tx):
        with contextlib.suppress(ZeroDivisionError):
            app.transactional(lambda tx: (products.set(tx, sku, Product(100)), has_set.set(), 1 / 0))(tx)

    tx.all(restock, lambda tx: (has_set.wait(MAX_WAIT_SECONDS), reserve(tx, sku, 3)))


@pytest.mark.parametrize("place", [lambda body: body, app.transactional], ids=["workflow", "function"])
@pytest.mark.parametrize(("body", "expected"), cases)
def test_no_write_undoes_the_call(sku, place, body, expected):
    is_refused = isinstance(expected, str)
    with pytest.raises((sluice.SluiceError, TypeError), match=expected) if is_refused else contextlib.nullcontext():
        app.run(lambda tx: place(body)(tx, sku))
    assert stored(sku) == (Product(10) if is_refused else expected)


def test_an_update_after_its_callers_call_is_dropped_with_its_function(sku):
    def workflow(tx):
        products.get(tx, sku), reserve(tx, f"other-{sku}", 1)
        with contextlib.suppress(ZeroDivisionError):
            app.transactional(lambda tx: (products.update(tx, sku, buyer="ada"), 1 / 0))(tx)

    app.run(workflow)
    assert (stored(sku), stored(f"other-{sku}")) == (Product(10), Product(9))


def test_a_record_that_is_found_does_not_undo_the_call(sku):
    @app.transactional
    def sell(tx):
        reserve(tx, sku, 6)
        products.update(tx, sku, stock=products.find(tx, prefix=sku)[sku].stock - 1)

    try:
        app.run(sell)
    except sluice.SluiceError as error:  # a search cannot see a statement
        assert "search before that call" in str(error)
    else:
        assert stored(sku) == Product(3)


def test_a_tool_that_is_not_listed_cannot_overtake_a_write(sku, monkeypatch):
    monkeypatch.delitem(app.client._tools, "reserve")
    assert app.run(lambda tx: (get(tx, sku).stock, reserve(tx, sku, 3), get(tx, sku).stock)[::2]).value == (10, 7)
    del app.client._tools["reserve"]
    app.run(app.transactional(lambda tx: (products.set(tx, sku, Product(100)), reserve(tx, sku, 3))))
    assert stored(sku).stock == 97


def test_writes_that_were_sent_ahead_do_not_outlast_an_error(sku):
    @app.transactional
    def sell(tx):
        products.update(tx, sku, buyer="ada")
        reserve(tx, sku, 11)
        raise sluice.Refused("there are too few")

    def carry_on(tx):
        with contextlib.suppress(Exception):
            sell(tx)

    with pytest.raises((sluice.Refused, sluice.RefusedError)):
        app.run(carry_on)
    assert stored(sku) == Product(10)


needs_refusals = pytest.mark.skipif(not os.environ.get("RECORD_TOOLS_REFUSE"), reason="the tool cannot refuse")


@needs_refusals
def test_a_refused_line_leaves_the_rest_of_its_batch(sku):
    other = f"other-{sku}"

    @app.transactional
    def take(tx, key: str, qty: int):
        reserve(tx, key, qty)
        products.update(tx, key, buyer=products.get(tx, key).buyer + "a")

    @app.transactional
    def batch(tx):
        for line in (sku, 3), (other, 11), (sku, 1), (sku, 12), (other, 2):
            with contextlib.suppress(sluice.RefusedError):
                take(tx, *line)

    app.run(batch)
    assert (stored(sku), stored(other)) == (Product(6, "aa"), Product(8, "a"))


@needs_refusals
@pytest.mark.parametrize("writer", ["nested", "caller"])
def test_a_write_that_a_nested_function_sends_ahead_goes_with_its_writers_error(sku, writer):
    @app.transactional
    def take(tx):
        if writer == "nested":
            products.update(tx, sku, buyer="ada")
        reserve(tx, sku, 11)

    @app.transactional
    def outer(tx):
        if writer == "caller":
            products.update(tx, sku, buyer="ada")
        with contextlib.suppress(sluice.RefusedError):
            take(tx)
        if writer == "caller":
            raise sluice.Refused("there are too few")

    def carry_on(tx):
        with contextlib.suppress(Exception):
            outer(tx)

    with pytest.raises((sluice.Refused, sluice.RefusedError)):
        app.run(carry_on)
    assert stored(sku) == Product(10)


@pytest.mark.skipif("RECORD_TOOLS_REFUSE" in os.environ, reason="only a database has reads in SQL")
def test_a_read_in_sql_does_not_miss_its_functions_write():
    key = uuid.uuid4().hex

    @app.transactional
    def add(tx, count_first):
        if not count_first:
            products.set(tx, key, Product(1))
        tx.call("count", {"sku": key})
        products.set(tx, key, Product(2))

    with pytest.raises(sluice.SluiceError, match="call it first"):
        app.run(lambda tx: add(tx, count_first=False))
    app.run(lambda tx: add(tx, count_first=True))
    assert stored(key) == Product(2)


@pytest.mark.parametrize(("between", "stock"), [("look", 9), ("note", None), ("put_back", None)])
def test_a_models_repeat_is_not_put_in_doubt_by_its_own_tool(sku, between, stock):
    def sell(tx) -> None:
        products.get(tx, sku)
        reserve(tx, sku, 1)

    def look(tx) -> None:
        products.get(tx, sku)

    def note(tx) -> None:
        products.update(tx, f"other-{sku}", buyer="ada")

    def put_back(tx) -> None:
        products.update(tx, sku, stock=products.get(tx, sku).stock + 1)

    model = pydantic_model([[("sell", {})], [(between, {})], [("sell", {})], "Done."])
    agent = Agent(model, tools=pydantic_ai.tools(sell, look, note, put_back))
    with contextlib.nullcontext() if stock else pytest.raises(sluice.AbortedError, match="a repeat or a new call"):
        app.run(lambda tx: pydantic_ai.run_sync(tx, agent, "Go.").output)
    assert stored(sku).stock == (stock or 10)
