"""Which jobs a command has submitted, known even if an interrupt keeps `submit` from returning."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

_jobs: ContextVar[list[str]] = ContextVar("submitted")


@contextlib.contextmanager
def collected() -> Iterator[list[str]]:
    jobs: list[str] = []
    token = _jobs.set(jobs)
    try:
        yield jobs
    finally:
        _jobs.reset(token)


def begun(job: str) -> None:
    """Before the ledger hears of it."""
    _jobs.get([]).append(job)


def so_far() -> list[str]:
    return _jobs.get([])


def undone(job: str) -> None:
    _jobs.get([job]).remove(job)
