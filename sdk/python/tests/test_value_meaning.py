"""What JSON does not say of a value is kept too: its unset fields, its order and its zone."""

import dataclasses
import datetime
import itertools
import uuid
from collections import OrderedDict, deque
from decimal import Decimal
from typing import Annotated, Any, Literal

import pydantic
import pytest
import typing_extensions
from conftest import MAX_WAIT_SECONDS, until
from pydantic.alias_generators import to_camel
from support import app, new_app, unique  # noqa: F401
from test_values import write_and_read

import sluice
from sluice._values.codec import Codec
from sluice._values.json import decode, encode
from sluice._values.signature import Sent, Signature, signature_of
from sluice._values.unset import list_unset

# ruff: noqa: F811

HELD = {"dedupe": "key", "key_lifetime": 86400, "resources": [], "never_refuses": True}


def call(app, tool, **arguments):
    """Calls a tool as a caller does that lacks its function."""
    return app.client.run(lambda tx: tx.call(tool, arguments), id=unique()).value


def typed(function, *needed):
    return Signature(function.__name__, signature_of(function), needed=needed)


def received(signature, sent):
    return signature.load(encode(sent.members), sent.unset).args[0]


def value_of(app, workflow):
    return app.run(workflow).value


def resumed(app, workflow):
    with app:
        handle = workflow.start()
        app.answer(handle.status(MAX_WAIT_SECONDS), True)
        return handle.result(MAX_WAIT_SECONDS)


class Address(pydantic.BaseModel):
    city: str | None = None


class Patch(pydantic.BaseModel):
    email: str | None = None
    phone: str | None = None
    tags: list[str] = []
    address: Address = pydantic.Field(default_factory=Address)


def given(patch):
    return patch.model_dump(exclude_unset=True)


@pytest.mark.parametrize("members", [{"phone": "2"}, {"email": None, "tags": [], "address": {}}])
def test_an_argument_has_only_the_fields_that_were_set(members):
    app, seen, name = new_app(), [], unique()

    def apply(patches: list[Patch]) -> None:
        seen.append(given(patches[0]))

    held = app.irreversible(name=unique(), **HELD)(apply)
    now = app.reversible(
        name=name,
        undo_leaves_trace=False,
        undo=lambda _, patches: apply(patches),
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )(apply)

    @app.workflow(name=unique())
    def submitted(tx, patches: list[Patch]) -> None:
        apply(patches)

    with app:
        app.run(lambda tx: held(tx, [Patch(**members)]))
        submitted.start([Patch(**members)]).result(MAX_WAIT_SECONDS)
        call(app, name, patches=[members])
        with pytest.raises(ZeroDivisionError):
            app.run(lambda tx: (now(tx, [Patch(**members)]), 1 / 0))
        until(lambda: len(seen) == 5)
    assert seen == [members] * 5


class Change(pydantic.BaseModel):
    phone: str
    email: str = None  # which does not fit its own type
    note: str = ""
    active: bool = True
    id: str = pydantic.Field(default_factory=unique)


@pytest.mark.parametrize("members", [{"phone": "2"}, {"phone": "2", "note": "", "active": True}])
def test_an_unset_field_arrives_unset_and_with_the_senders_value(members):
    app, seen, change = new_app(), [], Change(**members)

    def apply(changes: dict[int, Change]) -> None:
        seen.append((changes[7], given(changes[7])))

    read = app.read(name=unique(), resources=[])(apply)
    held = app.irreversible(name=unique(), **HELD)(apply)
    now = app.reversible(
        name=unique(),
        undo_leaves_trace=False,
        undo=lambda _, changes: apply(changes),
        dedupe="key",
        key_lifetime=86400,
        resources=[],
    )(apply)
    step = app.recorded(apply)

    @app.workflow(name=unique())
    def submitted(tx, changes: dict[int, Change]) -> None:
        step(tx, changes)

    with app:
        app.run(lambda tx: (read(tx, {7: change}), held(tx, {7: change}), submitted.submit(tx, {7: change}).id))
        submitted.start({7: change}).result(MAX_WAIT_SECONDS)
        with pytest.raises(ZeroDivisionError):
            app.run(lambda tx: (now(tx, {7: change}), 1 / 0))
        until(lambda: len(seen) == 6)
    assert seen == [(change, members)] * 6


