"""One call of a transactional function: the records that it has been given, and the writes that follow from them.

Nothing is written until the function returns, so that an exception can drop its writes. Its reads go to the gateway
at once, and stay in the run's footprint in either case.

A tool may use the same records, as an `add` does. So a collection's writes are sent ahead of such a call, and a record
is read again after one. A write that was based on a value which the call has replaced is an error:

    the function reads a stock of 10     it calls a tool that takes 6     it sets the buyer, and would write back 10
"""

import asyncio
import contextlib
import dataclasses
import functools
import weakref
from collections.abc import Awaitable, Callable, MutableSet, Sequence
from contextvars import ContextVar
from typing import Any, TypeVar

from ._activation import WAIT, Activation, current_activation, current_task, enclosing, note_use, refuse_if_left_behind
from ._errors import CallError, Code, SluiceError
from ._event import Event
from ._json import Verbatim, decode, encode, same_value
from ._parts import Path, contents, has_fields, members, parts
from ._races import sees_each_task
from ._run import Entry, Run, Seen, collection_of
from ._setters import items_in, watching
from ._signature import HOW_TO_KEEP, DoesNotFit, RecordCodec, plain
from ._step_record import record_activity, records_in_use
from ._style import Awaiting, Style
from ._tasks import note_change, note_task
from ._times import SPELLED, is_searchable, keep_times, mark_times
from ._tx import BaseCall, BaseTx, before_call, started_calls
from ._values import as_loaded, difference, keep_unknown

T = TypeVar("T")

ABSENT: Any = object()
PAGE = 1000  # the most records that one call finds

current_unit: ContextVar["Unit | None"] = ContextVar("sluice.unit", default=None)


