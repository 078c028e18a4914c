"""What makes a transactional function, `tx.all` or an agent happen whole or not at all."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Self

from .._wire.event import Event
from .calls import confirm_writes, send_writes
from .documents import keep_readings
from .frame import Frame, Layer
from .steps import Step
from .unsent import Unsent

if TYPE_CHECKING:
    from .handle import BaseTx


class Scope:
    """Something that has a tx to itself, and happens whole or not at all: a function, `tx.all` or an agent.

    Any task or thread may call functions in it, each of which gets a tx of its own.
    """

    def __init__(self, tx: "BaseTx", name: str):
        tx._lend(name)
        self._tx, self._name = tx, name
        self._turn = Event()
        self._running: list[Frame] = []
        self._ended: list[tuple[str, Frame]] = []  # its branches, with their labels

    async def __aenter__(self) -> Self:
        tx = self._tx
        try:
            tx._require_usable(self._name, reads=False)
            self._turn = await tx._frame.take_turn(tx._style)
        except BaseException:
            tx._take_back(self._name)
            raise
        self.frame = tx._frame.child(self._name, Layer(tx._layer))
        return self

    async def __aexit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        tx, caller, layer = self._tx, self._tx._frame, self.frame.layer
        try:
            with caller.lock:
                for label, branch in self._ended:
                    self._absorb(label, branch)
                self.frame.ended = "raised" if error else "returned"
                caller.hear(self._name, str(self.frame.told()))
                if error:
                    keep_readings(caller, self.frame)
                    return self._drop(error)
                self._join()
            if caller.layer.parent is None:
                await confirm_writes(caller, send_writes(caller), tx._style, alone=not layer.has_acted())
            with caller.lock:
                caller.layer.written |= layer.written
                caller.learn(self.frame.last_read)
        finally:
            self._turn.set()
            tx._take_back(self._name)

    async def branch(self, label: str, function: Callable[[Any], Any], kind: type["BaseTx"]) -> Any:
        """Calls a function beside the scope's others. It learns nothing from them, since they end in any order."""
        frame = self._begin(label)
        try:
            return await kind._call_with_own(frame, function)
        finally:
            with frame.lock:
                self._running.remove(frame)
                self._ended.append((label, frame))

    async def function(self, name: str, function: Callable[[Any], Any], kind: type["BaseTx"]) -> Any:
        """Calls a function whole or not at all, after those that came first, and with all that they have learnt."""
        async with kind(self.frame)._open(name) as own:
            self._running.append(own.frame)
            try:
                self.frame.check()
                return await own.branch("", function, kind)
            finally:
                self._running.remove(own.frame)

    def step(self, name: str, input: str, shown: Any = None) -> Step:
        """Begins a pure step, which needs no tx."""
        return Step(self.frame, name, input, True, shown)

    def _begin(self, label: str) -> Frame:
        with self.frame.lock:
            self.frame.check()
            frame = self.frame.child(f"function {label} of {self._name}" if label else self._name, self.frame.layer)
            self._running.append(frame)
        if label:
            frame.lane += f"/{label}"
            frame.hear("lane", frame.lane)
        return frame

    def _absorb(self, label: str, branch: Frame) -> None:
        self.frame.hear(label, str(branch.told()))
        self.frame.learn(branch.last_read)

    def _join(self) -> None:
        caller, layer = self._tx._frame, self.frame.layer
        if self._running:
            caller.refuse(f"{self._name} returned while {self._running[0].name} was running")
        try:
            caller.check()
        except Exception as error:
            self._drop(error)
            raise
        caller.layer.kept.add(layer.kept.take())

    def _drop(self, error: BaseException) -> None:
        """Ends the workflow if that cannot take back all of it. Its mail would go out, and its order be dropped."""
        run, layer = self.frame.run, self.frame.layer
        layer.kept = Unsent()
        if not (self._running or layer.has_acted()):
            return
        if isinstance(error, Exception) and run.abandoned is None:
            run.declined = run.declined or error
        else:
            self.frame.abandon(f"a call of {self._name}")