def test_unset_fields_stay_unset_beside_a_placeholder():
    app, seen = new_app(), []

    @app.irreversible(name=unique(), **HELD)
    def apply(change: Change) -> str:
        seen.append(given(change))
        return "3"

    with app:
        app.run(lambda tx: apply(tx, Change(phone=apply(tx, Change(phone="2")))))
        until(lambda: len(seen) == 2)
    assert seen == [{"phone": "2"}, {"phone": "3"}]


def test_the_defaults_that_are_filled_in_for_an_undo_are_not_set():
    def apply(line: Line) -> None:
        pass

    signature = typed(apply)
    filled = signature.with_defaults(signature.dump([{}], {})[0])
    line = received(signature, filled)
    assert (line.id, given(line)) == (filled.members["line"]["id"], {})


@pytest.mark.parametrize("holder", [list, frozenset])
def test_an_empty_default_is_the_senders_too(holder):
    def signature(hint, default):
        fields = {"currency": (hint, default), "share": (int, ...)}
        kind = pydantic.create_model("Payout", __config__={"frozen": True}, **fields)

        def pay(payouts: holder[kind]) -> None:
            pass

        return kind, typed(pay)

    (payout, sender), (_, worker), (_, stricter) = map(signature, [str | None, str | None, str], [None, "EUR", "EUR"])
    sent = sender.dump([holder([payout(share=1), payout(share=2, currency="USD")])], {})[0]
    for arguments in sent, worker.with_defaults(sent, whole=True):
        first, second = sorted(received(worker, arguments), key=lambda each: each.share)
        assert (first.currency, given(first), second.currency) == (None, {"share": 1}, "USD")
    assert [bool(each.parameters.misfit(encode(sent.members), sent.unset)) for each in (stricter, worker)] == [
        True,
        False,
    ]


class Account(pydantic.BaseModel, frozen=True):
    id: int
    email: str | None = None
    active: bool = True


def by_id(accounts):
    return sorted(accounts, key=lambda account: account.id)


def taking(hint):
    def apply(accounts: hint) -> None:
        pass

    return typed(apply)


def test_an_item_of_a_set_keeps_its_unset_fields_if_json_changes_its_repr():
    class Visit(pydantic.BaseModel, frozen=True):
        at: datetime.datetime
        paid: bool = False

    first, second = (datetime.datetime(2027, 1, day, tzinfo=datetime.UTC) for day in (6, 7))
    visits = [Visit(at=first), Visit(at=second, paid=False)]
    signature = taking(frozenset[Visit])
    sent = signature.dump([frozenset(visits)], {})[0]
    for arguments in sent, signature.with_defaults(sent, whole=True):
        loaded = received(signature, arguments)
        assert list(map(given, sorted(loaded, key=lambda visit: visit.at))) == list(map(given, visits))


def by_token(patches):
    return sorted(patches, key=lambda patch: patch.token)


@pytest.mark.parametrize("sender", ["has the validator", "has the plain type", "has no type"])
@pytest.mark.parametrize("arrange", [list, by_id, by_token, lambda items: items[1:], lambda items: items[::-1]])
def test_each_item_has_its_own_unset_fields_or_the_rearranged_list_is_refused(sender, arrange):
    class Address(pydantic.BaseModel):
        country: str = "US"

    class Patch(pydantic.BaseModel):
        id: int
        token: str = pydantic.Field(default_factory=unique)
        active: bool = True
        note: str | None = None
        address: Address = pydantic.Field(default_factory=Address)

    choices = [{}, {"token": "t"}, {"active": True}, {"note": None}, {"note": "n"}, {"address": {"country": "US"}}]
    worker = taking(Annotated[list[Patch], pydantic.AfterValidator(arrange)])
    caller = worker if sender == "has the validator" else taking(list[Patch])
    for chosen in itertools.product(choices + [{"address": {}}], repeat=2):
        patches = [Patch(id=2, **chosen[0]), Patch(id=3), Patch(id=1, **chosen[1])]
        named = {"accounts": patches}
        sent = Sent(decode(encode(named)), list_unset(named)) if sender == "has no type" else caller.dump([], named)[0]
        for arguments in sent, worker.with_defaults(sent), worker.with_defaults(sent, whole=True):
            if arrange(patches) != patches:
                with pytest.raises(ValueError, match="rearranges accounts"):
                    received(worker, arguments)
            else:
                loaded = received(worker, arguments)
                assert (loaded, list(map(given, loaded))) == (patches, list(map(given, patches)))


