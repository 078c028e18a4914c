"""Collections of records, and the functions that use them as dictionaries."""

import contextlib
import functools
import inspect
import re
from collections.abc import Callable, ItemsView, Iterator, Mapping, MutableMapping, Sequence, ValuesView
from datetime import timedelta
from typing import Any, Generic, TypeVar, cast, overload

from . import sluice_pb2 as pb
from ._base_app import BaseApp
from ._current import current_tx
from ._errors import BadKey, Code, SluiceError
from ._host import current_invocation
from ._joining import must_be_awaited, outside_a_workflow, require_adapter
from ._json import encode
from ._parts import parts
from ._search import as_stored
from ._signature import RecordCodec, plain
from ._style import Awaiting, Blocking, Job, finish
from ._tx import BaseTx
from ._unit import ABSENT, Search, Unit, run_as_unit, running_loop, unit_of

T = TypeVar("T")
D = TypeVar("D")
F = TypeVar("F", bound=Callable[..., Any])

MAX_RESOURCE_BYTES = 512
_BAD_KEY = re.compile(r"[\x00-\x1f\x7f-\x9f]|(^|/)\.{0,2}(/|\Z)")


class Records(MutableMapping[str, T], Generic[T]):
    """A collection, which a transactional function uses as a dictionary. docs/records.md is its guide.

    Keys are strings, and are listed in their order. A value that the function changes in place is written too.
    """

    def __init__(self, app: "Collections", name: str, kind: Any, index: Sequence[str], queues: bool):
        self.name, self._app, self._index, self._queues = name, app, index, queues
        self._codec = RecordCodec(kind, f"a record of {name}", index)

    def __getitem__(self, key: str) -> T:
        value = finish(self._blocking_unit().get(self.name, self._codec, self._checked(key), Blocking()))
        if value is ABSENT:
            raise KeyError(key)
        return cast(T, value)

    @overload
    async def get_async(self, key: str) -> T | None: ...
    @overload
    async def get_async(self, key: str, default: D) -> T | D: ...
    async def get_async(self, key: str, default: Any = None) -> Any:
        """Is `get` for a transactional function that is async."""
        value = await self._unit().get(self.name, self._codec, self._checked(key), Awaiting())
        return default if value is ABSENT else value

    def __setitem__(self, key: str, value: T) -> None:
        if value is None:
            raise TypeError(f"a record of {self.name} cannot be None: delete it instead")
        self._write(key, value)

    def __delitem__(self, key: str) -> None:
        self[key]
        self.discard(key)

    def discard(self, key: str) -> None:
        """Deletes a record if there is one. Unlike `del` it does not read it, so it cannot be stale."""
        self._write(key, ABSENT)

    def find(
        self,
        where: Mapping[str, Any] | None = None,
        /,
        *,
        prefix: str = "",
        after: str = "",
        limit: int | None = None,
        **field: Any,
    ) -> dict[str, T]:
        """Returns the records whose indexed field has a value, as in `find(customer="ada")`, ordered by key.

        `prefix` and `after` narrow the keys, with or without a field. `find({"limit": 3})` is for a field so named.
        If another workflow changes the result before this one commits, even by adding a record, this one is repaired.
        """
        return finish(self._find(self._blocking_unit(), Blocking(), {**(where or {}), **field}, prefix, after, limit))

    async def find_async(
        self,
        where: Mapping[str, Any] | None = None,
        /,
        *,
        prefix: str = "",
        after: str = "",
        limit: int | None = None,
        **field: Any,
    ) -> dict[str, T]:
        """Is `find` for a transactional function that is async."""
        return await self._find(self._unit(), Awaiting(), {**(where or {}), **field}, prefix, after, limit)

    def __iter__(self) -> Iterator[str]:
        return iter(self.find())

    def __len__(self) -> int:
        return len(self.find())

    def __bool__(self) -> bool:
        return bool(self.find(limit=1))

    def items(self) -> ItemsView[str, T]:
        return self.find().items()

    def values(self) -> ValuesView[T]:
        return self.find().values()

    def clear(self) -> None:
        for key in self.find():
            self.discard(key)

    __eq__, __hash__ = object.__eq__, object.__hash__  # a mapping's own would read every record

    def __repr__(self) -> str:
        return f"Records({self.name!r})"

    def _find(
        self, unit: Unit, style: Blocking | Awaiting, where: dict[str, Any], prefix: str, after: str, limit: int | None
    ) -> Job[dict[str, T]]:
        if len(where) > 1:
            raise ValueError(f"search {self.name} by one of {', '.join(where)}, and filter the result by the others")
        if limit is not None and limit < 1:
            raise ValueError(f"limit must be at least 1, not {limit}")
        field, equals = next(iter(where.items()), ("", None))
        if where and field not in self._index:
            raise ValueError(f"{self.name} has no index on {field}: give app.records index=[{field!r}]")
        equals = as_stored(self._codec.kind, field, equals) if where else None
        if where and not (isinstance(equals, str | int) or isinstance(equals, float) and equals.is_integer()):
            raise TypeError(f"{field} can be searched only for a string, an integer or a boolean, not for {equals!r}")
        return unit.find(self.name, self._codec, Search(field, equals, prefix, after, limit), style)

    def _write(self, key: str, value: Any) -> None:
        def write() -> None:
            self._unit().set(self.name, self._codec, self._checked(key), value)

        if current_tx() is None and current_invocation.get(None) is None:
            raise outside_a_workflow(f"{self.name} was written", "write it in app.run")
        if unit_of(current_tx()) is None:
            self._app.transactional(write)()
        else:
            write()

    def _checked(self, key: str) -> str:
        if not isinstance(key, str):
            raise TypeError(f"a key of {self.name} must be a string, not {key!r}")
        if _BAD_KEY.search(key) or len(f"{self.name}/{key}".encode()) > MAX_RESOURCE_BYTES:
            raise BadKey(
                f'{key!r:.100} cannot be a key of {self.name}: a key is segments separated by "/", none of them empty, '
                f'"." or "..", with no control characters and at most {MAX_RESOURCE_BYTES - 1 - len(self.name)} bytes'
            )
        return key

    def _unit(self) -> Unit:
        unit = unit_of(current_tx())
        if unit is None:
            message = f"{self.name} can be read only in a function that has the decorator @app.transactional"
            raise SluiceError(
                f"{message}: move this read into one, so that what you change is written with what you read",
                Code.INVALID,
            )
        unit.use()
        return unit

    def _blocking_unit(self) -> Unit:
        unit = self._unit()
        if unit.is_async and running_loop():
            message = (
                f"in an async function, await {self.name}.get_async() or find_async(), or the event loop would stop"
            )
            raise SluiceError(message, Code.INVALID)
        if self._queues and running_loop():
            message = f"a read of {self.name} may wait for a workflow that needs this event loop"
            raise SluiceError(f"{message}: make the function async, or call it by sluice.to_thread", Code.INVALID)
        return unit


