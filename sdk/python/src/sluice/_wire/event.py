"""An event that threads and tasks can both wait for. A `concurrent.futures.Future` would do, at many times the cost."""

from collections.abc import Callable


class Event:
    """It happens once. It needs no lock, because only one thread can pop each callback."""

    __slots__ = ("_callbacks", "is_set")

    def __init__(self) -> None:
        self.is_set = False
        self._callbacks: list[Callable[[], object]] = []

    def set(self) -> None:
        self.is_set = True
        while self._callbacks:
            try:
                callback = self._callbacks.pop()
            except IndexError:  # another thread took the last
                return
            callback()

    def on(self, callback: Callable[[], object]) -> None:
        """Has `callback` called once the event is set, by any thread. It must not block."""
        self._callbacks.append(callback)
        if self.is_set:
            self.set()

    def off(self, callback: Callable[[], object]) -> None:
        """Forgets a callback, unless it is too late."""
        if not self.is_set:
            try:
                self._callbacks.remove(callback)
            except ValueError:  # it has just been set
                return
