"""Virtual time: one scheduler, and an event loop for each simulated process.

A loop of its own lets a process be paused or killed as a whole, and lets its clock run at its own rate.
"""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque

MOST_CALLS_AT_ONE_TIME = 500_000
RESOLUTION_S = 1e-9
"""Timers fire this late, so that rounding cannot wake a sleeper before its time."""


class Call:
    __slots__ = ("arguments", "context", "function", "process")

    def __init__(self, process, function, arguments, context):
        self.process, self.function, self.arguments, self.context = process, function, arguments, context

    def cancel(self):
        self.function = self.arguments = None


class Scheduler:
    def __init__(self):
        self.now = 0.0
        self.calls = 0
        self.ready = deque()
        self._timers = []
        self._order = itertools.count()

    def after(self, delay_s, function, *arguments):
        """Something that happens in the world, outside any process."""
        return self.at(self.now + delay_s, Call(None, function, arguments, None))

    def at(self, time, call):
        heapq.heappush(self._timers, (max(time, self.now), next(self._order), call))
        return call

    def run(self, finished):
        """Until `finished()`, which is asked whenever time is about to pass."""
        try:
            while True:
                self._run_ready()
                if finished():
                    return
                self.now, _, call = heapq.heappop(self._timers)
                self.ready.append(call)
        finally:
            asyncio._set_running_loop(None)

    def _run_ready(self):
        ready, limit = self.ready, self.calls + MOST_CALLS_AT_ONE_TIME
        while ready:
            call = ready.popleft()
            if call.function is None:
                continue
            process = call.process
            if process is None:
                call.function(*call.arguments)
            elif process.paused or process.lacks_core:
                process.backlog.append(call)
            else:
                asyncio._set_running_loop(process)
                call.context.run(call.function, *call.arguments)
            self.calls += 1
            if self.calls > limit:
                raise AssertionError(f"{process} spins without letting time pass")


class Process(asyncio.AbstractEventLoop):
    def __init__(self, scheduler, name, complain, clock_rate=1.0, clock_start=0.0):
        self.name = name
        self.alive = True
        self.paused = self.lacks_core = False
        self.backlog = []
        self.tasks = {}
        self._scheduler = scheduler
        self._complain = complain
        self._clock_rate, self._clock_start = clock_rate, clock_start
        self._context = contextvars.Context()

    def __repr__(self):
        return self.name

    def resume(self):
        self.paused = self.lacks_core = False
        self._scheduler.ready.extend(self.backlog)
        self.backlog.clear()

    def kill(self):
        """The tasks are unwound at once. They can do nothing meanwhile, since every port calls `check`."""
        self.alive = False
        self.resume()
        self._reap()

    def check(self):
        if not self.alive:
            raise asyncio.CancelledError

    def _reap(self):
        if self.tasks:
            for task in list(self.tasks):
                task.cancel()
            self.call_soon(self._reap)

    def time(self):
        return self._clock_start + self._scheduler.now * self._clock_rate

    def call_soon(self, callback, *arguments, context=None):
        call = Call(self, callback, arguments, self._context if context is None else context)
        self._scheduler.ready.append(call)
        return call

    def call_later(self, delay, callback, *arguments, context=None):
        time = self._scheduler.now + delay / self._clock_rate + RESOLUTION_S
        return self._scheduler.at(time, Call(self, callback, arguments, self._context))

    def call_at(self, when, callback, *arguments, context=None):
        return self.call_later(when - self.time(), callback, *arguments)

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coroutine, **options):
        task = asyncio.Task(coroutine, loop=self, **options)
        self.tasks[task] = None
        task.add_done_callback(self.tasks.pop, context=self._context)
        return task

    def call_exception_handler(self, context):
        if self.alive:
            self._complain(f"{self.name}: {context['message']}: {context.get('exception')!r}")

    def get_debug(self):
        return False

    def is_running(self):
        return True

    def is_closed(self):
        return False


def settle(future, outcome):
    """Gives a result or an exception to a future whose waiter may have given up."""
    if future.done():
        return
    if isinstance(outcome, Exception):
        future.set_exception(outcome)
        future.exception()  # The waiter may be cancelled before it wakes, which is nobody's mistake.
    else:
        future.set_result(outcome)