@dataclasses.dataclass(eq=False)
class Slot:
    """A record as the function has it. Every read of its key returns this same object."""

    codec: RecordCodec
    value: Any
    stored: object = None  # the value's state when it was read; None if it has been set since, or was not read
    original: Any = None  # the record's JSON as the run last saw it, with any members that the type does not know
    users: set[Activation | None] = dataclasses.field(default_factory=set)  # the functions that have had its value
    orphaned: tuple[object, Activation] | None = None  # its state, while only this failed function has had it
    blind: bool = False  # the function has set it without having read it
    # The indexed times, UUIDs and decimals that are stored in a spelling which a search misses, as they were loaded.
    times: dict[str | int, Any] = dataclasses.field(default_factory=dict)
    items: dict[Path, Any] = dataclasses.field(default_factory=dict)  # of its dicts and lists, at a tool's last call

    @classmethod
    def read(cls, codec: RecordCodec, resource: str, document: Any) -> "Slot":
        if document is None:
            return cls(codec, ABSENT, cls(codec, ABSENT).state())
        try:
            slot = cls(codec, codec.load(encode(document, ordered=True)), original=document)
            for name, part in members(slot.value):
                is_spelled = name in codec.index and isinstance(part, SPELLED)
                if is_spelled and _member_at(decode(slot.json()), [name]) != _member_at(document, [name]):
                    slot.times[name] = part
            slot.stored = slot.state()
        except (ValueError, KeyError) as error:  # a validator's KeyError would say that there is no such record
            raise ValueError(f"the record {resource} does not fit its collection's type: {_reason(error)}") from error
        return slot

    def json(self) -> str:
        return "null" if self.value is ABSENT else self.codec.dump(self.value)

    def belongs_to(self, function: Activation) -> bool:
        """Reports whether it is as it was read, and has been given only to a function and to those that it calls."""
        given = bool(self.users) and all(user and function in user.with_callers() for user in self.users)
        return given and self.stored is not None

    def state(self) -> object:
        """Returns something that is equal to an earlier result only if the value has not changed.

        Its JSON is not enough: `Paid("ada")` may have that of `Requested("ada")`, and `document` must refuse it.
        """
        return self.json(), contents(self.value)

    def twin(self) -> "Slot":
        """Returns a slot that keeps the present object, whatever the record is set to."""
        return Slot(self.codec, self.value)

    def state_if_whole(self) -> object:
        try:
            return self.state()
        except (TypeError, ValueError):  # it is half changed
            return object()

    def document(self, resource: str) -> Any:
        """Returns what to store. A value that no later read could load, or would load as another, is refused now."""
        if self.value is ABSENT:
            return None
        named, spellings = self.codec.by_names(self.original)
        document = dataclasses.replace(self, original=named)._by_names(resource)
        return self.codec.by_aliases(document, spellings, resource) if spellings else document

    def _by_names(self, resource: str) -> Any:
        try:
            text, back = self.codec.round_trip(self.value, resource)
            settled, again = self.codec.round_trip(back, resource)
        except DoesNotFit as error:
            raise ValueError(f"the new value of {resource} does not fit its collection's type: {error}") from error
        if changed := difference(back, again, resource, plain):  # at each write of any part of the record
            raise TypeError(f"{changed}: {HOW_TO_KEEP}")
        # A model may give "7" for an int, and no search for 7 would find that. Each read would make a default anew.
        loaded = decode(settled)
        known = self._known()
        document = keep_unknown(self.original, known, as_loaded(decode(text), loaded), resource)
        if document == loaded or self._reads_as(document, back):
            return self._with_its_times(document, known, back)
        # The type takes a member that it does not write, such as a field's old name, which would undo this write.
        kept = loaded
        if isinstance(document, dict) and isinstance(loaded, dict):
            kept = {name: document[name] for name in loaded}
            for name, member in document.items():
                if name not in kept and self._reads_as(kept | {name: member}, back):
                    kept[name] = member
        if kept is loaded or not self._reads_as(kept, back):
            raise TypeError(f"{resource} has members that would make it read as another value: delete it, then set it")
        return self._with_its_times(kept, known, back)

    def _with_its_times(self, document: Any, known: Any, value: Any) -> Any:
        kept = keep_times(self.original, known, document)
        if isinstance(kept, dict):  # a search must find the value that has been set
            indexed = kept.keys() & (self.codec.index if self.stored is None else self._assigned_times())
            kept = kept | {name: document[name] for name in indexed if is_searchable(kept[name], document[name])}
        return kept if kept != document and self._reads_as(kept, value) else document

    def _assigned_times(self) -> list[str]:
        """Such an assignment is no change by itself, since a validator may make one in a function that only reads."""
        fields = members(self.value) if self.times else ()
        return [str(name) for name, part in fields if self.times.get(name, part) is not part]

    def depends_on_original(self, resource: str, document: Any) -> bool:
        """Reports whether what is to be stored may have a part of the record as the run last saw it."""
        return not self.blind or not _same(document, Slot(self.codec, self.value).document(resource))

    def _reads_as(self, document: Any, value: Any) -> bool:
        try:
            return not difference(value, self.codec.load(encode(document, ordered=True)), "", plain)
        except (ValueError, KeyError):
            return False

    def _known(self) -> Any:
        """Returns as much of the original as the type has."""
        try:
            if not self.original:
                return self.original
            loaded = self.codec.load(encode(self.original, ordered=True))
            return mark_times(loaded, decode(self.codec.dump(loaded)))
        except (ValueError, KeyError):  # it was read through another type, and is being replaced
            return None


def _same(a: Any, b: Any) -> bool:
    return same_value(encode(a), encode(b))


def _changed_members(old: Any, now: Any, path: list[str]) -> list[tuple[list[str], Any]]:
    if not (isinstance(old, dict) and isinstance(now, dict)):
        return [] if _same(old, now) else [(path, old)]
    return [member for name in old | now for member in _changed_members(old.get(name), now.get(name), [*path, name])]


def _member_at(document: Any, path: Sequence[str | int]) -> Any:
    for step in path:
        if isinstance(document, list) and isinstance(step, int):
            document = document[step] if step < len(document) else None
        else:
            document = document.get(step) if isinstance(document, dict) else None
    return document


def _overwrites(resource: str, more_advice: str = "") -> SluiceError:
    message = f"a tool has changed {resource} since it was read, and a write of the old value would undo that"
    advice = f"read the record again after the call, and change what that returns{more_advice}"
    return SluiceError(f"{message}: {advice}", Code.INVALID)


