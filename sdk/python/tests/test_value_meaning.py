"""What JSON does not say of a value is kept too: its unset fields, its order, its zone, and the objects it shares."""

import contextvars
import dataclasses
import datetime
import itertools
import threading
import uuid
from collections import OrderedDict, deque
from decimal import Decimal
from typing import Annotated, Any, Literal

import pydantic
import pytest
import typing_extensions
from conftest import MAX_WAIT_SECONDS, until
from pydantic.alias_generators import to_camel
from test_agent_functions import app  # noqa: F401
from test_functions import new_app
from test_values import unique, write_and_read

import sluice
from sluice._assignment import Assignment, _key
from sluice._json import decode, encode
from sluice._signature import Codec, Signature
from sluice._surroundings import Surroundings
from sluice._unset import split_unset, with_own_unset

# ruff: noqa: F811

HELD = {"dedupe": "key", "resources": [], "never_refuses": True}


def call(app, tool, **arguments):
    """Calls a tool as a caller does that lacks its function."""
    return app.client.run(lambda tx: tx.call(tool, arguments), id=unique()).value


def in_function(app, body):
    return app.run(app.transactional(body)).value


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
    now = app.reversible(name=name, undo=lambda _, patches: apply(patches), dedupe="key", resources=[])(apply)
    submitted = app.workflow(name=unique())(apply)
    with app:
        app.run(lambda: held([Patch(**members)]))
        submitted.start([Patch(**members)]).result(MAX_WAIT_SECONDS)
        call(app, name, patches=[members])
        with pytest.raises(ZeroDivisionError):
            app.run(lambda: (now([Patch(**members)]), 1 / 0))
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

    read = app.read(name=unique())(apply)
    held = app.irreversible(name=unique(), **HELD)(apply)
    now = app.reversible(name=unique(), undo=lambda _, changes: apply(changes), dedupe="key", resources=[])(apply)
    submitted = app.workflow(name=unique())(apply)
    with app:
        app.run(lambda: (read({7: change}), held({7: change}), submitted.submit({7: change}).id))
        submitted.start({7: change}).result(MAX_WAIT_SECONDS)
        with pytest.raises(ZeroDivisionError):
            app.run(lambda: (now({7: change}), 1 / 0))
        until(lambda: len(seen) == 6)
    assert seen == [(change, members)] * 6


def test_unset_fields_stay_unset_beside_a_placeholder():
    app, seen = new_app(), []

    @app.irreversible(name=unique(), **HELD)
    def apply(change: Change) -> str:
        seen.append(given(change))
        return "3"

    with app:
        app.run(lambda: apply(Change(phone=apply(Change(phone="2")))))
        until(lambda: len(seen) == 2)
    assert seen == [{"phone": "2"}, {"phone": "3"}]


def test_the_defaults_that_are_filled_in_for_an_undo_are_not_set():
    def apply(line: Line) -> None:
        pass

    signature = Signature(apply)
    filled = signature.with_defaults(signature.dump([{}], {})[0])
    (line,) = signature.load(encode(filled)).args
    assert (line.id, given(line)) == (filled["line"]["id"], {})


@pytest.mark.parametrize("holder", [list, frozenset])
def test_an_empty_default_is_the_senders_too(holder):
    def signature(hint, default):
        fields = {"currency": (hint, default), "share": (int, ...)}
        kind = pydantic.create_model("Payout", __config__={"frozen": True}, **fields)

        def pay(payouts: holder[kind]) -> None:
            pass

        return kind, Signature(pay)

    (payout, sender), (_, worker), (_, stricter) = map(signature, [str | None, str | None, str], [None, "EUR", "EUR"])
    text = encode(sender.dump([holder([payout(share=1), payout(share=2, currency="USD")])], {})[0])
    for arguments in text, encode(worker.with_defaults(decode(text), whole=True)):
        first, second = sorted(worker.load(arguments).args[0], key=lambda each: each.share)
        assert (first.currency, given(first), second.currency) == (None, {"share": 1}, "USD")
    assert stricter.misfit(text) and not worker.misfit(text)


class Account(pydantic.BaseModel, frozen=True):
    id: int
    email: str | None = None
    active: bool = True


def by_id(accounts):
    return sorted(accounts, key=lambda account: account.id)


def taking(hint):
    def apply(accounts: hint) -> None:
        pass

    return Signature(apply)


