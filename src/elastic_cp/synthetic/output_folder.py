"""What the generators share: their arguments' limits, a folder that several parts fill, and whole files."""

import json
import os
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import as_completed
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from elastic_cp import resources
from elastic_cp.errors import InputError, require_local

T = TypeVar("T")
Progress = Callable[[int, int], None]
"""Is told the files written and the files in all."""

MAX_RIDERS = 1_000_000_000
MAX_STATIONS = 100_000
MAX_WEEK = 520


def checked_part(
    riders: int, stations: int, seed: int, week: int, part: tuple[int, int] | None, threads: int | None
) -> tuple[int, int]:
    """The part's number and the number of parts, if all these arguments are in their ranges."""
    index, parts = part or (0, 1)
    check_range("riders", riders, 1, MAX_RIDERS)
    check_range("stations", stations, 1, MAX_STATIONS)
    check_range("the seed", seed, 0, 2**63 - 1)
    check_range("the week", week, 0, MAX_WEEK)
    check_range("the number of parts", parts, 1, 1_000_000)
    check_range("the part", index, 0, parts - 1)
    if threads is not None:
        check_range("threads", threads, 1, 4096)
    return index, parts


def check_range(name: str, value: float, lowest: int, highest: int) -> None:
    if not lowest <= value <= highest:
        raise InputError(f"{name} must be from {lowest:,} to {highest:,}, not {value:,}")


@contextmanager
def claimed(folder: Path, meta: dict[str, object]) -> Iterator[None]:
    """For writing into a folder that holds nothing but the tensor that `meta` describes."""
    try:
        _claim(folder, meta)
        yield
    except OSError as error:
        raise InputError(f"{folder}: cannot write the tensor: {error.strerror or error}") from error


@contextmanager
def whole(path: Path) -> Iterator[Path]:
    """A name to write under. The file gets its own once it is whole."""
    with _draft(path) as draft:
        yield draft
        draft.replace(path)


def in_threads(writes: Sequence[Callable[[], T]], threads: int | None, progress: Progress | None) -> list[T]:
    results = []
    with resources.thread_pool(threads) as pool:
        for write in as_completed(list(map(pool.submit, writes))):
            results.append(write.result())
            if progress:
                progress(len(results), len(writes))
    return results


def _claim(folder: Path, meta: dict[str, object]) -> None:
    """Mark the folder as this tensor's, or refuse it. Several parts may do so at once."""
    require_local(folder)
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / "meta.json"
    text = json.dumps(meta) + "\n"
    # Listed before the look for meta.json, since every part writes that first.
    present = sorted(entry.name for entry in folder.iterdir() if not entry.name.startswith("."))
    if not path.exists():
        if present:
            raise InputError(f"{folder} already holds {present[0]}; generate into a new or empty folder")
        with _draft(path) as draft, suppress(FileExistsError):
            draft.write_text(text)
            os.link(draft, path)
    if path.read_bytes() != text.encode():
        raise InputError(
            f"{folder} holds another tensor, or another split into parts (see {path}); "
            "generate into a new or empty folder"
        )


@contextmanager
def _draft(path: Path) -> Iterator[Path]:
    """A hidden name beside `path`, to write under until the file is whole."""
    draft = path.with_name(f".{path.name}.{uuid.uuid4().hex}.tmp")
    try:
        yield draft
    finally:
        draft.unlink(missing_ok=True)
