"""Makes tools of functions that take a SQLAlchemy session on PostgreSQL. See docs/sqlalchemy.md.

Such a function must change nothing except through that session. It may call the session's `commit` and `rollback`,
which act on a savepoint.
"""

import inspect
from collections.abc import Callable, Coroutine
from contextlib import AsyncExitStack
from datetime import timedelta
from functools import partial
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar, Unpack, cast, overload

from sqlalchemy import Connection, Engine, event
from sqlalchemy.ext.asyncio import AsyncEngine, async_sessionmaker
from sqlalchemy.orm import Session, sessionmaker
from sqlalchemy.util import await_only

from ._app.app import App
from ._app.declared import Function, name_of, refuse_generator
from ._app.functions import IrreversibleOptions, ReadOptions, ReversibleOptions
from ._sessions.calls import Change, Opener, Read, Target, connecting
from ._sessions.joined import note_error
from ._sessions.keyed import INSTALL
from ._values.codec import Codec
from ._values.signature import Signature

__all__ = ["INSTALL", "Database"]

P = ParamSpec("P")
T = TypeVar("T")

_KEY_LIFETIME = timedelta(days=7)
_JOINED = {"join_transaction_mode": "create_savepoint", "autobegin": True}
_Plain = Callable[..., Any]


class _Decorator(Protocol):
    @overload
    def __call__(self, function: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], /) -> Function[P, T]: ...
    @overload
    def __call__(self, function: Callable[Concatenate[Any, P], T], /) -> Function[P, T]: ...