ACCOUNTS = [Account(id=2, email="new"), Account(id=3, active=True), Account(id=1, active=False)]


@pytest.mark.parametrize("arrange", [by_id, lambda accounts: accounts[1:], lambda accounts: accounts[::-1], frozenset])
def test_unset_fields_follow_their_item_if_a_type_moves_it(arrange):
    signature = taking(Annotated[list[Account], pydantic.AfterValidator(arrange)])
    arguments = signature.dump([ACCOUNTS], {})[0]
    for sent in arguments, signature.with_defaults(arguments), signature.with_defaults(arguments, whole=True):
        (loaded,) = signature.load(encode(sent)).args
        assert loaded == arrange(ACCOUNTS)
        assert list(map(given, by_id(loaded))) == list(map(given, by_id(arrange(ACCOUNTS))))


def closing_in_a_worker_that_sorts():
    sent = taking(list[Account]).dump([ACCOUNTS], {})[0]
    return taking(Annotated[list[Account], pydantic.AfterValidator(by_id)]).load(encode(sent)).args[0]


def test_a_validator_that_only_the_worker_has_unsets_no_value():
    assert given(closing_in_a_worker_that_sorts()[0]) == {"id": 1, "active": False}


def test_a_validator_that_only_the_worker_has_sets_no_default():
    assert list(map(given, closing_in_a_worker_that_sorts())) == list(map(given, by_id(ACCOUNTS)))


def test_a_made_default_stays_unset_in_a_list_that_its_type_reverses():
    class Patch(pydantic.BaseModel):
        id: int
        token: str = pydantic.Field(default_factory=unique)

    signature = taking(Annotated[list[Patch], pydantic.AfterValidator(lambda patches: patches[::-1])])
    (loaded,) = signature.load(encode(signature.dump([[Patch(id=2), Patch(id=1)]], {})[0])).args
    assert list(map(given, loaded)) == [{"id": 1}, {"id": 2}]


def test_an_item_of_a_set_keeps_its_unset_fields_if_json_changes_its_repr():
    class Visit(pydantic.BaseModel, frozen=True):
        at: datetime.datetime
        paid: bool = False

    first, second = (datetime.datetime(2027, 1, day, tzinfo=datetime.UTC) for day in (6, 7))
    visits = [Visit(at=first), Visit(at=second, paid=False)]
    signature = taking(frozenset[Visit])
    sent = signature.dump([frozenset(visits)], {})[0]
    for arguments in sent, signature.with_defaults(sent, whole=True):
        (loaded,) = signature.load(encode(arguments)).args
        assert list(map(given, sorted(loaded, key=lambda visit: visit.at))) == list(map(given, visits))


def by_token(patches):
    return sorted(patches, key=lambda patch: patch.token)


@pytest.mark.parametrize("sender", ["has the validator", "has the plain type", "has no type"])
@pytest.mark.parametrize("arrange", [list, by_id, by_token, lambda items: items[1:], lambda items: items[::-1]])
def test_each_item_has_its_own_unset_fields_whoever_rearranges_the_list(sender, arrange):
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
    typed = worker if sender == "has the validator" else taking(list[Patch])
    for chosen in itertools.product(choices + [{"address": {}}], repeat=2):
        patches = [Patch(id=2, **chosen[0]), Patch(id=3), Patch(id=1, **chosen[1])]
        untyped = sender == "has no type"
        sent = decode(encode(with_own_unset({"accounts": patches}, True) if untyped else typed.dump([patches], {})[0]))
        for arguments in sent, worker.with_defaults(sent), worker.with_defaults(sent, whole=True):
            (loaded,) = worker.load(encode(arguments)).args
            assert (loaded, list(map(given, loaded))) == (arrange(patches), list(map(given, arrange(patches))))


@pytest.mark.parametrize("in_a_list", [True, False])
def test_a_field_that_only_the_worker_derives_sets_no_other(in_a_list):
    class Patch(pydantic.BaseModel):
        token: str = pydantic.Field(default_factory=unique)
        active: bool = True
        link: str = ""

    class WorkersPatch(Patch):
        @pydantic.model_validator(mode="after")
        def fill(self):
            self.link = self.link or f"/u/{self.token}"
            return self

    patches = [Patch(), Patch(active=True), Patch(link="/")] if in_a_list else [Patch()]
    caller, worker = (taking(list[kind] if in_a_list else kind) for kind in (Patch, WorkersPatch))
    (loaded,) = worker.load(encode(caller.dump([patches if in_a_list else patches[0]], {})[0])).args
    for sent, arrived in zip(patches, loaded if in_a_list else [loaded], strict=True):
        assert given(arrived) == {"link": f"/u/{sent.token}"} | given(sent)


