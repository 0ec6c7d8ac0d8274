"""Writes a synthetic week to Parquet, whole or one machine's part, in parallel and in bounded memory.

The week is laid out day by day, and each day cohort by cohort. Parts, files and row groups are runs of that
sequence. So a part holds one day of some riders, never a rider's whole week: loading still has to shuffle.
"""

import json
import os
import uuid
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import as_completed
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import resources
from elastic_cp.errors import InputError, require_local
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.changing import CHANGES, ChangingWeek
from elastic_cp.tensor.lines import Lines
from elastic_cp.tensor.neighbourhoods import Neighbourhoods
from elastic_cp.tensor.standin import StandIn
from elastic_cp.tensor.weeks import COLUMNS, DAYS, FARES, HOURS_A_DAY, Week

_HARD_KINDS: dict[str, type[ChangingWeek[Any]]] = {"neighbourhoods": Neighbourhoods, "lines": Lines}
KINDS = ("stand-in", *_HARD_KINDS)

FORMAT = 1
"""Raised whenever the same arguments would give another tensor."""

MAX_RIDERS = 1_000_000_000
MAX_STATIONS = 100_000
MAX_WEEK = 520

_ROWS_A_GROUP = 900_000
_MIN_GROUPS = 48
_GROUPS_A_FILE = 4
_SCHEMA = pa.schema(
    [pa.field(name, pa.int64() if name == "rider" else pa.int32(), nullable=False) for name in COLUMNS]
)


@dataclass(frozen=True)
class Generated:
    """What one call wrote. `shape` is the whole tensor's, also for a part."""

    folder: Path
    shape: tuple[int, int, int, int]
    files: tuple[Path, ...]
    nnz: int
    size_bytes: int


@dataclass(frozen=True)
class _FilePlan:
    day: int
    row_groups: list[list[int]]
    """The cohorts of each row group."""

    @property
    def name(self) -> str:
        return f"day{self.day}-{self.row_groups[0][0]:05d}.parquet"


def generate(
    folder: str | os.PathLike[str],
    riders: int = 40_000_000,
    stations: int = 12_000,
    *,
    kind: str = "stand-in",
    changes: Collection[str] = (),
    seed: int = 0,
    week: int = 0,
    part: tuple[int, int] | None = None,
    threads: int | None = None,
    progress: Callable[[int, int], None] | None = None,
) -> Generated:
    """Write a synthetic week of taps. Its entries do not depend on `part` or `threads`.

    The kinds "neighbourhoods" and "lines" are hard to fit, and their worlds can have `changes`.
    A later `week` has the same patterns, new taps, and a tenth of the riders replaced each week.
    `part=(i, n)` writes only the i-th of n parts, counted from 0; the parts may share a folder. A part of a
    small tensor may be empty. `progress` is told the files written and the files in all.
    """
    index, parts = part or (0, 1)
    _check_range("riders", riders, 1, MAX_RIDERS)
    _check_range("stations", stations, 1, MAX_STATIONS)
    _check_range("the seed", seed, 0, 2**63 - 1)
    _check_range("the week", week, 0, MAX_WEEK)
    _check_range("the number of parts", parts, 1, 1_000_000)
    _check_range("the part", index, 0, parts - 1)
    if threads is not None:
        _check_range("threads", threads, 1, 4096)
    if kind not in KINDS:
        raise InputError(f"unknown kind {kind!r}; the kinds are {', '.join(KINDS)}")
    if unknown := sorted(set(changes) - set(CHANGES)):
        raise InputError(f"unknown change {unknown[0]!r}; the changes are {', '.join(CHANGES)}")
    if changes and kind == "stand-in":
        raise InputError(f"only the kinds {' and '.join(_HARD_KINDS)} can have changes")

    folder = Path(folder)
    shape = (riders, stations, DAYS * HOURS_A_DAY, FARES + ("new-fare" in changes))
    meta = {"format": FORMAT, "shape": list(shape), "seed": seed, "week": week, "parts": parts}
    if kind != "stand-in":
        meta |= {"kind": kind, "changes": sorted(set(changes))}
    try:
        _claim(folder, meta)
        world = riders, stations, seed, week
        tensor: Week[Any] = StandIn(*world) if kind == "stand-in" else _HARD_KINDS[kind](*world, changes)
        expected = tensor.expected_entries()
        plans = _plan_files(expected, index, parts)
        nnz = _write_files(folder, tensor, plans, threads or _useful_threads(expected), progress)
    except OSError as error:
        raise InputError(f"{folder}: cannot write the tensor: {error.strerror or error}") from error
    files = tuple(folder / plan.name for plan in plans)
    return Generated(folder, shape, files, nnz, sum(file.stat().st_size for file in files))


def _useful_threads(expected: np.ndarray) -> int:
    """Threads that draw small cohorts spend their time passing the interpreter lock around."""
    return max(1, min(resources.cores(), int(expected.mean()) // 5000))


def _check_range(name: str, value: int, lowest: int, highest: int) -> None:
    if not lowest <= value <= highest:
        raise InputError(f"{name} must be from {lowest:,} to {highest:,}, not {value:,}")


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


def _plan_files(expected: np.ndarray, index: int, parts: int) -> list[_FilePlan]:
    """Cut by expected entries, not by riders: weekends are quieter, and parts should take equally long."""
    total = expected.sum()
    entries_before = np.cumsum(expected).reshape(expected.shape) - expected
    in_part = (entries_before / total * parts).astype(np.int64) == index
    rows_a_group = min(_ROWS_A_GROUP, total / _MIN_GROUPS)
    plans = []
    for day in np.flatnonzero(in_part.any(axis=1)).tolist():
        cohorts = np.flatnonzero(in_part[day])
        group_numbers = (entries_before[day, cohorts] - entries_before[day, cohorts[0]]) // rows_a_group
        groups = [run.tolist() for run in np.split(cohorts, np.flatnonzero(np.diff(group_numbers)) + 1)]
        for first in range(0, len(groups), _GROUPS_A_FILE):
            plans.append(_FilePlan(day, groups[first : first + _GROUPS_A_FILE]))
    return plans


def _write_files(
    folder: Path,
    tensor: Week[Any],
    plans: list[_FilePlan],
    threads: int,
    progress: Callable[[int, int], None] | None,
) -> int:
    nnz = 0
    with resources.thread_pool(threads) as pool:
        writes = [pool.submit(_write_file, folder / plan.name, tensor, plan) for plan in plans]
        for done, write in enumerate(as_completed(writes), start=1):
            nnz += write.result()
            if progress:
                progress(done, len(plans))
    return nnz


def _write_file(path: Path, tensor: Week[Any], plan: _FilePlan) -> int:
    rows = 0
    with _draft(path) as draft:
        # Riders ascend and the other columns have few values, so bit-packing leaves little to compress.
        with pq.ParquetWriter(
            draft,
            _SCHEMA,
            compression="none",
            use_dictionary=[name for name in COLUMNS if name != "rider"],
            column_encoding={"rider": "DELTA_BINARY_PACKED"},
        ) as writer:
            for cohorts in plan.row_groups:
                group = pa.Table.from_batches([_batch(tensor.draw(plan.day, cohort)) for cohort in cohorts])
                if group.num_rows:
                    writer.write_table(group, row_group_size=group.num_rows)
                rows += group.num_rows
        draft.replace(path)
    return rows


def _batch(columns: dict[str, np.ndarray]) -> pa.RecordBatch:
    arrays = [as_arrow(columns[name]) for name in _SCHEMA.names]
    return pa.RecordBatch.from_arrays(arrays, schema=_SCHEMA)
