"""A tool changes a transactional function's records. TestPythonRecordTools in sdk/scenarios runs this."""

import asyncio
import contextlib
import contextvars
import copy
import dataclasses
import os
import pickle
import threading
import uuid

import pydantic
import pytest
from conftest import MAX_WAIT_SECONDS

import sluice
from sluice._current import current_tx


@dataclasses.dataclass
class Product:
    stock: int
    buyer: str = ""


app = sluice.App(os.environ["RECORD_TOOLS_GATEWAYS"], connect_timeout=MAX_WAIT_SECONDS)
products, orders = app.records("products", Product), app.records("orders", int)


@pytest.fixture(scope="module", autouse=True)
def started():
    with app:
        yield


@pytest.fixture
def sku():
    key = uuid.uuid4().hex
    app.run(lambda: products.update({key: Product(10)}))
    return key


def reserve(sku, qty):
    return current_tx().call("reserve", {"sku": sku, "qty": qty})


def in_function(function):
    return app.run(app.transactional(function)).value


def stored(sku):
    return in_function(lambda: products[sku])


@pytest.mark.parametrize("how", ["in place", "set", "read again", "call again"])
def test_a_write_of_the_old_value_is_refused(sku, how):
    def sell():
        product = products[sku]
        reserve(sku, 6)
        if how == "read again":
            products[sku]
        product.buyer = "ada"
        if how == "set":
            products[sku] = dataclasses.replace(product)
        if how == "call again":
            reserve(sku, 1)

    with pytest.raises(sluice.SluiceError, match="read the record again after the call"):
        in_function(sell)
    assert stored(sku) == Product(10)


def test_a_second_read_does_not_let_the_old_value_undo_the_call(sku):
    def sell(from_old):
        old, _, fresh = products[sku], reserve(sku, 6), products[sku]
        products[sku] = dataclasses.replace(old if from_old else fresh, buyer="bob")

    def put_back():
        old, _ = products[sku], reserve(sku, 1)
        del products[sku]
        products[sku] = dataclasses.replace(old, buyer="on purpose")

    with pytest.raises(sluice.SluiceError, match="read the record again after the call"):
        in_function(lambda: sell(from_old=True))
    in_function(lambda: sell(from_old=False))
    assert stored(sku) == Product(4, "bob")
    in_function(put_back)
    assert stored(sku) == Product(4, "on purpose")


def test_a_read_sees_the_call_and_the_call_sees_a_write(sku):
    def sell():
        product = products[sku]
        product.stock, product.buyer = 100, "ada"
        reserve(sku, 3)
        left = products[sku].stock
        reserve(sku, 4)
        products[sku].buyer += " and bob"
        return left

    assert in_function(sell) == 97
    assert stored(sku) == Product(93, "ada and bob")


def test_a_record_that_is_found_does_not_undo_the_call(sku):
    def sell():
        reserve(sku, 6)
        products.find(prefix=sku)[sku].buyer = "ada"

    try:
        in_function(sell)
    except sluice.SluiceError as error:  # a search cannot see a statement
        assert "search before that call" in str(error)
    else:
        assert stored(sku) == Product(4, "ada")


def test_a_call_follows_a_blind_write(sku):
    in_function(lambda: (products.update({sku: Product(100)}), reserve(sku, 3)))
    assert stored(sku) == Product(97)


def test_other_records_are_written_as_before(sku):
    def sell():
        other, _ = products.setdefault(f"{sku}/other", Product(1)), products[sku]
        reserve(sku, 6)
        other.buyer, orders[sku] = "ada", 6

    in_function(sell)
    assert (stored(sku), stored(f"{sku}/other")) == (Product(4), Product(1, "ada"))


def test_a_call_beside_the_function_is_not_overwritten(sku):
    async def both():
        has_read, has_reserved = asyncio.Event(), asyncio.Event()

        @app.transactional
        async def note():
            product = await products.get_async(sku)
            has_read.set()
            await has_reserved.wait()
            product.buyer = "ada"

        async def beside():
            await has_read.wait()
            await reserve(sku, 6)
            has_reserved.set()

        await asyncio.gather(note(), beside())

    with pytest.raises(sluice.SluiceError, match="read the record again after the call"):
        asyncio.run(app.run_async(both))
    assert stored(sku) == Product(10)


