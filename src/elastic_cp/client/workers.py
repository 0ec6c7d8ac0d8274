"""Spreads a command's own work over processes, where threads would queue for the interpreter and the heap.

The processes are forked from a fresh interpreter, since the caller may have threads and any main module.
journal/asking-a-dataset.md has the figures.
"""

import contextlib
import importlib
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any

from elastic_cp import resources
from elastic_cp.cluster.processes import parent_process

LEAST_ROWS = 10_000_000
"""With fewer, threads are done sooner."""
BYTES_A_PROCESS = 1 << 30

Map = Callable[[Callable[[Any], Any], Sequence[Any]], Iterator[Any]]


def count() -> int:
    return max(1, min(resources.cores(), resources.memory_bytes() // BYTES_A_PROCESS))


def shares(items: int) -> list[range]:
    """A run of them for each worker."""
    parts = min(items, count())
    return [range(at * items // parts, (at + 1) * items // parts) for at in range(parts)]


@contextlib.contextmanager
def started(modules: Sequence[str], rows: int) -> Iterator[Map]:
    """Yields a `map` for the modules' functions. They, their items and their results must be picklable."""
    if rows < LEAST_ROWS or count() == 1:
        with resources.thread_pool() as pool:
            yield pool.map
        return
    entry = ("-m", __name__, str(count()), *modules)
    with parent_process.start(entry, subprocess.DEVNULL) as parent:
        orders, answers = parent.stdin, parent.stdout
        assert orders
        assert answers

        def end() -> None:
            if parent.returncode is None:
                os.killpg(parent.pid, signal.SIGKILL)
                parent.communicate()

        def mapped(work: Callable[[Any], Any], items: Sequence[Any]) -> Iterator[Any]:
            done = 0
            with contextlib.suppress(OSError, EOFError, ValueError, pickle.UnpicklingError):
                pickle.dump((pickle.dumps(work), items), orders)
                orders.flush()
                while done < len(items):
                    yield pickle.loads(pickle.load(answers))
                    done += 1
                return
            end()
            yield from map(work, items[done:])  # So an error is raised here, as itself.

        try:
            yield mapped
        finally:
            end()


def _run(work: bytes, item: object) -> bytes:
    return pickle.dumps(pickle.loads(work)(item))


def _serve(processes: int, modules: Sequence[str]) -> None:
    """Ends with all its processes at the first error, or once the command has gone."""
    answers = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    try:
        for module in modules:
            importlib.import_module(module)
        pool = ProcessPoolExecutor(processes, multiprocessing.get_context("fork"))
        pool.submit(int)  # Forks them all, while the command prepares its work.
        while True:
            work, items = pickle.load(sys.stdin.buffer)
            for answer in pool.map(_run, [work] * len(items), items):
                pickle.dump(answer, answers)
                answers.flush()
    finally:
        os.killpg(os.getpid(), signal.SIGKILL)


if __name__ == "__main__":
    _serve(int(sys.argv[1]), sys.argv[2:])
