"""Makes tools of functions that take a SQLAlchemy session on PostgreSQL. See docs/sqlalchemy.md.

Such a function must change nothing except through that session. It may call the session's `commit` and `rollback`,
which act on a savepoint.
"""

import inspect
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from datetime import timedelta
from functools import partial
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar, Unpack, cast, overload

from sqlalchemy import Connection, Engine, event
from sqlalchemy.ext.asyncio import AsyncEngine, async_sessionmaker
from sqlalchemy.orm import Session, sessionmaker
from sqlalchemy.util import await_only

from ._app import keyed
from ._app.app import App
from ._app.declared import Function, name_of, refuse_generator
from ._app.fence import LEFT, fenced
from ._app.functions import IrreversibleOptions, ReadOptions, ReversibleOptions, idempotency_key
from ._app.keyed import INSTALL
from ._errors import Refused, Retry
from ._values.json import Verbatim
from ._values.signature import Signature
from ._worker.host import current_invocation, done

__all__ = ["INSTALL", "Database"]

P = ParamSpec("P")
T = TypeVar("T")

_KEY_LIFETIME = timedelta(days=7)
_JOINED = {"join_transaction_mode": "create_savepoint", "expire_on_commit": False, "autobegin": True}
_Run = Callable[[Connection], Any]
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
    """

    def __init__(
        self,
        app: App,
        sessions: sessionmaker[Any] | async_sessionmaker[Any],
        service: str | None = None,
        *,
        pooled_by_session: bool = False,
    ):
        engine = sessions.kw.get("bind")
        if not isinstance(engine, Engine | AsyncEngine) or sessions.kw.get("binds") or engine.name != "postgresql":
            raise TypeError("a Database needs a sessionmaker that is bound to one engine on PostgreSQL")
        self._app, self._sessions, self._engine, self._service = app, sessions, engine, service
        self._pooled_by_session, self._is_installed = pooled_by_session, False

    def read(self, **options: Unpack[ReadOptions]) -> _Decorator:
        """Its session is read-only. An exception is a refusal, unless it speaks of the server."""
        declare = self._app.read(**options)

        def query(run: _Run, connection: Connection) -> Any:
            with fenced(connection, pooled_by_session=self._pooled_by_session) as fence:
                fence.begin(writes=False)
                fence.admit()
                try:
                    return run(connection)
                except Exception as error:
                    if keyed.is_passing(error):
                        raise
                    raise (keyed.refusal_of(error) if fence.take_back() else Refused(LEFT)) from None

        return cast(_Decorator, lambda function: declare(self._without_session(function, query)))

    def reversible(self, *, undo: Callable[..., Any], **options: Unpack[ReversibleOptions]) -> _Decorator:
        """An exception is a refusal that the workflow hears, unless it speaks of the server.

        `undo` is given a session, the function's result, and then its arguments.
        """
        all_options = cast(ReversibleOptions, _keyed(options))
        lifetime = _lifetime(all_options)
        declare = self._app.reversible(undo=self._change(undo, lifetime, is_undo=True), **all_options)
        change = partial(self._change, lifetime=lifetime, may_refuse=True, has_undo=True)
        return cast(_Decorator, lambda function: declare(change(function)))

    def irreversible(self, **options: Unpack[IrreversibleOptions]) -> _Decorator:
        """An exception is a refusal if the function `decides`. Otherwise the call is owed, and is run again."""
        all_options = cast(IrreversibleOptions, _keyed(options))
        declare, lifetime = self._app.irreversible(**all_options), _lifetime(all_options)
        decides = bool(options.get("decides"))
        return cast(_Decorator, lambda function: declare(self._change(function, lifetime, may_refuse=decides)))

    def _change(
        self,
        function: Callable[..., Any],
        lifetime: timedelta,
        *,
        may_refuse: bool = False,
        has_undo: bool = False,
        is_undo: bool = False,
    ) -> Callable[..., Any]:
        codec = None if is_undo else Signature(name_of(function), _signature_after_session(function)).result

        def change(run: _Run, connection: Connection) -> Any:
            if not self._is_installed:
                keyed.install(connection)
                connection.commit()
                self._is_installed = True

            def result() -> str:
                if is_undo:
                    keyed.require_call(connection, current_invocation.get())
                value = run(connection)
                if codec and has_undo:  # as its type has it, so that a default is made once for its caller and its undo
                    _, value = codec.round_trip(value)
                result_json = done(codec.round_trip(value)[0]).value_json if codec else "null"
                if has_undo:
                    keyed.note_call(connection, current_invocation.get(), result_json, 2 * lifetime)
                return result_json

            with fenced(connection, pooled_by_session=self._pooled_by_session) as fence:
                once = keyed.KeyedRun(fence, idempotency_key(), 2 * lifetime, self._barred_tables())
                answer = once.answer(result, may_refuse=may_refuse)
                try:
                    connection.commit()
                except Exception as error:
                    raise RuntimeError(f"its COMMIT has had no answer: {error}") from error
            # An undo finds its call by the result's JSON, so that is sent as it was stored.
            return keyed.conclude(answer, Verbatim if has_undo else codec.load if codec else lambda _: None)

        return self._without_session(function, change)

    def _barred_tables(self) -> list[str]:
        tables = current_invocation.get().collection_tables
        return [table.name for table in tables if self._service in (None, table.service)]

    def _without_session(self, function: Callable[..., Any], around: Callable[[_Run, Connection], Any]) -> _Plain:
        """Returns a function that gives `around` a connection, and a way to run the original in a session on that."""
        refuse_generator(function)
        signature, engine = _signature_after_session(function), self._engine
        if inspect.iscoroutinefunction(function) != isinstance(engine, AsyncEngine):
            raise TypeError(f"{name_of(function)} must be async if, and only if, its sessionmaker is")

        def plain(*args: Any, **kwargs: Any) -> Any:
            def run(connection: Connection) -> Any:
                with cast(Session, self._sessions(bind=connection, **_JOINED)) as db, _confined(db, connection):
                    value = function(db, *args, **kwargs)
                    db.commit()
                    return value

            with _RetryIfPassing(), cast(Engine, engine).connect() as connection:
                return around(run, connection)

        async def awaited(*args: Any, **kwargs: Any) -> Any:
            async def run(own: Connection) -> Any:
                async with cast(async_sessionmaker[Any], self._sessions)(bind=connection, **_JOINED) as db:
                    with _confined(db.sync_session, own):
                        value = await function(db, *args, **kwargs)
                        await db.commit()
                        return value

            with _RetryIfPassing():
                async with cast(AsyncEngine, engine).connect() as connection:
                    return await connection.run_sync(lambda own: around(lambda _: await_only(run(own)), own))

        outer: Any = awaited if isinstance(engine, AsyncEngine) else plain
        outer.__name__ = outer.__qualname__ = name_of(function)
        outer.__doc__, outer.__signature__ = function.__doc__, signature
        hints = {name: each.annotation for name, each in signature.parameters.items()}
        hints["return"] = signature.return_annotation
        outer.__annotations__ = {name: hint for name, hint in hints.items() if hint is not signature.empty}
        return cast(_Plain, outer)


@contextmanager
def _confined(session: Session, connection: Connection) -> Iterator[None]:
    """Keeps a function inside the transaction that has its key. What it committed elsewhere would outlast a refusal."""

    def stay(_: Session, __: object, chosen: Connection) -> None:
        if chosen is not connection:
            chosen.invalidate()  # or a function that catches the error could go on with it
            raise TypeError("its session's get_bind has picked another connection: give the Database a plain session")

    def refuse() -> None:
        raise TypeError("its connection cannot commit or roll back: call the session's commit or rollback")

    event.listen(session, "after_begin", stay)
    vars(connection).update(commit=refuse, rollback=refuse)
    try:
        yield
    finally:
        del connection.commit, connection.rollback


class _RetryIfPassing:
    """No COMMIT has been sent when such an error comes, so the run has changed nothing."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, Exception) and not isinstance(error, Retry) and keyed.is_passing(error):
            raise Retry(str(keyed.refusal_of(error)), after=0.1) from error


def _signature_after_session(function: Callable[..., Any]) -> inspect.Signature:
    signature = inspect.signature(function, eval_str=True)
    if not signature.parameters:
        raise TypeError(f"{name_of(function)} must take a session first")
    return signature.replace(parameters=list(signature.parameters.values())[1:])


def _keyed(options: ReversibleOptions | IrreversibleOptions) -> dict[str, Any]:
    if given := options.keys() & {"dedupe", "remembers_refusals"}:
        raise TypeError(f"leave out {' and '.join(sorted(given))}, since a Database keeps the keys itself")
    return {"key_lifetime": _KEY_LIFETIME, **options, "dedupe": "key", "remembers_refusals": True}


def _lifetime(options: ReversibleOptions | IrreversibleOptions) -> timedelta:
    lifetime = options["key_lifetime"]
    return lifetime if isinstance(lifetime, timedelta) else timedelta(seconds=lifetime)
