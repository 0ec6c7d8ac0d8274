"""Commands that spread a large input over processes answer as they do for a small one."""

import functools
import operator
import os

import pytest

from elastic_cp import inspect
from elastic_cp.client import workers
from tests.cli.running import run

MODES = ["card", "station", "time:hour", "fare"]


@pytest.fixture
def in_processes(monkeypatch):
    monkeypatch.setattr(workers, "LEAST_ROWS", 0)
    monkeypatch.setattr(workers, "count", lambda: 2)


@pytest.fixture(scope="module")
def week(tmp_path_factory):
    run(
        "generate",
        folder := tmp_path_factory.mktemp("raw") / "taps",
        "--raw",
        "--riders",
        70_000,
        "--stations",
        100,
    )
    return folder


def test_an_error_in_a_process_is_raised_as_itself(in_processes):
    with workers.started([], 1) as mapped:
        (pid,) = mapped(operator.call, [os.getpid])
        assert pid != os.getpid()
        with pytest.raises(ZeroDivisionError):
            list(mapped(functools.partial(operator.truediv, 1), [1, 0, 2]))
        assert list(mapped(abs, [-1, -2])) == [1, 2]


def test_inspect(week, request):
    in_threads = inspect(week, modes=MODES)
    request.getfixturevalue("in_processes")
    assert inspect(week, modes=MODES) == in_threads