class Collections(BaseApp):
    def records(
        self,
        name: str,
        kind: type[T] | Any = Any,
        *,
        index: Sequence[str] = (),
        approval: float | timedelta = 0,
        # With it, conversations on shared customers repeated 0.4 to 1.4% of their model steps, against 65%. It is off
        # because it tripled the time where most only read, and gateways then learn it. Turn it on for records that a
        # model reads and then changes. See journal/queued-reads.md.
        queue_reads: bool | None = None,
    ) -> Records[T]:
        """Declares a collection of records of a type, which the cluster keeps.

        `index` lists the fields that `find` can search by. With `approval`, a workflow that writes a record commits
        only after a person's yes, which may take that many seconds. With `queue_reads`, workflows that read one record
        take turns before their models think, rather than being repaired afterwards.
        """
        if isinstance(index, str):
            raise TypeError("index must be a list of fields, not one string")
        records: Records[T] = Records(self, name, kind, tuple(index), bool(queue_reads))
        schema = records._codec.schema
        if "properties" in schema and (unknown := [field for field in index if field not in schema["properties"]]):
            raise ValueError(f"{name} cannot have an index on {unknown[0]}, which is no field of its type")
        for field in index:
            if not _may_be_scalar(schema.get("properties", {}).get(field, {}), schema.get("$defs", {})):
                message = f"{name} cannot have an index on {field}, since a search never matches a list or an object"
                raise TypeError(f"{message}: keep a record for each element in another collection")
        seconds = approval.total_seconds() if isinstance(approval, timedelta) else approval
        collection = pb.CollectionDeclaration(name=name, index=index, approval_ms=round(1000 * seconds))
        if queue_reads is not None:
            collection.queue_reads = queue_reads
        self._declare(pb.Declaration(collection=collection))
        return records

    def transactional(self, function: F) -> F:
        """Makes a function over records a part of the current workflow. A call outside a workflow is an error.

        It runs at once, in this process, and again in each repair. Its writes join the workflow when it returns.
        If it raises, they are dropped.
        """
        if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
            raise TypeError(f"{function.__name__} is a generator, but a transactional function has one result")
        name = getattr(function, "__name__", "a transactional function")

        def call(*args: Any, **kwargs: Any) -> Any:
            async def body() -> Any:
                value = function(*args, **kwargs)
                if inspect.isawaitable(value):  # so its work has not been done
                    raise TypeError(f"{name} returned something to await: define it with async def")
                if inspect.isgenerator(value) or inspect.isasyncgen(value):
                    raise TypeError(f"{name} returned a generator, whose code has not run")
                return value

            if tx := current_tx():
                require_adapter(tx, name)
                with _unspent(tx, name, [*args, *kwargs.values()]):
                    return finish(run_as_unit(tx, name, body, Blocking()))
            _refuse_inside_a_tool(name)
            raise outside_a_workflow(f"{name} was called", "call it in app.run")

        async def call_async(*args: Any, **kwargs: Any) -> Any:
            if tx := current_tx():
                require_adapter(tx, name)
                with _unspent(tx, name, [*args, *kwargs.values()]):
                    return await run_as_unit(tx, name, lambda: function(*args, **kwargs), Awaiting())
            _refuse_inside_a_tool(name)
            raise outside_a_workflow(f"{name} was called", "call it in app.run_async")

        is_async = inspect.iscoroutinefunction(function)
        return cast(F, functools.wraps(function)(must_be_awaited(name, call_async) if is_async else call))