def test_a_field_that_only_the_worker_derives_sets_no_other():
    class Patch(pydantic.BaseModel):
        token: str = pydantic.Field(default_factory=unique)
        active: bool = True
        link: str = ""

    class WorkersPatch(Patch):
        @pydantic.model_validator(mode="after")
        def fill(self):
            self.link = self.link or f"/u/{self.token}"
            return self

    arrived = received(taking(WorkersPatch), taking(Patch).dump([sent := Patch()], {})[0])
    assert given(arrived) == {"link": f"/u/{sent.token}"}


def test_a_model_that_is_given_to_the_clients_own_methods_keeps_its_unset_fields():
    app, tool, workflow = new_app(), unique(), unique()

    @app.read(name=tool, resources=[])
    def fields(account: Account) -> list[str]:
        return sorted(given(account))

    @app.workflow(name=workflow)
    def apply(tx, account: Account) -> list[str]:
        return sorted(given(account))

    class Input(pydantic.BaseModel):
        account: Account

    records, arguments = app.records(unique(), dict[str, Any]), {"account": Account(id=1, email=None)}
    with new_app() as early, app:  # the first has no such tool on its list
        assert early.run(lambda tx: tx.call(tool, arguments)).value == ["email", "id"]
        client = app.client
        assert client.run(lambda tx: tx.call(tool, arguments), id=unique()).value == ["email", "id"]
        child = client.run(lambda tx: tx.submit(workflow, arguments), id=unique()).value
        for id in child, client.submit(workflow, arguments), client.submit(workflow, Input(**arguments)):
            assert client.result(id, MAX_WAIT_SECONDS) == ["email", "id"]
        client.run(lambda tx: tx.call(f"{records.name}.put", {"key": "1", "value": Account(id=1)}), id=unique())


def test_a_list_that_the_last_release_has_made_for_a_rearranged_argument_is_read():
    text = '{"accounts":[{"id":2,"email":"new","active":true},{"id":1,"email":"old","active":false}]}'
    signature = taking(Annotated[list[Account], pydantic.AfterValidator(by_id)])
    (loaded,) = signature.load(text, '[[[["accounts",1]],["active"]],[[[]],[]]]').args
    assert list(map(given, loaded)) == [{"id": 1, "email": "old", "active": False}, {"id": 2, "email": "new"}]


def test_a_repeat_is_seen_whichever_defaults_were_set():
    app = new_app()

    @app.irreversible(name=unique(), **HELD)
    def reopen(account: Account) -> None:
        pass

    with app, pytest.raises(sluice.AbortedError, match="twice"):
        app.run(lambda tx: (reopen(tx, Account(id=1)), reopen(tx, Account(id=1, active=True))))


def test_a_workflow_without_types_is_not_given_the_list_of_unset_fields():
    app, name = new_app(), unique()

    @app.workflow(name=name)
    def apply(tx, change: Change) -> Any: ...

    with app, app.client.serve({name: lambda tx, input: list(input)}):
        assert apply.start(Change(phone="2")).result(MAX_WAIT_SECONDS) == ["change"]


class Parcel(pydantic.BaseModel):
    kind: Literal["parcel"] = "parcel"


class Pallet(pydantic.BaseModel):
    kind: Literal["pallet", "half"] = "pallet"
    site: str | None = None
    note: str | None = None


def test_the_tag_of_a_union_and_the_name_of_a_resource_are_sent_though_unset():
    def send(load: Parcel | Pallet) -> None:
        pass

    arguments, misfit = typed(send, "site").dump([Pallet()], {})
    assert (arguments.members, misfit) == ({"load": {"kind": "pallet", "site": None}}, None)


def test_a_default_that_says_something_is_the_senders():
    def signature(default):
        kind = pydantic.create_model("Payout", cents=(int, ...), currency=(str, default))

        def pay(payout: kind) -> None:
            pass

        return kind, typed(pay)

    (payout, sender), (_, worker) = signature("USD"), signature("EUR")
    assert received(worker, sender.dump([payout(cents=500)], {})[0]).currency == "USD"