def _overtaken(resource: str) -> SluiceError:
    message = f"code outside a transactional function has changed {resource}, which that function had set"
    advice = "call the tool in the function's own code, in a job that has `bind`, or after the function has returned"
    return SluiceError(f"{message}, and the function's write would undo that: {advice}", Code.INVALID)


def _reason(error: Exception) -> str:
    return repr(error) if isinstance(error, KeyError) else str(error)


@dataclasses.dataclass
class Search:
    field: str
    equals: Any
    prefix: str
    after: str
    limit: int | None

    def matches(self, key: str, document: Any) -> bool:
        if document is None or not key.startswith(self.prefix) or key <= self.after:
            return False
        found = document.get(self.field) if isinstance(document, dict) else None
        return not self.field or same_value(encode(found), encode(self.equals))


class Unit:
    """The unit of work of an outermost transactional function, which the functions that it calls share."""

    def __init__(self, tx: BaseTx, name: str, is_async: bool):
        self.tx, self.name, self.is_async = tx, name, is_async
        self.over = False  # its function has ended,
        self.returned = False  # and not with an exception
        self.in_progress: list[str] = []  # its nested functions and its reads
        self.tasks: set[asyncio.Task[Any] | None] = set()  # those that have used it
        self._slots: dict[tuple[str, str], Slot] = {}
        self._uses = 0
        self._sent: list[Entry] = []  # its writes
        self._written: dict[tuple[str, str], tuple[int, object]] = {}  # how many of those each record has, and the last
        # The members that its functions have seen and a tool has then changed, by path, with their old values.
        self._replaced: dict[tuple[str, str], list[tuple[list[str], Any]]] = {}
        self.calls: list[Entry] | None = None  # those of its outermost function
        self._guards: list[tuple[Entry, str, Any]] = []  # reads just before writes, and the JSON that each must find
        self._overtaken: dict[str, Entry] = {}  # by resource, a read just before a call that went ahead of its write
        self._pairs: list[tuple[Entry, Entry, str]] = []  # each of those, and a later read that must find the same
        self.failure: Exception | None = None  # of a nested function, after which its writes cannot be trusted
        # Values that code which a nested function has left behind may hold, with their state and that function's error.
        self._watched: list[tuple[Slot, object, Exception]] = []
        # The same for the values that its caller may hold too, which matter only if such code runs.
        self._shared: list[tuple[Activation, list[tuple[Slot, object, Exception]]]] = []
        # The records that its functions held during a call that may have changed them, with the members assigned since.
        self._exposed: dict[Slot, tuple[str, str, set[Path]]] = {}
        self._reporting: set[tuple[int, Path, int]] = set()  # each such set and watched object, by their ids
        self._unwatch = contextlib.ExitStack()
        self._assignment_guards: list[tuple[Entry, str, Slot, dict[Path, Any]]] = []  # reads, and what each must find

    def use(self) -> None:
        """Comes before each use. Code that its function has left behind would get only a part of its work written."""
        if not self.over:
            refuse_if_left_behind(self.tx._run)
            note_use(self.tx._run)
            self.tasks.add(current_task())
            return
        error = SluiceError(f"{self.name} had ended while code that it started was running: {WAIT}", Code.INVALID)
        if self.returned:
            self.tx.abort(error)
        raise error

    def disown(self, raised: Activation, error: Exception, writes_before: object) -> None:
        """Follows a nested function's error. Code that it has left behind can change an object without asking anybody.

        So a record that only it has had must not change until other code reads it, and no record may change if such
        code is known to run. Each record keeps its object. A cache may hold that, and would go stale if the other
        functions were given a new one. A thread may be running now, so the order matters: a change is either among
        the writes, or later than the states that are kept.
        """
        if (loop := running_loop()) and not sees_each_task(loop):
            raised.find_tasks()
        raised.note_unfinished()
        slots = list(self._slots.items())
        watches = [(slot.twin(), slot.state_if_whole(), error) for _, slot in slots]
        if self.writes() != writes_before:
            self.failure = self.failure or error
            return
        if raised.outlived or raised.has_bound:
            self._shared.append((raised, watches))
        for (_, slot), (_, state, _) in zip(slots, watches, strict=True):
            if slot.belongs_to(raised):
                slot.orphaned = slot.orphaned or (state, raised)

    def _reclaim(self, resource: str, slot: Slot) -> None:
        """Lets a record change again that only a failed function has had, unless it has changed already."""
        orphaned, slot.orphaned = slot.orphaned, None
        if not orphaned or self.failure or slot.state_if_whole() == orphaned[0]:
            return
        raised = orphaned[1]
        refusal = TypeError(
            f"{resource} was changed through an object that only {raised.name} had read, and that raised: "
            "read the record again after the error, and then change it"
        )
        refusal.__cause__ = raised.error
        self.failure = raised.error if raised.outlived and raised.error else refusal

    def _watch(self, slot: Slot, error: Exception) -> None:
        self._watched.append((slot.twin(), slot.state_if_whole(), error))

    def _hand_out(self, collection: str, key: str) -> Any:
        slot = self._slots[collection, key]
        self._reclaim(f"{collection}/{key}", slot)
        slot.users.add(current_activation.get())
        for activation in enclosing(self.tx._run):
            if activation.error is not None:  # it has raised during the read
                self._watch(slot, activation.error)
        return slot.value

    def check(self) -> None:
        """Raises the error of a nested function if the writes may hold a part of that function's work."""
        if self.failure:
            raise self.failure
        shared = [watch for raised, watches in self._shared if raised.outlived for watch in watches]
        for slot, state, error in self._watched + shared:
            if slot.state_if_whole() != state:
                raise error
        for (collection, key), slot in list(self._slots.items()):
            self._reclaim(f"{collection}/{key}", slot)
        if self.failure:
            raise self.failure

    def close(self) -> None:
        """Aborts if the function has returned in the middle of its work, as between a debit and its credit."""
        self.over = self.returned = True
        left = list(self.in_progress)
        for task in self.tasks - {current_task()}:
            # `_log_traceback` is how asyncio itself knows that an exception "was never retrieved".
            if task and (not task.done() or task.cancelled() or getattr(task, "_log_traceback", False)):
                left.append(f"the task {task.get_name()}")
        if left:
            self.tx.abort(SluiceError(f"{self.name} returned while {left[0]} was unfinished: {WAIT}", Code.INVALID))

    def activity(self) -> object:
        """Changes with every use of a record, even of one that needs no call, and with every change in place.

        A step that has used records must not be remembered. A repair would skip its writes, or keep what it had read.
        """
        return self._uses, len(self._sent), self.writes()

    def records(self) -> dict[str, Any]:
        return {f"{name}/{key}": slot.value for (name, key), slot in self._slots.items()}

    def writes(self) -> object:
        """Returns something that is equal to an earlier result only if the same would be written.

        To send a write does not change it.
        """
        try:
            return self._written | {name: self._next_write(name, slot.state()) for name, slot in self._changed()}
        except (TypeError, ValueError):  # a value is half changed
            return object()

    def _start(self, tool: str, arguments: dict[str, Any]) -> Entry:
        return self.tx._start(tool, arguments, True, from_unit=True)

    def _next_write(self, name: tuple[str, str], state: object) -> tuple[int, object]:
        count, _ = self._written.get(name, (0, None))
        return count + 1, state

    def _start_write(self, collection: str, key: str, document: Any) -> Entry:
        token = started_calls.set(self.calls)  # it is not the effect of a nested function that happens to be running
        try:
            if document is None:
                return self._start(f"{collection}.delete", {"key": key})
            return self._start(f"{collection}.put", {"key": key, "value": Verbatim(encode(document, ordered=True))})
        finally:
            started_calls.reset(token)

    async def _call(self, tool: str, arguments: dict[str, Any], style: Style) -> Seen:
        self.in_progress.append(f"a call of {tool}")
        try:
            call = BaseCall(self.tx._state, self._start(tool, arguments))
            return Seen(await call._result(style), call.index)
        finally:
            self.in_progress.remove(f"a call of {tool}")

    def _may_be_outdated(self, collection: str, key: str) -> bool:
        """Reports whether a tool may have changed a record since the run saw it. Any of the run's code may call one."""
        seen = self.tx._run.documents.get(f"{collection}/{key}")
        later = self.tx._run.calls[seen.index + 1 :] if seen else []
        return self.tx._changed(entry for entry in later if self._touches(entry, collection))

    def _touches(self, entry: Entry, collection: str) -> bool:
        return entry.touches(collection, self.tx._listed(entry.made.tool))

    def _is_statement(self, entry: Entry) -> bool:
        return entry.may_change(self.tx._listed(entry.made.tool)) and self._touches(entry, "*")

    async def get(self, collection: str, codec: RecordCodec, key: str, style: Style) -> Any:
        self._uses += 1
        if (collection, key) not in self._slots or self._may_be_outdated(collection, key):
            arguments: dict[str, Any] = {"key": key}
            if not isinstance(style, Awaiting) and running_loop():
                arguments["queue"] = False  # the workflow ahead of it in a queue may need this very loop
            self._adopt(collection, codec, key, await self._call(f"{collection}.get", arguments, style))
        return self._hand_out(collection, key)

    def _adopt(self, collection: str, codec: RecordCodec, key: str, seen: Seen) -> None:
        resource, slot = f"{collection}/{key}", self._slots.get((collection, key))
        earlier = self.tx._run.documents.get(resource)
        if slot is None:
            self._slots[collection, key] = Slot.read(codec, resource, seen.document)
        elif earlier is None or earlier.index > seen.index:
            return  # another task has read or set it meanwhile
        elif not _same(earlier.document, seen.document):
            self._replace(collection, key, seen.document)
        self.tx._run.documents[resource] = seen

    def _replace(self, collection: str, key: str, document: Any) -> None:
        """Follows a tool's change of a record. The object that the function has must not change any more."""
        resource, slot = f"{collection}/{key}", self._slots[collection, key]
        if slot.blind:
            slot.original = None if slot.original is None else document
        elif slot.state() != slot.stored:
            raise _overwrites(resource)
        else:
            fresh = self._slots[collection, key] = Slot.read(slot.codec, resource, document)
            self._watch(slot, _overwrites(resource))
            members = _changed_members(decode(slot.json()), decode(fresh.json()), [])
            self._replaced.setdefault((collection, key), []).extend(members)

    def _refuse_if_it_undoes(self, collection: str, key: str, new: Slot) -> None:
        """Nobody can see from which object a new one was made.

        One that puts back what a tool has changed is taken to come from the old one.
        """
        if new.value is ABSENT:
            self._replaced.pop((collection, key), None)
        members = self._replaced.get((collection, key))
        if not members or new.value is self._slots[collection, key].value:
            return
        now, then = decode(self._slots[collection, key].json()), decode(new.json())
        if any(_same(_member_at(then, path), old) and not _same(_member_at(now, path), old) for path, old in members):
            advice = ". To put an old value back on purpose, assign it in place, or delete the record before you set it"
            raise _overwrites(f"{collection}/{key}", advice)

    def set(self, collection: str, codec: RecordCodec, key: str, value: Any) -> None:
        self._uses += 1
        seen = self.tx._run.documents.get(f"{collection}/{key}")  # an earlier function may have read it
        new = Slot(codec, value, original=seen.document if seen else None, blind=True)
        self._refuse_if_it_undoes(collection, key, new)
        slot = self._slots.setdefault((collection, key), new)
        self._reclaim(f"{collection}/{key}", slot)
        self._exposed.pop(slot, None)
        slot.value, slot.stored = value, None  # even an equal value may add members that were read as defaults
        slot.users.add(current_activation.get())
        if value is ABSENT:
            slot.original = None

    async def find(self, collection: str, codec: RecordCodec, search: Search, style: Style) -> dict[str, Any]:
        """Lays the function's own writes over what the gateway finds, which has those of earlier functions."""
        own = {key: slot.document(f"{name}/{key}") for (name, key), slot in self._changed() if name == collection}
        keys = {key for key, document in own.items() if search.matches(key, document)}
        where = {"field": search.field, "equals": search.equals} if search.field else {}
        # Each of its own writes may hide a record that is found.
        after, wanted = search.after, search.limit + len(own) if search.limit else None
        while wanted is None or wanted > 0:
            page = min(wanted or PAGE, PAGE)
            arguments = {**where, "prefix": search.prefix, "after": after, "limit": page}
            found = await self._call(f"{collection}.find", arguments, style)
            # A search sees none of the run's SQL statements, so what it finds is as old as the first of them.
            statements = (each.made.index for each in self.tx._run.calls[: found.index] if self._is_statement(each))
            rows, index = found.document, next(statements, found.index + 1) - 1
            for row in rows:
                if row["key"] not in own:
                    self._adopt(collection, codec, row["key"], Seen(row["value"], index))
                    keys.add(row["key"])
            if len(rows) < page:
                break
            after, wanted = rows[-1]["key"], None if wanted is None else wanted - page
        values = ((key, self._hand_out(collection, key)) for key in sorted(keys)[: search.limit])
        return {key: value for key, value in values if value is not ABSENT}

    def _changed(self) -> list[tuple[tuple[str, str], Slot]]:
        return [(name, slot) for name, slot in self._slots.items() if slot.state() != slot.stored]

    def before_call(self, run: Run, tool: str) -> None:
        """Sends the writes that a call must see, since it may use the same records."""
        if run is not self.tx._run or self.over:
            return
        if touched := collection_of(tool, self.tx._listed(tool)):
            slots = [(name, slot) for name, slot in list(self._slots.items()) if touched in (name[0], "*")]
            self._send([(name, slot) for name, slot in slots if slot.state() != slot.stored])

    def before_any_call(self, tool: str) -> None:
        """Reads each record that the function has only set, if other code is about to call a tool that may change it.

        The writes cannot go first, since that call may be a sibling's, and the function may yet raise and drop them.
        """
        declared = self.tx._listed(tool)
        only_reads = declared.tier == "read" if declared else tool.endswith((".get", ".find"))
        touched = "*" if declared is None and "." not in tool else collection_of(tool, declared)
        if touched and not only_reads and not self.over:
            self._watch_assignments(touched)
        if only_reads or (current_unit.get() is self and not self.over):
            return
        for (name, key), slot in list(self._slots.items()):
            if slot.blind and f"{name}/{key}" not in self._overtaken and touched in (name, "*"):
                self._overtaken[f"{name}/{key}"] = self._peek(name, key)

    def _watch_assignments(self, collection: str) -> None:
        """If a call takes 6 of a stock of 10, to assign 10 to the old object changes nothing that `state` could see."""
        self._guard_assignments(collection)
        for (name, key), slot in list(self._slots.items()):
            if collection not in (name, "*"):
                continue
            *_, assigned = self._exposed.setdefault(slot, (name, key, set()))
            with contextlib.suppress(RuntimeError):  # the function's own thread is changing a dict
                slot.items = items_in(slot.value)
                for path, part in parts(slot.value):
                    if has_fields(part) and (id(assigned), path, id(part)) not in self._reporting:
                        self._reporting.add((id(assigned), path, id(part)))
                        self._unwatch.enter_context(watching(part, functools.partial(self._assigned, assigned, path)))

    def _assigned(self, assigned: MutableSet[Path], path: Path, name: str) -> None:
        self._uses += 1
        assigned.add((*path, name))

    def _guard_assignments(self, collection: str = "*") -> None:
        """An assignment that has changed nothing is not written, so the record must have that value already.

        The record is read before anything else can change it.
        """
        with self.tx._state.link.lock:
            for slot, (name, key, assigned) in list(self._exposed.items()):
                if collection not in (name, "*"):
                    continue
                with contextlib.suppress(RuntimeError):  # as above
                    before, slot.items = slot.items, slot.items and items_in(slot.value)
                    assigned.update(path for path, item in slot.items.items() if before.get(path, item) is not item)
                if assigned and slot.state_if_whole() == slot.stored:
                    held = decode(slot.json())
                    expected = {path: _member_at(held, path) for path in list(assigned)}
                    assigned.clear()
                    read = self._peek(name, key)
                    self._assignment_guards.append((read, f"{name}/{key}", dataclasses.replace(slot), expected))

    def end(self) -> None:
        with self.tx._state.link.lock:
            self.over, self.tx._run.before_any_call = True, None
            self._unwatch.close()

    def _peek(self, collection: str, key: str) -> Entry:
        return self._start(f"{collection}.get", {"key": key, "queue": False})

    async def drop(self, style: Style) -> None:
        """Follows its function's error. A run cannot commit with an unread answer, even one that it no longer needs."""
        self.end()
        for entry in [*self._overtaken.values(), *(entry for entry, *_ in self._assignment_guards)]:
            with contextlib.suppress(SluiceError):
                await BaseCall(self.tx._state, entry)._result(style)

    def _send(self, changed: list[tuple[tuple[str, str], Slot]]) -> None:
        writes = [(name, key, slot, slot.state(), slot.document(f"{name}/{key}")) for (name, key), slot in changed]
        if not writes:
            return
        self.check()  # again, since a thread that was left behind may have run meanwhile
        refuse_if_left_behind(self.tx._run)
        note_change(self.tx, self.name)
        self._guard_assignments()
        documents = self.tx._run.documents
        for name, key, slot, state, document in writes:
            resource = f"{name}/{key}"
            with self.tx._state.link.lock:  # so that no thread's call comes between the guard and the write
                if self._may_be_outdated(name, key) and slot.depends_on_original(resource, document):
                    self._guards.append((self._peek(name, key), resource, documents[resource].document))
                if resource in self._overtaken:
                    self._pairs.append((self._overtaken.pop(resource), self._peek(name, key), resource))
                slot.blind = False
                entry = self._start_write(name, key, document)
            self._sent.append(entry)
            self._written[name, key] = self._next_write((name, key), state)
            documents[resource] = Seen(document, entry.made.index)
            slot.stored, slot.original, slot.items = state, document, {}
            if slot in self._exposed:
                self._exposed[slot][2].clear()

    async def flush(self, style: Style) -> None:
        """Sends the writes. If only some of them are taken, `_Effects` keeps the run from committing."""
        for (name, key), slot in self._changed():
            if slot.blind and self._may_be_outdated(name, key):
                if slot.depends_on_original(f"{name}/{key}", slot.document(f"{name}/{key}")):
                    await self.get(name, slot.codec, key, style)  # for the members that its type does not know
        self.check()
        self._send(self._changed())
        self._guard_assignments()
        failures: list[Exception] = []
        for entry, resource, slot, expected in self._assignment_guards:
            if not _same(document := await BaseCall(self.tx._state, entry)._result(style), slot.original):
                now = decode(Slot.read(slot.codec, resource, document).json())
                if not all(_same(_member_at(now, path), member) for path, member in expected.items()):
                    failures.append(_overwrites(resource))
        for entry, resource, document in self._guards:
            if not _same(await BaseCall(self.tx._state, entry)._result(style), document):
                failures.append(_overwrites(resource))
        for first, second, resource in self._pairs:
            if not _same(*[await BaseCall(self.tx._state, entry)._result(style) for entry in (first, second)]):
                failures.append(_overtaken(resource))
        for entry in self._sent:
            try:
                await BaseCall(self.tx._state, entry)._result(style)
            except CallError as failure:
                failures.append(failure)
        if failures:
            raise failures[0]