def test_a_model_that_is_given_to_the_clients_own_methods_keeps_its_unset_fields():
    app, tool, workflow = new_app(), unique(), unique()

    @app.read(name=tool)
    def fields(account: Account) -> list[str]:
        return sorted(given(account))

    @app.workflow(name=workflow)
    def apply(account: Account) -> list[str]:
        return sorted(given(account))

    class Input(pydantic.BaseModel):
        account: Account

    records, arguments = app.records(unique(), dict[str, Any]), {"account": Account(id=1, email=None)}
    with app:
        client = app.client
        assert client.run(lambda tx: tx.call(tool, arguments), id=unique()).value == ["email", "id"]
        child = client.run(lambda tx: tx.submit(workflow, arguments), id=unique()).value
        for id in child, client.submit(workflow, arguments), client.submit(workflow, Input(**arguments)):
            assert client.result(id, MAX_WAIT_SECONDS) == ["email", "id"]
        client.run(lambda tx: tx.call(f"{records.name}.put", {"key": "1", "value": Account(id=1)}), id=unique())


def test_the_list_of_an_earlier_build_is_read():
    logged = '{"$unset":[[["accounts",0],["email"]]],"accounts":[{"id":1,"email":null,"active":true}]}'
    assert given(taking(list[Account]).load(logged).args[0][0]) == {"id": 1, "active": True}


def test_a_repeat_is_seen_whichever_defaults_were_set():
    app = new_app()

    @app.irreversible(name=unique(), **HELD)
    def reopen(account: Account) -> None:
        pass

    with app, pytest.raises(sluice.AbortedError, match="twice"):
        app.run(lambda: (reopen(Account(id=1)), reopen(Account(id=1, active=True))))


def test_a_workflow_without_types_is_not_given_the_list_of_unset_fields():
    app, name = new_app(), unique()

    @app.workflow(name=name)
    def apply(change: Change) -> Any: ...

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

    arguments, misfit = Signature(send, ["site"]).dump([Pallet()], {})
    assert (split_unset(arguments)[0], misfit) == ({"load": {"kind": "pallet", "site": None}}, None)


def test_a_default_that_says_something_is_the_senders():
    def signature(default):
        kind = pydantic.create_model("Payout", cents=(int, ...), currency=(str, default))

        def pay(payout: kind) -> None:
            pass

        return kind, Signature(pay)

    (payout, sender), (_, worker) = signature("USD"), signature("EUR")
    assert worker.load(encode(sender.dump([payout(cents=500)], {})[0])).args[0].currency == "USD"


class Booked(pydantic.BaseModel):
    seat: str | None = None


class Waitlisted(pydantic.BaseModel):
    place: int | None = None


def test_unset_fields_are_sent_if_only_they_tell_a_union_apart():
    def book(wish: Booked | Waitlisted) -> Booked | Waitlisted:
        return wish

    signature = Signature(book)
    assert signature.dump([Waitlisted()], {}) == ({"wish": {"place": None}, "$unset": [[[["wish"]], ["place"]]]}, None)
    assert signature.result.round_trip(Waitlisted())[1] == Waitlisted()
    assert signature.result.dump_for_an_undo(Waitlisted()) == '{"place":null}'


def propose() -> Patch:
    return Patch(phone="2")


def locate() -> Address:
    return Address()


def test_a_result_has_only_the_fields_that_were_set():
    app = new_app()
    read = app.read(name=unique())(locate)

    @app.workflow(name=unique())
    def workflow() -> list[Any]:
        patch = sluice.step(propose)
        sluice.pause("go on?")
        return [given(patch), given(read())]

    assert resumed(app, workflow) == [{"phone": "2"}, {}]


def test_a_step_tells_an_unset_field_from_none():
    assert encode(Patch(), class_names=True) != encode(Patch(email=None), class_names=True)


@dataclasses.dataclass
class Driver:
    name: str
    busy: bool = False


class Choice:
    def __init__(self, driver):
        self.driver = driver


picks = []


def pick(free: list[Driver]) -> Driver:
    picks.append(free[0].name)
    return free[0]