class Booked(pydantic.BaseModel):
    seat: str | None = None


class Waitlisted(pydantic.BaseModel):
    place: int | None = None


def test_unset_fields_are_sent_if_only_they_tell_a_union_apart():
    def book(wish: Booked | Waitlisted) -> Booked | Waitlisted:
        return wish

    signature = typed(book)
    assert signature.dump([Waitlisted()], {}) == (Sent({"wish": {"place": None}}, '[[[["wish"]],["place"]]]'), None)
    assert signature.result.round_trip(Waitlisted())[1] == Waitlisted()
    assert signature.result.dump_for_an_undo(Waitlisted()) == '{"place":null}'


def propose() -> Patch:
    return Patch(phone="2")


def locate() -> Address:
    return Address()


def test_made_default_arrives_set_in_a_record_and_in_a_tools_result(app):
    @app.read(name=unique(), resources=[])
    def propose() -> Account:
        return Account(id=1)

    assert given(value_of(app, propose)) == {"id": 1, "active": True}
    assert given(write_and_read(app, Account, Account(id=1))) == {"id": 1, "email": None, "active": True}


def test_a_result_has_only_the_fields_that_were_set():
    app = new_app()
    read, step = app.read(name=unique(), resources=[])(locate), app.recorded(propose)

    @app.workflow(name=unique())
    def workflow(tx) -> list[Any]:
        patch = step(tx)
        tx.pause("go on?")
        return [given(patch), given(read(tx))]

    assert resumed(app, workflow) == [{"phone": "2"}, {}]


@dataclasses.dataclass
class Plan:
    ranking: dict[uuid.UUID, int]


def test_a_recorded_step_keeps_its_order_and_its_keys():
    app, ids, calls = new_app(), [uuid.UUID(int=2), uuid.UUID(int=1)], []

    @app.recorded
    def rank(scores: dict[uuid.UUID, int]) -> Plan:
        calls.append(scores)
        return Plan(scores)

    @app.workflow(name=unique())
    def workflow(tx) -> list[uuid.UUID]:
        plan = rank(tx, dict.fromkeys(ids, 5))
        tx.pause("go on?")
        return list(plan.ranking)

    assert (resumed(app, workflow), len(calls)) == (ids, 1)


class Stop(typing_extensions.TypedDict, total=False):
    zip_code: Annotated[str, pydantic.Field(alias="zipCode")]


@dataclasses.dataclass
class Truck:
    axle_count: Annotated[int, pydantic.Field(alias="axles")] = 2


class Rate(pydantic.BaseModel, frozen=True):
    currency: str = pydantic.Field("USD", validation_alias=pydantic.AliasChoices("ccy", pydantic.AliasPath("in", 0)))


class Shipment(pydantic.BaseModel, alias_generator=to_camel):
    is_insured: bool = False
    last_stop: Stop = {}
    trucks: dict[int, Truck] = {}
    rates: frozenset[Rate] = frozenset()


@pytest.mark.parametrize(
    "aliased",
    [
        {"isInsured": True},
        {"is_insured": False, "isInsured": True},
        {"last_stop": {"zipCode": "7"}},
        {"trucks": {"1": {"axles": 5}}},
        {"rates": [{"ccy": "EUR"}]},
        {"rates": [{"in": ["NOK"]}]},
    ],
)
def test_an_argument_that_is_given_by_an_alias_is_refused_and_does_not_get_its_default(aliased):
    moved = Annotated[list[Shipment], pydantic.AfterValidator(lambda shipments: shipments[1:])]
    for kind, document in (Shipment, aliased), (Address | Shipment, aliased), (moved, [{}, aliased]):
        with pytest.raises(ValueError, match="whose name in JSON is"):
            taking(kind).load(encode({"accounts": document}))


def test_a_key_of_a_free_form_dict_is_no_alias():
    class Document(pydantic.BaseModel):
        id: str = pydantic.Field(alias="_id")
        number: int = pydantic.Field(alias="id")
        raw: dict

    document, insured = Document(_id="abc", id=7, raw={"_id": "abc"}), {"isInsured": True}
    assert Codec(Document).round_trip(document)[1] == document
    assert Codec(tuple[dict, Address | Shipment]).load(encode([insured, {"is_insured": True}])) == (
        insured,
        Shipment(**insured),
    )