def unit_of(tx: BaseTx | None) -> Unit | None:
    """Returns the unit of the function that is running. A workflow that such a function runs has no part in it."""
    unit = current_unit.get()
    return unit if unit and tx and unit.tx._run is tx._run else None


def running_loop() -> asyncio.AbstractEventLoop | None:
    return asyncio._get_running_loop()


@dataclasses.dataclass(eq=False)
class Turn:
    """A function's place in a queue. Frameworks call tools side by side, and two functions
    that each read a record and then wrote it would lose an update within one workflow."""

    loop: asyncio.AbstractEventLoop | None  # on which it waits, if it is async
    done: Event = dataclasses.field(default_factory=Event)
    nested: list["Turn"] = dataclasses.field(default_factory=list)  # the queue of the functions that it calls


_queues: weakref.WeakKeyDictionary[Run, list[Turn]] = weakref.WeakKeyDictionary()
_current_turn: ContextVar[Turn | None] = ContextVar("sluice.turn", default=None)


async def run_as_unit(tx: BaseTx, name: str, body: Callable[[], Awaitable[T]], style: Style) -> T:
    """Runs a transactional function, once the run's earlier ones have ended."""
    outer, caller, is_async = unit_of(tx), _current_turn.get(), isinstance(style, Awaiting)
    if outer is None:
        caller = None
    else:
        outer.use()
    run, turn = tx._run, Turn(running_loop() if is_async else None)
    note_task(tx)
    with tx._state.link.lock:
        tx.check()
        queue = caller.nested if caller else _queues.setdefault(run, [])
        ahead = list(queue)
        if not is_async and running_loop() and any(other.loop is running_loop() for other in ahead):
            message = f"{name} would stop the event loop that an async transactional function needs to finish"
            raise SluiceError(f"{message}: make it async too, or call it by sluice.to_thread", Code.INVALID)
        queue.append(turn)
        run.running_steps.append(name)  # so that the workflow cannot commit without it
        if outer:
            outer.in_progress.append(name)
    activation = Activation(run, name, current_activation.get() if outer else None)
    token, activation_token = _current_turn.set(turn), current_activation.set(activation)
    try:
        for other in ahead:
            await style.wait(other.done)
        if outer:
            return await _run_nested(outer, activation, body)
        return await _run_alone(Unit(tx, name, is_async), activation, body, style)
    finally:
        current_activation.reset(activation_token)
        _current_turn.reset(token)
        with tx._state.link.lock:
            queue.remove(turn)
            run.running_steps.remove(name)
            if outer:
                outer.in_progress.remove(name)
        turn.done.set()