@contextlib.contextmanager
def _unspent(tx: BaseTx, name: str, arguments: list[Any]) -> Iterator[None]:
    """Aborts if a function is given the very object that it used up, or changed, in an earlier run.

    In `app.run(lambda: deposit_all(rows))` a repair would find an iterator empty, and commit with nothing done.
    """
    spent = tx._state.spent
    if any(id(argument) in spent and spent[id(argument)][1] is not tx._run for argument in arguments):
        message = f"{name} changed or used up an argument in an earlier run of its workflow, and is given it again"
        tx.abort(SluiceError(f"{message}: make or copy that argument inside the workflow", Code.INVALID))
    before = list(map(_contents, arguments))
    try:
        yield
    finally:
        for argument, contents in zip(arguments, before, strict=True):
            if isinstance(argument, Iterator) or _contents(argument) != contents:
                spent[id(argument)] = argument, tx._run


def _contents(value: Any) -> str | None:
    try:
        if any(isinstance(part, Records) for _, part in parts(value)):  # to spell a collection would read it
            return None
        return encode(plain(value))
    except (TypeError, ValueError, RecursionError):
        return None


def _may_be_scalar(schema: Mapping[str, Any], definitions: Mapping[str, Any]) -> bool:
    """Reports whether a field can hold something that a search can match, other than None."""
    if "$ref" in schema:
        schema = definitions.get(schema["$ref"].rpartition("/")[2], {})
    if choices := schema.get("anyOf"):
        return any(_may_be_scalar(choice, definitions) for choice in choices)
    return schema.get("type") not in ("array", "object", "null")


def _refuse_inside_a_tool(name: str) -> None:
    """A tool's function is outside its workflow's run, so nothing would validate these reads or drop these writes."""
    if outer := current_invocation.get(None):
        message = f"{outer.name} calls {name}, which would commit apart from the workflow"
        raise SluiceError(f"{message}: call both from the workflow, and pass on the result", Code.INVALID)
