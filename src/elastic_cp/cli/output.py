"""Answers go to standard output. Progress and errors go to standard error."""

import contextlib
import io
import os
import re
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from elastic_cp.cluster.storage import json_files

FAILED = 1
BAD_INPUT = 2
NOT_CONVERGED = 3
STALLED = 4

_PLAIN_LINE_EVERY_S = 10.0
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x09\x0b-\x1f\x7f-\x9f\ud800-\udfff]")


class _Lossy(io.FileIO):
    def write(self, data: Any, /) -> int:
        with contextlib.suppress(OSError):
            return super().write(data) or len(data)
        return len(data)


def spare_standard_error() -> None:
    """One that is closed, full or a terminal that has gone neither ends a command nor changes its status."""
    if sys.stderr is None:
        os.dup2(os.open(os.devnull, os.O_WRONLY), 2)
    if sys.stderr is sys.__stderr__:
        file = io.BufferedWriter(_Lossy(2, "w", closefd=False))
        encoding = getattr(sys.stderr, "encoding", None)
        sys.stderr = io.TextIOWrapper(file, encoding, "backslashreplace", line_buffering=True)


def harmless(text: str) -> str:
    """Labels and file names may hold characters that a terminal would obey."""
    return _CONTROL_CHARACTERS.sub(lambda match: ascii(match[0])[1:-1], text)


def answer(text: str) -> None:
    print(harmless(text), flush=True)


def say(text: str) -> None:
    print(harmless(text), file=sys.stderr, flush=True)


def answer_json(value: object) -> None:
    """Always in UTF-8."""
    sys.stdout.buffer.write(json_files.encode(value))
    sys.stdout.flush()


def answer_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Never wrapped or cut short, so that ids can be copied and lines searched."""
    lines = [list(header), *(["-" if cell is None else harmless(str(cell)) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(map(str.ljust, line, widths)).rstrip())


@contextlib.contextmanager
def progress_line() -> Iterator[Callable[[object, str], None]]:
    """Yields `show(stage, text)`. A terminal gets one live line, and a log gets a line for each stage."""
    if sys.stderr.isatty():
        from rich.console import Console
        from rich.text import Text

        with Console(stderr=True).status("starting") as status:
            yield lambda _, text: status.update(Text(harmless(text)))
        return

    shown_stage: object = None
    shown_at = 0.0

    def show(stage: object, text: str) -> None:
        nonlocal shown_stage, shown_at
        if stage != shown_stage or time.monotonic() - shown_at > _PLAIN_LINE_EVERY_S:
            shown_stage, shown_at = stage, time.monotonic()
            say(text)

    yield show