async def _run_alone(unit: Unit, activation: Activation, body: Callable[[], Awaitable[T]], style: Style) -> T:
    token, activity_token = current_unit.set(unit), record_activity.set(unit.activity)
    records_token, call_token = records_in_use.set(unit.records), before_call.set(unit.before_call)
    unit.tx._run.before_any_call = unit.before_any_call
    try:
        with _Effects(unit.tx, activation):
            unit.calls = started_calls.get()
            value = await body()
            unit.check()
            unit.close()
            await unit.flush(style)
        return value
    except (Exception, asyncio.CancelledError):
        await unit.drop(style)
        raise
    finally:
        unit.end()
        current_unit.reset(token)
        record_activity.reset(activity_token)
        records_in_use.reset(records_token)
        before_call.reset(call_token)


async def _run_nested(unit: Unit, activation: Activation, body: Callable[[], Awaitable[T]]) -> T:
    """A nested function shares its caller's objects, and the caller may be running too. So nobody can tell
    whose a change is, and if the nested function raises after one, the outermost function's writes all go."""
    before = unit.writes()
    try:
        with _Effects(unit.tx, activation):
            unit.use()
            value = await body()
            unit.use()  # its writes have gone if its caller has raised meanwhile, so its calls must go too
            return value
    except BaseException as error:
        interrupted = SluiceError("a transactional function was interrupted after records had changed")
        unit.disown(activation, error if isinstance(error, Exception) else interrupted, before)
        raise


class _Effects:
    """Ends the workflow with a function's exception, even if that is caught, once the function has called a tool that
    changes something. Otherwise its mail would go out, and the order that the mail confirms would be dropped."""

    def __init__(self, tx: BaseTx, activation: Activation):
        self._tx, self._activation = tx, activation
        self._calls: list[Entry] = []

    def __enter__(self) -> None:
        self._outer, self._token = started_calls.get(), started_calls.set(self._calls)

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        started_calls.reset(self._token)
        if self._outer is not None:
            self._outer.extend(self._calls)
        if error is None:
            return
        interrupted = SluiceError("a transactional function was interrupted after it had called a tool")
        self._activation.error = error if isinstance(error, Exception) else interrupted
        if self._tx._changed(self._calls):
            self._tx._run.declined = self._tx._run.declined or self._activation.error