def pick_in_a_class(free):
    return Choice(free[0])


@pytest.mark.parametrize("way", ["argument", "closure", "plain class"])
def test_a_repair_changes_the_record_that_a_step_picked(app, way):
    drivers, counts, runs = app.records(unique(), Driver), app.records(unique(), int), []
    picks.clear()

    @app.transactional
    def assign(tx):
        free = list(drivers.values())
        if way == "closure":
            tx.step("pick", None, lambda: pick(free)).busy = True
        else:
            (sluice.step(pick, free) if way == "argument" else sluice.step(pick_in_a_class, free).driver).busy = True

    @app.transactional
    def count():
        counts["trips"] = counts.get("trips", 0) + 1

    def trip():
        assign(sluice._current.current_tx())
        count()
        runs.append(1)
        if len(runs) == 1:
            other = threading.Thread(target=app.run, args=[count])
            other.start()
            other.join()

    app.run(lambda: drivers.update(ann=Driver("ann")))
    assert app.run(trip).repairs == 1
    assert in_function(app, lambda: drivers["ann"].busy)
    assert way == "plain class" or picks == ["ann"]


@dataclasses.dataclass
class Plan:
    ranking: dict[str, int]


def rank() -> Plan:
    return Plan({"zeta": 90, "acme": 10})


def test_a_recorded_step_keeps_its_order_and_what_it_shares():
    app = new_app()
    picks.clear()

    @app.workflow(name=unique())
    def workflow() -> list[Any]:
        free = [Driver("ann")]
        plan, driver = sluice.step(rank), sluice.step(pick, free)
        sluice.pause("go on?")
        return [*plan.ranking, driver is free[0]]

    assert resumed(app, workflow) == ["zeta", "acme", True]
    assert picks == ["ann"]


def extend(messages):
    return [*messages, {"role": "assistant"}]


def test_the_record_of_a_step_is_its_bare_result_as_an_older_worker_expects(monkeypatch):
    app, recorded, prepare = new_app(), {}, Assignment.prepare

    def watched(self, step, *rest):
        records = prepare(self, step, *rest)
        recorded.update((step[0], decode(each.result_json)) for each in records if each.key == _key(step))
        return records

    monkeypatch.setattr(Assignment, "prepare", watched)

    @app.workflow(name=unique())
    def workflow() -> list[Any]:
        messages = [{"role": "user"}]
        patch, longer = sluice.step(sluice.pure(propose)), sluice.step(sluice.pure(extend), messages)
        sluice.pause("go on?")
        return [given(patch), longer[0] is messages[0]]

    assert resumed(app, workflow) == [{"phone": "2"}, True]
    assert recorded[f"{__name__}.propose"] == Patch(phone="2").model_dump()
    assert recorded[f"{__name__}.extend"] == [{"role": "user"}, {"role": "assistant"}]


def price(ids: list[uuid.UUID]) -> dict[uuid.UUID, int]:
    picks.append("price")
    return dict.fromkeys(ids, 5)


def test_a_step_whose_result_is_keyed_by_its_arguments_is_recorded():
    app = new_app()
    picks.clear()

    @app.workflow(name=unique())
    def workflow() -> int:
        prices = sluice.step(price, [uuid.UUID(int=1)])
        sluice.pause("go on?")
        return sum(prices.values())

    assert resumed(app, workflow) == 5
    assert picks == ["price"]


def test_a_reused_step_gives_the_object_that_it_picked_from_its_closure():
    app = new_app()
    drivers = app.records(unique(), Driver)
    picks.clear()

    @app.workflow(name=unique())
    def workflow() -> list[Any]:
        tx, team, notes = sluice._current.current_tx(), [{"name": "ann"}], []

        def note():
            picks.append(drivers.name)  # a collection in a closure must not be read
            notes.append("noted")
            return notes

        picked, noted = tx.step("pick", None, lambda: team[0]), tx.step("note", None, note)
        sluice.pause("go on?")
        return [picked is team[0], noted]

    assert resumed(app, workflow) == [True, ["noted"]]
    assert len(picks) == 1


class Fleet:
    __slots__ = ("team",)

    def __init__(self, team):
        self.team = team

    def first(self):
        return self.team[0]


depot = threading.local()
fleets: contextvars.ContextVar[Fleet] = contextvars.ContextVar("fleets")


def first_of_the_fleet():
    return fleets.get().first()