@pytest.mark.parametrize("whose", ["its own", "another"])
def test_a_thread_without_bind_does_not_overtake_a_blind_write(sku, whose):
    key = sku if whose == "its own" else f"{sku}/other"

    def restock():
        products[key] = Product(100)
        thread = threading.Thread(target=current_tx().call, args=("reserve", {"sku": sku, "qty": 3}))
        thread.start()
        thread.join()

    if key == sku:
        with pytest.raises(sluice.SluiceError, match="in a job that has `bind`"):
            in_function(restock)
        assert stored(sku) == Product(10)
    else:
        in_function(restock)
        assert (stored(sku), stored(key)) == (Product(7), Product(100))


def test_a_blind_write_is_dropped_after_a_call_beside_it(sku):
    @app.transactional
    def restock():
        products[sku] = Product(100)
        thread = threading.Thread(target=current_tx().call, args=("reserve", {"sku": sku, "qty": 3}))
        thread.start()
        thread.join()
        raise sluice.Refused("not today")

    def carry_on():
        with contextlib.suppress(sluice.Refused):
            restock()

    app.run(carry_on)
    assert stored(sku) == Product(7)


@pytest.mark.parametrize("read", ["answered", "in flight"])
def test_a_blind_write_is_cancelled_after_a_call_beside_it(sku, read):
    async def give_up():
        has_set = asyncio.Event()

        @app.transactional
        async def restock():
            products[sku] = Product(100)
            has_set.set()
            await asyncio.Event().wait()

        restocking = asyncio.create_task(restock())
        await has_set.wait()
        call = current_tx().start("reserve", {"sku": sku, "qty": 3})
        if read == "answered":
            await call.result()
        restocking.cancel()
        with pytest.raises(asyncio.CancelledError):
            await restocking
        await call.result()

    asyncio.run(app.run_async(give_up))
    assert stored(sku) == Product(7)


def test_a_member_that_the_type_lacks_keeps_the_add(sku):
    @dataclasses.dataclass
    class Sale:
        buyer: str

    sales = sluice.App(os.environ["RECORD_TOOLS_GATEWAYS"]).records("products", Sale)

    def sell():
        app.transactional(lambda: sales[sku])()
        reserve(sku, 6)
        sales[sku] = Sale("ada")

    app.run(sell)
    assert stored(sku) == Product(4, "ada")


def test_a_tool_that_is_not_listed_cannot_overtake_a_write(sku, monkeypatch):
    monkeypatch.delitem(app.client._tools, "reserve")
    assert in_function(lambda: (products[sku].stock, reserve(sku, 3), products[sku].stock)[::2]) == (10, 7)
    del app.client._tools["reserve"]
    in_function(lambda: (products.update({sku: Product(100)}), reserve(sku, 3))[0])
    assert stored(sku).stock == 97


def test_writes_that_were_sent_ahead_do_not_outlast_an_error(sku):
    @app.transactional
    def sell():
        products[sku].buyer = "ada"
        reserve(sku, 11)
        raise sluice.Refused("there are too few")

    def carry_on():
        with contextlib.suppress(Exception):
            sell()

    with pytest.raises((sluice.Refused, sluice.RefusedError)):
        app.run(carry_on)
    assert stored(sku) == Product(10)


needs_refusals = pytest.mark.skipif(not os.environ.get("RECORD_TOOLS_REFUSE"), reason="the tool cannot refuse")


@needs_refusals
def test_a_refused_line_leaves_the_rest_of_its_batch(sku):
    other = f"{sku}-other"
    app.run(lambda: products.update({other: Product(10)}))

    @app.transactional
    def take(key: str, qty: int):
        reserve(key, qty)
        products[key].buyer += "a"

    def batch():
        for line in (sku, 3), (other, 11), (sku, 1), (sku, 12), (other, 2):
            with contextlib.suppress(sluice.RefusedError):
                take(*line)

    in_function(batch)
    assert (stored(sku), stored(other)) == (Product(6, "aa"), Product(8, "a"))


@needs_refusals
@pytest.mark.parametrize("writer", ["nested", "caller"])
def test_a_write_that_a_nested_function_sends_ahead_goes_with_its_writers_error(sku, writer):
    @app.transactional
    def take():
        if writer == "nested":
            products[sku].buyer = "ada"
        reserve(sku, 11)

    @app.transactional
    def outer():
        if writer == "caller":
            products[sku].buyer = "ada"
        with contextlib.suppress(sluice.RefusedError):
            take()
        if writer == "caller":
            raise sluice.Refused("there are too few")

    def carry_on():
        with contextlib.suppress(Exception):
            outer()

    with pytest.raises((sluice.Refused, sluice.RefusedError)):
        app.run(carry_on)
    assert stored(sku) == Product(10)


