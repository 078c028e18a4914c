"""Collections of records: JSON documents, of which code gets frozen copies."""

import contextlib
import copy
import functools
import re
from collections.abc import Mapping, Sequence
from datetime import timedelta
from typing import TYPE_CHECKING, Any, Generic, NoReturn, TypeVar, overload

from .. import sluice_pb2 as pb
from .._errors import BadKey, MissingTx
from .._runs.run import RecordId
from .._tx import documents
from .._tx.handle import AsyncTx, BaseTx, Tx, require_tx
from .._values.classes import fields_in, require_storable
from .._values.codec import HOW_TO_KEEP, Codec, Misnamed, plain
from .._values.difference import difference, has_unknown, members_of
from .._values.frozen import freeze
from .._values.json import decode_stored, encode, same_value
from .._values.kept import with_stored_parts
from .._wire.style import Job
from .base import BaseApp
from .search import as_stored, choices_in

T = TypeVar("T")
D = TypeVar("D")
Where = Mapping[str, Any] | None

MAX_RESOURCE_BYTES = 512
_BAD_KEY = re.compile(r"[\x00-\x1f\x7f-\x9f]|(^|/)\.{0,2}(/|\Z)")


class Records(Generic[T]):
    """A collection. docs/records.md is its guide. With an `AsyncTx`, await each method."""

    def __init__(self, name: str, kind: Any, index: Sequence[str], app: BaseApp):
        self.name, self._app = name, app
        self._codec = Codec(kind, f"a record of {name}", ordered=True, by_alias=True)
        require_storable(self._codec.core_schema, self._codec.what)
        classes = list(choices_in(kind, outermost=True))
        self._names = {f.name: f.written_as for f in fields_in(self._codec.core_schema) if f.owner in classes}
        self._fields = {name: field for field, name in self._names.items()}
        self._index = [self._names.get(field, field) for field in index]

    @overload
    def get(self, tx: Tx, key: str, /) -> T | None: ...
    @overload
    def get(self, tx: Tx, key: str, /, default: D) -> T | D: ...
    @overload
    def get(self, tx: AsyncTx, key: str, /) -> Job[T | None]: ...
    @overload
    def get(self, tx: AsyncTx, key: str, /, default: D) -> Job[T | D]: ...
    def get(self, tx: Any = None, key: Any = None, /, default: Any = None) -> Any:
        """Returns a frozen copy of a record, or `default` if there is none."""
        tx, record = require_tx(tx, f"{self.name}.get"), self._record(key)

        async def get() -> Any:
            document = await documents.read(tx._frame, tx._style, record)
            return default if document is None else self._copy(tx, key, document)

        return tx._do(f"{self.name}.get", get, reads=True)

    @overload
    def find(
        self,
        tx: Tx,
        where: Where = None,
        /,
        *,
        prefix: str = "",
        after: str = "",
        limit: int | None = None,
        **field: Any,
    ) -> dict[str, T]: ...
    @overload
    def find(
        self,
        tx: AsyncTx,
        where: Where = None,
        /,
        *,
        prefix: str = "",
        after: str = "",
        limit: int | None = None,
        **field: Any,
    ) -> Job[dict[str, T]]: ...
    def find(
        self,
        tx: Any = None,
        where: Where = None,
        /,
        *,
        prefix: str = "",
        after: str = "",
        limit: int | None = None,
        **field: Any,
    ) -> Any:
        """Returns the records whose indexed field has a value, as in `find(tx, customer="ada")`, ordered by key.

        `prefix` and `after` narrow the keys, with or without a field. `find(tx, {"limit": 3})` is for a field so named.
        If another workflow changes the result before this one commits, even by adding a record, this one is repaired.
        """
        tx = require_tx(tx, f"{self.name}.find")
        search = self._search({**(where or {}), **field}, prefix, after, limit)

        async def find() -> dict[str, T]:
            found = await documents.find(tx._frame, tx._style, self.name, search)
            return {key: self._copy(tx, key, document) for key, document in found.items()}

        return tx._do(f"{self.name}.find", find, reads=True)

    @overload
    def set(self, tx: Tx, key: str, value: T, /) -> None: ...
    @overload
    def set(self, tx: AsyncTx, key: str, value: T, /) -> Job[None]: ...
    def set(self, tx: Any = None, key: Any = None, value: Any = None, /) -> Any:
        """Writes a whole value. It refuses to replace an object that the workflow has read: `update` that."""
        tx, record = require_tx(tx, f"{self.name}.set"), self._record(key)
        document, merge = self._document(key, value), functools.partial(self._in_place_of, key)
        return tx._do(f"{self.name}.set", lambda: documents.replace(tx._frame, tx._style, record, document, merge))

    @overload
    def update(self, tx: Tx, key: str, /, **members: Any) -> None: ...
    @overload
    def update(self, tx: AsyncTx, key: str, /, **members: Any) -> Job[None]: ...
    def update(self, tx: Any = None, key: Any = None, /, **members: Any) -> Any:
        """Writes the named members, and any that the type derives from them. Without a record it raises `KeyError`."""
        tx, record = require_tx(tx, f"{self.name}.update"), self._record(key)
        given = {self._names.get(field, field): copy.deepcopy(value) for field, value in members.items()}
        spell = functools.partial(self._members, key, given)
        return tx._do(f"{self.name}.update", lambda: documents.update(tx._frame, tx._style, record, given, spell))

    @overload
    def discard(self, tx: Tx, key: str, /) -> None: ...
    @overload
    def discard(self, tx: AsyncTx, key: str, /) -> Job[None]: ...
    def discard(self, tx: Any = None, key: Any = None, /) -> Any:
        """Deletes a record, if there is one."""
        tx, record = require_tx(tx, f"{self.name}.discard"), self._record(key)
        return tx._do(f"{self.name}.discard", lambda: documents.replace(tx._frame, tx._style, record, None))

    def __repr__(self) -> str:
        return f"Records({self.name!r})"

    if not TYPE_CHECKING:

        def _is_no_dict(self, *args: Any, **kwargs: Any) -> NoReturn:
            raise MissingTx(
                f"{self.name} is no dict, since everything takes a tx: use {self.name}.get(tx, key), find(tx), "
                "set(tx, key, value), update(tx, key, member=value) or discard(tx, key)"
            )

        __getitem__ = __setitem__ = __delitem__ = __contains__ = __iter__ = __len__ = _is_no_dict
        get_async = find_async = keys = values = items = pop = setdefault = clear = _is_no_dict

    def _record(self, key: str) -> RecordId:
        if not isinstance(key, str):
            raise TypeError(f"a key of {self.name} must be a string, not {key!r}")
        if _BAD_KEY.search(key) or len(f"{self.name}/{key}".encode()) > MAX_RESOURCE_BYTES:
            raise BadKey(
                f'{key!r:.100} cannot be a key of {self.name}: a key is segments separated by "/", none of them empty, '
                f'"." or "..", with no control characters and at most {MAX_RESOURCE_BYTES - 1 - len(self.name)} bytes'
            )
        return self.name, key

    def _search(self, where: dict[str, Any], prefix: str, after: str, limit: int | None) -> documents.Search:
        if len(where) > 1:
            raise ValueError(f"search {self.name} by one of {', '.join(where)}, and filter the result by the others")
        if limit is not None and limit < 1:
            raise ValueError(f"limit must be at least 1, not {limit}")
        field, equals = next(iter(where.items()), ("", None))
        name = self._names.get(field, field)
        if where and name not in self._index:
            raise ValueError(f"{self.name} has no index on {field}: give app.records index=[{field!r}]")
        equals = as_stored(self._codec.kind, self._fields.get(name, name), equals) if where else None
        if where and not (isinstance(equals, str | int) or isinstance(equals, float) and equals.is_integer()):
            raise TypeError(f"{field} can be searched only for a string, an integer or a boolean, not for {equals!r}")
        return documents.Search(name, equals, prefix, after, limit)

    def _copy(self, tx: BaseTx, key: str, document: Any) -> Any:
        self._app._require_base64(tx._frame, self._codec, self._codec.what)
        return freeze(self._load(key, document))

    def _load(self, key: str, document: Any) -> Any:
        try:
            return self._codec.load(encode(document, ordered=True))
        except (ValueError, KeyError) as error:  # a validator's KeyError would say that there is no such record
            reason = repr(error) if isinstance(error, KeyError) else str(error)
            advice = f". See `sluice records rename {self.name} OLD NEW`" if isinstance(error, Misnamed) else ""
            message = f"the record {self.name}/{key} does not fit its collection's type: {reason}"
            raise ValueError(message + advice) from error

    def _document(self, key: str, value: Any) -> Any:
        """Returns what to store. A value that no later read could load, or would load as another, is refused now."""
        resource = f"{self.name}/{key}"
        try:
            text, back = self._codec.round_trip(value, resource) if value is not None else ("null", None)
            if text == "null":
                raise TypeError(f"a record of {self.name} cannot be None: discard it instead")
            settled = self._codec.dump(back)
            again = self._codec.load(settled)
            if settled != text:  # as when a dict is given for a class
                self._codec.require_whole(text)
        except ValueError as error:
            raise ValueError(f"the new value of {resource} does not fit its collection's type: {error}") from error
        if changed := difference(back, again, resource, plain):
            raise TypeError(f"{changed}: {HOW_TO_KEEP}")
        # A model may give "7" for an int, and no search for 7 would find that. Each read would make a default anew.
        return decode_stored(settled)

    def _known(self, key: str, stored: Any) -> Any:
        """Returns as much of a record's JSON as its type shows. No value has come of one that does not load."""
        with contextlib.suppress(ValueError):
            return self._codec.whole(self._load(key, stored))
        return stored

    def _in_place_of(self, key: str, document: Any, stored: Any) -> Any:
        """Returns what to store in place of a record that has been read."""
        if not isinstance(stored, list):
            return document
        if has_unknown(stored, known := self._known(key, stored)):
            raise _would_lose_members(f"{self.name}/{key}")
        kept = with_stored_parts(document, stored, known)
        return kept if self._read_alike(key, kept, document) else document

    def _read_alike(self, key: str, a: Any, b: Any) -> bool:
        """Checks `with_stored_parts`, which a validator that sorts a list would mislead."""
        return encode(a) == encode(b) or encode(self._known(key, a)) == encode(self._known(key, b))

    def _members(self, key: str, given: dict[str, Any], stored: Any, was_read: bool) -> dict[str, Any]:
        """Returns the JSON of some new members of a record, and of those that its type changes with them."""
        resource, codec = f"{self.name}/{key}", self._codec
        if not isinstance(stored, dict):
            raise TypeError(
                f"{resource} has no members, since it is not an object: use {self.name}.set(tx, key, value)"
            )
        known = self._known(key, stored)  # it may load only with its new members
        try:
            value = codec.load(encode(known, ordered=True), replacing=copy.deepcopy(given))
            spelled = decode_stored(codec.dump(value))
            if unknown := given.keys() - spelled.keys():
                raise TypeError(f"a record of {self.name} has no field {min(unknown)}")
            members = {name: spelled[name] for name in given}
            if encode(as_given := codec.whole(given)) != encode(members):  # as when a dict is given for a class
                codec.load(text := encode(spelled | as_given, ordered=True))
                codec.require_whole(text)
            if known is not stored:  # or an index, and every other language, would go by a derived member's old value
                members |= {name: spelled[name] for name in spelled if _has_changed(name, spelled, known, stored)}
            back = codec.load(encode(stored | members, ordered=True))
        except (ValueError, KeyError) as error:
            raise ValueError(f"the new value of {resource} does not fit its collection's type: {error}") from error
        meant, read = members_of(value), members_of(back)
        for name in members:
            field = self._fields.get(name, name)
            if changed := difference(meant.get(field), read.get(field), f"{resource}.{field}", plain):
                old_name = ". If an old name of the field is stored, discard the record and set it"
                raise TypeError(f"{changed}: {HOW_TO_KEEP}{old_name if has_unknown(stored, known) else ''}")
            if has_unknown(stored.get(name), known.get(name)):  # a newer worker's street may not be in the new city
                raise _would_lose_members(f"{resource}.{name}")
        nested = [name for name in members if was_read and isinstance(stored.get(name), list | dict)]
        kept = members | {name: with_stored_parts(members[name], stored[name], known.get(name)) for name in nested}
        return kept if not nested or self._read_alike(key, stored | kept, stored | members) else members