@pytest.mark.parametrize("make", [lambda: {"name": "ann"}, lambda: Choice("ann")])
def test_a_reused_step_gives_the_object_that_it_reached_through_other_code(app, make):
    counts, runs = app.records(unique(), int), []

    @app.transactional
    def count():
        counts["trips"] = counts.get("trips", 0) + 1

    def trip():
        tx, fleet = sluice._current.current_tx(), Fleet([make()])
        fleets.set(fleet)
        depot.team = fleet.team
        ways = [fleet.first, lambda: depot.team[0], lambda: first_of_the_fleet(), lambda: Choice(fleet.team[0])]
        picked = [
            tx.step("pick", index, lambda way=way: (picks.append(way), way())[1]) for index, way in enumerate(ways)
        ]
        count()
        runs.append(1)
        if len(runs) == 1:
            other = threading.Thread(target=app.run, args=[count])
            other.start()
            other.join()
        return [each is fleet.team[0] for each in [*picked[:3], picked[3].driver]]

    picks.clear()
    result = app.run(trip)
    assert (result.value, result.repairs, len(picks)) == ([True] * 4, 1, 4)


def test_a_step_does_not_survey_a_table():
    table, team = {f"sku{i}": {"tags": []} for i in range(5000)}, [{"name": "ann"}]
    surveyed = Surroundings(lambda: (table, team)).survey()
    assert id(team[0]) in surveyed and len(surveyed) < 10
    grid = [[[] for _ in range(100)] for _ in range(100)]
    assert len(Surroundings(lambda: grid).survey()) <= 500


def test_a_reused_step_is_not_given_what_another_workflow_has_left_in_its_place():
    app, model = new_app(), Choice(None)

    def ask():
        model.driver = {"items": []}
        return model.driver

    @app.workflow(name=unique())
    def workflow() -> bool:
        answer = sluice._current.current_tx().step("ask", None, ask)
        is_shared = answer is model.driver
        ask()  # as another workflow would
        sluice.pause("go on?")
        return is_shared

    assert not resumed(app, workflow)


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


def test_a_field_that_is_given_by_its_alias_does_not_get_its_default():
    app, name, seen = new_app(), unique(), []
    aliased = {"isInsured": True, "lastStop": {"zipCode": "7"}, "trucks": {"1": {"axles": 5}}}
    aliased["rates"] = [{"ccy": "EUR"}, {"in": ["NOK"]}]

    def ship(shipment: Shipment) -> None:
        seen.append(shipment)

    book = app.reversible(name=name, undo=lambda _, shipment: ship(shipment), dedupe="key", resources=[])(ship)
    with app:
        call(app, name, shipment=aliased)
        with pytest.raises(ZeroDivisionError):
            app.run(lambda: (book(aliased), 1 / 0))
        until(lambda: len(seen) == 3)
    assert seen == [Shipment(**aliased)] * 3


def test_an_alias_counts_in_any_class_of_a_union_and_in_an_item_that_is_moved():
    insured, plain = {"isInsured": True}, {"is_insured": False}
    assert Codec(Address | Shipment).load(encode(insured)) == Shipment(**insured)
    codec = Codec(Annotated[list[Shipment], pydantic.AfterValidator(lambda shipments: shipments[1:])])
    assert codec.load(encode([plain, insured])) == [Shipment(**insured)]
    with pytest.raises(ValueError, match="give each field by its name"):
        codec.load(encode([plain | insured, insured]))


def test_a_key_of_a_free_form_dict_is_no_alias():
    class Document(pydantic.BaseModel):
        id: str = pydantic.Field(alias="_id")
        number: int = pydantic.Field(alias="id")
        raw: dict

    document, insured = Document(_id="abc", id=7, raw={"_id": "abc"}), {"isInsured": True}
    assert Codec(Document).round_trip(document)[1] == document
    assert Codec(tuple[dict, Address | Shipment]).load(encode([insured, insured])) == (insured, Shipment(**insured))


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
    bank = codec.load('{"bankAccount":"NO93"}')
    assert (bank.bank_account, bank.raw) == ("NO93", {"bankAccount": "NO93"})
    assert codec.round_trip(bank)[1] == bank
    last = Codec(Annotated[list[Bank], pydantic.AfterValidator(lambda banks: banks[-1:])])
    assert last.load('[{},{"bankAccount":"NO93"}]')[0].bank_account == "NO93"
    with pytest.raises(ValueError, match="give each field by its name"):
        last.load('[{},{"bankAccount":"NO93","name":"ada"}]')