@pytest.mark.skipif("RECORD_TOOLS_REFUSE" in os.environ, reason="only a database has reads in SQL")
def test_a_read_in_sql_does_not_miss_its_functions_write():
    key = uuid.uuid4().hex

    def add(count_first):
        if not count_first:
            products[key] = Product(1)
        current_tx().call("count", {"sku": key})
        products[key] = Product(2)

    with pytest.raises(sluice.SluiceError, match="call it first"):
        in_function(lambda: add(count_first=False))
    in_function(lambda: add(count_first=True))
    assert stored(key) == Product(2)


class Model(pydantic.BaseModel):
    stock: int
    buyer: str = ""


@dataclasses.dataclass(slots=True)
class Slotted:
    stock: int
    buyer: str = ""


def collection_of(kind):
    return sluice.App().records("products", kind)


@pytest.mark.parametrize("kind", [Product, Slotted, Model])
@pytest.mark.parametrize("how", ["at once", "read again", "call again", "another write"])
def test_an_assignment_of_the_old_value_is_refused(sku, kind, how):
    records = collection_of(kind)

    def restock():
        product = records[sku]
        reserve(sku, 6)
        if how == "read again":
            records[sku]
        product.stock = 10
        if how == "call again":
            reserve(sku, 1)
        if how == "another write":
            orders[sku] = 1

    with pytest.raises(sluice.SluiceError, match="read the record again after the call"):
        in_function(restock)
    assert stored(sku) == Product(10)
    assert "__setattr__" not in vars(kind)


@pytest.mark.parametrize("kind", [Product, Slotted, Model])
def test_an_equal_assignment_that_undoes_nothing_commits(sku, kind):
    records, other = collection_of(kind), uuid.uuid4().hex
    app.run(lambda: products.update({other: Product(10)}))

    def sell():
        product = records[sku]
        product.stock = 10
        reserve(other, 1)
        product.stock = 10
        reserve(sku, 6)
        product.buyer = ""
        assert type(product) is kind and product == kind(stock=10) == pickle.loads(pickle.dumps(product))
        copy.copy(product).stock = 10
        records[sku].buyer = "ada"

    in_function(sell)
    assert stored(sku) == Product(4, "ada")


@pytest.mark.parametrize("assigned", ["stock", "buyer"])
def test_an_equal_value_that_is_assigned_in_a_dict_is_refused_if_the_tool_has_changed_it(sku, assigned):
    records, old = collection_of(dict), {"stock": 1000, "buyer": "ada"}
    app.run(lambda: products.update({sku: Product(**old)}))

    def restock():
        product = records[sku]
        reserve(sku, 6)
        product[assigned] = old[assigned]

    refusal = pytest.raises(sluice.SluiceError, match="read the record again after the call")
    with refusal if assigned == "stock" else contextlib.nullcontext():
        in_function(restock)


def test_a_function_may_raise_after_an_equal_assignment(sku):
    @app.transactional
    def sell():
        product = products[sku]
        outside.run(reserve, sku, 6)
        product.buyer = ""
        outside.run(reserve, sku, 1)
        raise LookupError

    def workflow():
        nonlocal outside
        outside = contextvars.copy_context()
        with contextlib.suppress(LookupError):
            sell()

    outside = None
    app.run(workflow)
    assert stored(sku) == Product(3)


class Derived(pydantic.BaseModel):
    stock: int
    in_stock: bool = False

    @pydantic.model_validator(mode="after")
    def derive(self):
        self.in_stock = self.stock > 0
        return self


@pytest.mark.parametrize("then", ["nothing", "assigns", "calls the validator"])
def test_a_validator_that_pydantic_runs_again_assigns_no_old_value(sku, then):
    class Receipt(pydantic.BaseModel):
        product: Derived

    records = collection_of(Derived)

    def sell():
        product = records[sku]
        reserve(sku, 10)
        Receipt(product=product)
        if then == "assigns":
            product.in_stock = True
        if then == "calls the validator":
            product.derive()

    refusal = pytest.raises(sluice.SluiceError, match="read the record again after the call")
    with contextlib.nullcontext() if then == "nothing" else refusal:
        in_function(sell)
    assert stored(sku) == Product(0 if then == "nothing" else 10)
