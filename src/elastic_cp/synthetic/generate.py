"""Writes a synthetic week to Parquet, whole or one machine's part, in parallel and in bounded memory.

The week is laid out day by day, and each day cohort by cohort. Parts, files and row groups are runs of that
sequence. So a part holds one day of some riders, never a rider's whole week: loading still has to shuffle.
"""

import os
from collections.abc import Collection
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import resources
from elastic_cp.errors import InputError
from elastic_cp.synthetic import output_folder
from elastic_cp.synthetic.hard_weeks import CHANGES, ChangingWeek
from elastic_cp.synthetic.lines import Lines
from elastic_cp.synthetic.neighbourhoods import Neighbourhoods
from elastic_cp.synthetic.standin import StandIn
from elastic_cp.synthetic.weeks import COLUMNS, DAYS, FARES, HOURS_A_DAY, Week
from elastic_cp.tensor.arrays import as_arrow

_HARD_KINDS: dict[str, type[ChangingWeek[Any]]] = {"neighbourhoods": Neighbourhoods, "lines": Lines}
KINDS = ("stand-in", *_HARD_KINDS)

FORMAT = 1
"""Raised whenever the same arguments would give another tensor."""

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
    progress: output_folder.Progress | None = None,
) -> Generated:
    """Write a synthetic week of taps. Its entries do not depend on `part` or `threads`.

    The kinds "neighbourhoods" and "lines" are hard to fit, and their worlds can have `changes`.
    A later `week` has the same patterns, new taps, and a tenth of the riders replaced each week.
    `part=(i, n)` writes only the i-th of n parts, counted from 0; the parts may share a folder. A part of a
    small tensor may be empty. `progress` is told the files written and the files in all.
    """
    index, parts = output_folder.checked_part(riders, stations, seed, week, part, threads)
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
    with output_folder.claimed(folder, meta):
        world = riders, stations, seed, week
        tensor: Week[Any] = StandIn(*world) if kind == "stand-in" else _HARD_KINDS[kind](*world, changes)
        expected = tensor.expected_entries()
        plans = _plan_files(expected, index, parts)
        writes = [partial(_write_file, folder / plan.name, tensor, plan) for plan in plans]
        nnz = sum(output_folder.in_threads(writes, threads or _useful_threads(expected), progress))
    files = tuple(folder / plan.name for plan in plans)
    return Generated(folder, shape, files, nnz, sum(file.stat().st_size for file in files))


def _useful_threads(expected: np.ndarray) -> int:
    """Threads that draw small cohorts spend their time passing the interpreter lock around."""
    return max(1, min(resources.cores(), int(expected.mean()) // 5000))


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


def _write_file(path: Path, tensor: Week[Any], plan: _FilePlan) -> int:
    rows = 0
    # Riders ascend and the other columns have few values, so bit-packing leaves little to compress.
    with (
        output_folder.whole(path) as draft,
        pq.ParquetWriter(
            draft,
            _SCHEMA,
            compression="none",
            use_dictionary=[name for name in COLUMNS if name != "rider"],
            column_encoding={"rider": "DELTA_BINARY_PACKED"},
        ) as writer,
    ):
        for cohorts in plan.row_groups:
            group = pa.Table.from_batches([_batch(tensor.draw(plan.day, cohort)) for cohort in cohorts])
            if group.num_rows:
                writer.write_table(group, row_group_size=group.num_rows)
            rows += group.num_rows
    return rows


def _batch(columns: dict[str, np.ndarray]) -> pa.RecordBatch:
    arrays = [as_arrow(columns[name]) for name in _SCHEMA.names]
    return pa.RecordBatch.from_arrays(arrays, schema=_SCHEMA)