class Database:
    """Its decorators are an `App`'s, for a function whose first parameter is a session. Callers leave that out.

    A change is made exactly once, since its key and its result are stored in its own SQL transaction.
    An `async_sessionmaker` takes `async` functions. `service` is this database's name in the configuration, or "" if
    it has none. By default a function may write no table that has the name of any service's collection.
    An engine that leads to a pooler is refused, unless `pooled_by_session` gives the word for its mode.
    Changes wait while the database has a standby that its commits do not wait for, unless `accept_lost_commits`.
    """

    def __init__(
        self,
        app: App,
        sessions: sessionmaker[Any] | async_sessionmaker[Any],
        service: str | None = None,
        *,
        pooled_by_session: bool = False,
        # It lets changes go on beside an asynchronous standby. It is off because a failover can then lose confirmed
        # calls. Turn it on if that standby is never promoted. See journal/bugs/session-commit-skips-the-standby.md.
        accept_lost_commits: bool = False,
    ):
        engine = sessions.kw.get("bind")
        if not isinstance(engine, Engine | AsyncEngine) or sessions.kw.get("binds") or engine.name != "postgresql":
            raise TypeError("a Database needs a sessionmaker that is bound to one engine on PostgreSQL")
        if sessions.kw.get("twophase"):
            raise TypeError("a Database needs a sessionmaker without twophase, since it has one transaction to commit")
        self._app, self._sessions, self._engine = app, sessions, engine
        self._target = Target(service, pooled_by_session, accept_lost_commits)
        event.listen(engine.sync_engine if isinstance(engine, AsyncEngine) else engine, "handle_error", note_error)

    def read(self, **options: Unpack[ReadOptions]) -> _Decorator:
        """Its session is read-only. An exception is a refusal, unless it is a fault of the server or of the code."""
        declare = self._app.read(**options)

        def decorate(function: Callable[..., Any]) -> Any:
            return declare(self._without_session(function, Read(self._target, _result_of(function))))

        return cast(_Decorator, decorate)

    def reversible(self, *, undo: Callable[..., Any], **options: Unpack[ReversibleOptions]) -> _Decorator:
        """An exception is a refusal that the workflow hears, unless it is a fault of the server or of the code.

        `undo` is given a session, the function's result, and then its arguments.
        """
        all_options = cast(ReversibleOptions, _keyed(options))
        lifetime = _row_lifetime(all_options)
        keyed_undo = self._without_session(undo, Change(self._target, None, lifetime))
        declare = self._app.reversible(undo=keyed_undo, **all_options)
        change = partial(self._change, lifetime=lifetime, may_refuse=True, has_undo=True)
        return cast(_Decorator, lambda function: declare(change(function)))

    def irreversible(self, **options: Unpack[IrreversibleOptions]) -> _Decorator:
        """An exception is a refusal if the function `decides`. Otherwise the call is owed, and is run again."""
        all_options = cast(IrreversibleOptions, _keyed(options))
        declare, lifetime = self._app.irreversible(**all_options), _row_lifetime(all_options)
        decides = bool(options.get("decides"))
        return cast(_Decorator, lambda function: declare(self._change(function, lifetime, may_refuse=decides)))

    def _change(
        self, function: Callable[..., Any], lifetime: timedelta, *, may_refuse: bool, has_undo: bool = False
    ) -> _Plain:
        change = Change(self._target, _result_of(function), lifetime, may_refuse, has_undo)
        return self._without_session(function, change)

    def _without_session(self, function: Callable[..., Any], around: Callable[[Connection, Opener], Any]) -> _Plain:
        """Returns a function that gives `around` a connection, and a way to run the original in a session on that."""
        refuse_generator(function)
        signature, engine = _signature_after_session(function), self._engine
        if inspect.iscoroutinefunction(function) != isinstance(engine, AsyncEngine):
            raise TypeError(f"{name_of(function)} must be async if, and only if, its sessionmaker is")

        def plain(*args: Any, **kwargs: Any) -> Any:
            def open_session() -> tuple[Session, Callable[[], Any]]:
                db = cast(Session, self._sessions(bind=connection, **_JOINED))
                return db, partial(function, db, *args, **kwargs)

            with connecting():
                connection = cast(Engine, engine).connect()
            with connection:
                return around(connection, open_session)

        async def awaited(*args: Any, **kwargs: Any) -> Any:
            def open_session() -> tuple[Session, Callable[[], Any]]:
                db = cast(async_sessionmaker[Any], self._sessions)(bind=connection, **_JOINED)
                return db.sync_session, lambda: await_only(function(db, *args, **kwargs))

            async with AsyncExitStack() as stack:
                with connecting():
                    connection = await stack.enter_async_context(cast(AsyncEngine, engine).connect())
                return await connection.run_sync(around, open_session)

        outer: Any = awaited if isinstance(engine, AsyncEngine) else plain
        outer.__name__ = outer.__qualname__ = name_of(function)
        outer.__doc__, outer.__signature__ = function.__doc__, signature
        hints = {name: each.annotation for name, each in signature.parameters.items()}
        hints["return"] = signature.return_annotation
        outer.__annotations__ = {name: hint for name, hint in hints.items() if hint is not signature.empty}
        return cast(_Plain, outer)


def _result_of(function: Callable[..., Any]) -> Codec:
    return Signature(name_of(function), _signature_after_session(function)).result


def _signature_after_session(function: Callable[..., Any]) -> inspect.Signature:
    signature = inspect.signature(function, eval_str=True)
    if not signature.parameters:
        raise TypeError(f"{name_of(function)} must take a session first")
    return signature.replace(parameters=list(signature.parameters.values())[1:])


def _keyed(options: ReversibleOptions | IrreversibleOptions) -> dict[str, Any]:
    if given := options.keys() & {"dedupe", "remembers_refusals"}:
        raise TypeError(f"leave out {' and '.join(sorted(given))}, since a Database keeps the keys itself")
    return {"key_lifetime": _KEY_LIFETIME, **options, "dedupe": "key", "remembers_refusals": True}


def _row_lifetime(options: ReversibleOptions | IrreversibleOptions) -> timedelta:
    lifetime = options["key_lifetime"]
    return 2 * (lifetime if isinstance(lifetime, timedelta) else timedelta(seconds=lifetime))