def test_the_name_of_a_field_counts_before_any_alias():
    class Swapped(pydantic.BaseModel):
        origin: str | None = pydantic.Field(None, alias="to")
        to: str | None = pydantic.Field(None, alias="origin")

    assert not Codec(Shipment).load('{"is_insured":false,"isInsured":true}').is_insured
    assert given(Codec(Swapped).load('{"to":"Oslo"}')) == {"to": "Oslo"}


class Item(pydantic.BaseModel):
    count: int

    @pydantic.model_validator(mode="before")
    @classmethod
    def upgrade(cls, data):
        return {"count": data["qty" if "qty" in data else "count"]} if isinstance(data, dict) else data


def test_the_old_name_of_a_field_does_not_undo_a_write(app):
    items = app.records(unique(), Item)
    call(app, f"{items.name}.put", key="k", value={"qty": 10, "note": "kept"})
    in_function(app, lambda: setattr(items["k"], "count", 7))
    assert call(app, f"{items.name}.get", key="k") == {"count": 7, "note": "kept"}


def test_the_key_error_of_a_validator_is_not_an_absent_record(app):
    items = app.records(unique(), Item)
    call(app, f"{items.name}.put", key="k", value={})
    with pytest.raises(ValueError, match="does not fit its collection's type: KeyError"):
        in_function(app, lambda: items.get("k"))


class Line(pydantic.BaseModel):
    id: str = pydantic.Field(default_factory=unique)


class Basket(pydantic.BaseModel):
    email: Annotated[str, pydantic.StringConstraints(to_lower=True)]
    lines: list[Line]


def test_a_record_is_stored_as_it_reads(app):
    baskets = app.records(unique(), Basket, index=["email"])
    app.run(lambda: baskets.update(k={"email": "Ada@X.com", "lines": [{}]}))
    assert in_function(app, lambda: baskets["k"]) == in_function(app, lambda: baskets["k"])
    assert in_function(app, lambda: list(baskets.find(email="ada@x.com"))) == ["k"]


def test_a_record_keeps_its_order(app):
    assert list(write_and_read(app, dict[str, int], {"zoe": 1, "ada": 2})) == ["zoe", "ada"]
    recent = app.records(unique(), OrderedDict[str, int])
    app.run(lambda: recent.update(k=OrderedDict(a=1, b=2)))
    in_function(app, lambda: recent["k"].move_to_end("a"))
    assert in_function(app, lambda: list(recent["k"])) == ["b", "a"]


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


class Invoice(pydantic.BaseModel):
    total: Decimal = Decimal(5)
    due: datetime.datetime = datetime.datetime(2030, 1, 2, tzinfo=datetime.UTC)
    number: Annotated[int, pydantic.PlainSerializer(str)] = 7
    size: float = 1e30


def test_a_search_is_spelled_as_the_record_is_or_is_refused(app):
    invoices = app.records(unique(), Invoice, index=["total", "due", "number", "size"])

    def find(**where):
        invoices["k"] = Invoice()
        return list(invoices.find(**where))

    decimals = [{"number": Decimal("7.00")}, {"size": Decimal(10**30)}]
    for where in [{"number": 7}, {"size": 10**30}, {"total": "5"}, *decimals]:
        assert in_function(app, lambda where=where: find(**where)) == ["k"]
    for where in [{"total": Decimal(5)}, {"total": 5}, {"due": Invoice().due}]:
        with pytest.raises(TypeError, match="may be stored with another spelling"):
            in_function(app, lambda where=where: find(**where))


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
        app.run(lambda: read(str(id).upper()))


def test_a_deque_keeps_its_maxlen_or_is_refused(app):
    @dataclasses.dataclass
    class Recent:
        seen: deque[int] = dataclasses.field(default_factory=lambda: deque(maxlen=2))

    class Bounded(pydantic.BaseModel):
        seen: Annotated[deque[int], pydantic.AfterValidator(lambda seen: deque(seen, maxlen=2))]

    with pytest.raises(TypeError, match="maxlen"):
        write_and_read(app, Recent, Recent())
    assert write_and_read(app, Bounded, Bounded(seen=[1, 2, 3])).seen.maxlen == 2
    assert write_and_read(app, Recent, Recent(deque([1]))) == Recent(deque([1]))