def test_a_kept_payload_hides_no_alias():
    class Method(pydantic.BaseModel):
        raw: dict = {}

        @pydantic.model_validator(mode="before")
        @classmethod
        def keep_payload(cls, data):
            return {"raw": dict(data), **data} if isinstance(data, dict) else data

    class Card(Method):
        card_number: str | None = pydantic.Field(None, alias="cardNumber")

    class Bank(Method):
        bank_account: str | None = pydantic.Field(None, alias="bankAccount")
        owner: str = pydantic.Field("", alias="name")
        name: str = pydantic.Field("", alias="bankName")

    codec = Codec(Card | Bank)
    with pytest.raises(ValueError, match="whose name in JSON is bank_account"):
        codec.load('{"bankAccount":"NO93"}')
    bank = Bank(bankAccount="NO93")
    assert codec.round_trip(bank)[1] == bank


def test_the_name_of_a_field_counts_before_any_alias():
    class Swapped(pydantic.BaseModel):
        origin: str | None = pydantic.Field(None, alias="to")
        to: str | None = pydantic.Field(None, alias="origin")

    assert given(Codec(Swapped).load('{"to":"Oslo"}')) == {"to": "Oslo"}


class Item(pydantic.BaseModel, frozen=True):
    count: int

    @pydantic.model_validator(mode="before")
    @classmethod
    def upgrade(cls, data):
        return {"count": data["qty" if "qty" in data else "count"]} if isinstance(data, dict) else data


def test_the_old_name_of_a_field_does_not_undo_a_write(app):
    items = app.records(unique(), Item)
    call(app, f"{items.name}.put", key="k", value={"qty": 10, "note": "kept"})
    with pytest.raises(TypeError, match="an old name of the field"):
        app.run(lambda tx: items.update(tx, "k", count=7))


def test_the_key_error_of_a_validator_is_not_an_absent_record(app):
    items = app.records(unique(), Item)
    call(app, f"{items.name}.put", key="k", value={})
    with pytest.raises(ValueError, match="does not fit its collection's type: KeyError"):
        value_of(app, lambda tx: items.get(tx, "k"))


class Line(pydantic.BaseModel, frozen=True):
    id: str = pydantic.Field(default_factory=unique)


class Basket(pydantic.BaseModel, frozen=True):
    email: Annotated[str, pydantic.StringConstraints(to_lower=True)]
    lines: list[Line]


def test_a_record_is_stored_as_it_reads(app):
    baskets = app.records(unique(), Basket, index=["email"])
    app.run(lambda tx: baskets.set(tx, "k", {"email": "Ada@X.com", "lines": [{}]}))
    assert value_of(app, lambda tx: baskets.get(tx, "k")) == value_of(app, lambda tx: baskets.get(tx, "k"))
    assert value_of(app, lambda tx: list(baskets.find(tx, email="ada@x.com"))) == ["k"]


def test_a_record_keeps_its_order(app):
    assert list(write_and_read(app, dict[str, int], {"zoe": 1, "ada": 2})) == ["zoe", "ada"]
    assert list(write_and_read(app, OrderedDict[str, int], OrderedDict(b=1, a=2))) == ["b", "a"]


@pytest.mark.parametrize("number", ["1.123456789012345678", str(2**53 + 1)])
def test_a_float_rounds_no_number(number):
    with pytest.raises(ValueError, match="a float would round"):
        Codec(list[float]).load(f"[{number}]")
    assert Codec(tuple[float, Decimal]).load(f"[{float(number)},{number}]") == (float(number), Decimal(number))


class Summer(datetime.tzinfo):
    """Stands for a ZoneInfo, which needs the machine's database of zones."""

    def utcoffset(self, moment):
        return moment and datetime.timedelta(hours=1 + (3 < moment.month < 11))

    def dst(self, moment):
        return None

    def tzname(self, moment):
        return "Oslo"


def test_a_time_that_would_lose_its_zone_is_refused(app):
    noon = datetime.datetime(2030, 3, 31, 12, tzinfo=Summer())
    with pytest.raises(TypeError, match="with a fixed offset"):
        write_and_read(app, datetime.datetime, noon)
    assert write_and_read(app, datetime.datetime, noon.astimezone(datetime.UTC)) == noon
    assert Codec(datetime.datetime).dump_for_an_undo(noon)


