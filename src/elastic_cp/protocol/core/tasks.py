"""Small tools for structured concurrency."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterable, Iterator
from typing import Any, TypeVar

from elastic_cp.protocol.core.ports import Refused

T = TypeVar("T")
U = TypeVar("U")


def now() -> float:
    return asyncio.get_running_loop().time()


async def every(work: Iterable[Awaitable[T]]) -> list[T]:
    """All the results, in order. The first failure cancels the rest and is raised as it is."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def few_at_a_time(work: Iterable[Awaitable[T]], most: int) -> list[T]:
    """As `every`, for a generator. Thousands of tasks at once would keep a node from its heartbeats."""
    waiting, results = enumerate(work), dict[int, T]()

    async def take_turns() -> None:
        for index, item in waiting:
            results[index] = await item

    await every(take_turns() for _ in range(most))
    return [results[index] for index in range(len(results))]


async def both(one: Awaitable[T], other: Awaitable[U]) -> tuple[T, U]:
    """As `every`, for two results of different types."""
    results: list[Any] = await every([one, other])
    return results[0], results[1]


async def first(*work: Awaitable[T]) -> T:
    """The outcome of whichever ends first. The rest are cancelled."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task.done()).result()
    finally:
        for task in tasks:
            abandon(task)


async def earliest(work: Iterable[Awaitable[T]], count: int) -> list[T]:
    """The first `count` results, or all if there are fewer. The rest are cancelled."""
    tasks, ended = [asyncio.ensure_future(item) for item in work], asyncio.Queue[asyncio.Future[T]]()
    for task in tasks:
        task.add_done_callback(ended.put_nowait)
    try:
        return [(await ended.get()).result() for _ in tasks[:count]]
    finally:
        for task in tasks:
            abandon(task)


async def first_found(work: Iterable[Awaitable[T | None]]) -> T | None:
    """The earliest result that is not None. The rest are cancelled."""
    tasks = [asyncio.ensure_future(item) for item in work]
    try:
        while tasks:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            tasks.remove(done := next(task for task in tasks if task.done()))
            if (found := done.result()) is not None:
                return found
        return None
    finally:
        for task in tasks:
            abandon(task)


@contextlib.contextmanager
def beside(work: Awaitable[T]) -> Iterator["asyncio.Future[T]"]:
    """Runs it for as long as the block does. Its outcome is dropped, unless the block awaits it."""
    task = asyncio.ensure_future(work)
    try:
        yield task
    finally:
        abandon(task)


def abandon(task: "asyncio.Future[Any]") -> None:
    """Cancels a task whose outcome nobody will ask for."""
    task.cancel()
    task.add_done_callback(_discard_outcome)


def _discard_outcome(task: "asyncio.Future[Any]") -> None:
    if not task.cancelled():
        task.exception()


class Signal:
    """Wakes those who wait for some state to change."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait(self, at_most_s: float | None = None) -> None:
        if at_most_s is None:
            await self._event.wait()
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(at_most_s):
                await self._event.wait()

    async def until(self, condition: Callable[[], object]) -> None:
        while not condition():
            await self._event.wait()


class _ScopedSignal(Signal):
    def __init__(self, scope: "Scope") -> None:
        super().__init__()
        self._scope = scope

    async def until(self, condition: Callable[[], object]) -> None:
        while not self._scope.closed:
            if condition():
                return
            await self._event.wait()
        raise Refused("stale", "the epoch has ended")


class Scope:
    """Tasks that end together. Whoever awaits one of them then gets Refused("stale")."""

    def __init__(self) -> None:
        self.closed = False
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._named: dict[Hashable, asyncio.Task[Any]] = {}
        self._signals: list[Signal] = []

    def signal(self) -> Signal:
        """One whose `until` ends with the scope, so that work which waits for nothing else needs no task."""
        self._signals.append(_ScopedSignal(self))
        return self._signals[-1]

    def spawn(self, work: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        task = asyncio.create_task(work)
        self._tasks[task] = None
        task.add_done_callback(self._tasks.pop)
        task.add_done_callback(_discard_outcome)
        if self.closed:
            task.cancel()
        return task

    async def run(self, work: Coroutine[Any, Any, T]) -> T:
        """The work goes on even if the caller gives up."""
        return await self.outcome(self.spawn(work))

    async def once(self, name: Hashable, start: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """As `run`, but a second call with the same name shares the first one's outcome."""
        if name not in self._named:
            self._named[name] = self.spawn(start())
        outcome: T = await self.outcome(self._named[name])
        return outcome

    def close(self) -> None:
        self.closed = True
        self._named.clear()
        for task in list(self._tasks):
            task.cancel()
        while self._signals:
            self._signals.pop().notify()

    async def outcome(self, task: "asyncio.Task[T]") -> T:
        """Of a task from `spawn`, which goes on even if the caller gives up."""
        # Not `shield`, which since Python 3.14 logs the failure of work whose caller has given up.
        if not task.done():
            await asyncio.wait([task])
        if task.cancelled():
            raise Refused("stale", "the epoch has ended")
        return task.result()