class Collections(BaseApp):
    @overload
    def records(
        self,
        name: str,
        kind: type[T],
        *,
        index: Sequence[str] = (),
        approval: float | timedelta = 0,
        queue_reads: bool | None = None,
    ) -> Records[T]: ...
    @overload
    def records(
        self,
        name: str,
        kind: object = ...,
        *,
        index: Sequence[str] = (),
        approval: float | timedelta = 0,
        queue_reads: bool | None = None,
    ) -> Records[Any]: ...
    def records(
        self,
        name: str,
        kind: Any = Any,
        *,
        index: Sequence[str] = (),
        approval: float | timedelta = 0,
        # With it, conversations on shared customers repeated 0.4 to 1.4% of their model steps, against 65%. It is off
        # because it tripled the time where most only read, and gateways then learn it. Turn it on for records that a
        # model reads and then changes. See journal/queued-reads.md.
        queue_reads: bool | None = None,
    ) -> Records[Any]:
        """Declares a collection of records of a type, which the cluster keeps.

        `index` lists the fields that `find` can search by. With `approval`, a workflow that writes a record commits
        only after a person's yes, which may take that many seconds. With `queue_reads`, workflows that read one record
        take turns before their models think, rather than being repaired afterwards.
        """
        if isinstance(index, str):
            raise TypeError("index must be a list of fields, not one string")
        records: Records[Any] = Records(name, kind, index, self)
        schema, index = records._codec.schema, records._index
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


def _would_lose_members(path: str) -> ValueError:
    return ValueError(
        f"{path} has members that its type here does not know, and this change would lose them: "
        "add them to the type, or discard the record and set it"
    )


def _has_changed(name: str, spelled: dict[str, Any], known: dict[str, Any], stored: dict[str, Any]) -> bool:
    """`known` is what the type made of `stored`. It lacks a member if the record was of another class of a union."""
    return not same_value(encode(spelled[name]), encode(known[name])) if name in known else name not in stored


def _may_be_scalar(schema: Mapping[str, Any], definitions: Mapping[str, Any]) -> bool:
    """Reports whether a field can hold something that a search can match, other than None."""
    if "$ref" in schema:
        schema = definitions.get(schema["$ref"].rpartition("/")[2], {})
    if choices := schema.get("anyOf"):
        return any(_may_be_scalar(choice, definitions) for choice in choices)
    return schema.get("type") not in ("array", "object", "null")