class Invoice(pydantic.BaseModel, frozen=True):
    total: Decimal = Decimal(5)
    due: datetime.datetime = datetime.datetime(2030, 1, 2, tzinfo=datetime.UTC)
    number: Annotated[int, pydantic.PlainSerializer(str)] = 7
    size: float = 1e30


def test_a_search_is_spelled_as_the_record_is_or_is_refused(app):
    invoices = app.records(unique(), Invoice, index=["total", "due", "number", "size"])

    def find(tx, **where):
        invoices.set(tx, "k", Invoice())
        return list(invoices.find(tx, **where))

    decimals = [{"number": Decimal("7.00")}, {"size": Decimal(10**30)}]
    for where in [{"number": 7}, {"size": 10**30}, {"total": "5"}, *decimals]:
        assert value_of(app, lambda tx, where=where: app.transactional(find)(tx, **where)) == ["k"]
    for where in [{"total": Decimal(5)}, {"total": 5}, {"due": Invoice().due}]:
        with pytest.raises(TypeError, match="may be stored with another spelling"):
            value_of(app, lambda tx, where=where: app.transactional(find)(tx, **where))


class Tagged(pydantic.BaseModel):
    tags: set[int]


def test_a_set_in_a_model_has_one_spelling():
    first, second = Tagged(tags=[0, 8]), Tagged(tags=[8, 0])  # these collide, so each set has its own order
    assert list(first.tags) != list(second.tags)
    assert encode(first) == encode(second) == Codec(Tagged).dump(second)


@dataclasses.dataclass
class Approve:
    order: int


@dataclasses.dataclass
class Reject:
    order: int


@pytest.mark.parametrize(("first", "other"), [(Approve(1), Reject(1)), (Patch(), Patch(email=None))])
def test_an_id_tells_inputs_apart_that_have_the_same_json(client, first, other):
    decide = client.workflow(unique())(lambda tx, decision: None)
    decide(first)
    assert decide(first).repeat
    with pytest.raises(sluice.SluiceError) as refused:
        decide(other)
    assert refused.value.code == sluice.Code.ID_REUSED


@pytest.mark.parametrize("is_async", [False, True])
def test_a_worker_checks_a_held_call_before_the_commit(is_async):
    app, name, days = new_app(), unique(), []

    def ship(day: datetime.date) -> str:
        days.append(day)
        return "2030-01-03"

    async def ship_async(day: datetime.date) -> str:
        return ship(day)

    app.irreversible(name=name, **HELD)(ship_async if is_async else ship)
    with app:
        with pytest.raises(sluice.CallError, match="do not fit the type hints"):
            call(app, name, day="02/01/2030")
        app.client.run(lambda tx: tx.call(name, {"day": tx.call(name, {"day": "2030-01-02"})}), id=unique())
        until(lambda: len(days) == 2)


def test_an_argument_that_names_a_resource_has_one_spelling():
    app, id, names = new_app(), uuid.UUID("abcdefab-0000-4000-8000-00000000000a"), [unique(), unique()]

    def touch(id: uuid.UUID) -> None:
        pass

    read = app.read(name=names[0], resources=["account/{id}"])(touch)
    app.irreversible(name=names[1], **HELD | {"resources": ["account/{id}"]})(touch)
    with app:
        for name in names:
            with pytest.raises((sluice.RefusedError, sluice.CallError), match=f'must be spelled "{id}"'):
                call(app, name, id=str(id).upper())
            call(app, name, id=str(id))
        app.run(lambda tx: read(tx, str(id).upper()))


def test_a_deque_keeps_its_maxlen_or_is_refused(app):
    @dataclasses.dataclass(frozen=True)
    class Recent:
        seen: deque[int] = dataclasses.field(default_factory=lambda: deque(maxlen=2))

    class Bounded(pydantic.BaseModel, frozen=True):
        seen: Annotated[deque[int], pydantic.AfterValidator(lambda seen: deque(seen, maxlen=2))]

    with pytest.raises(TypeError, match="maxlen"):
        write_and_read(app, Recent, Recent())
    assert write_and_read(app, Bounded, Bounded(seen=[1, 2, 3])).seen.maxlen == 2
    assert write_and_read(app, Recent, Recent(deque([1]))) == Recent(deque([1]))
