"""Verifies a result whose input is on several machines: each sums its own files, and one adds the sums up.

Rows of one cell in two parts are never brought together. That shows as more nonzeros than were reported, and
then only what is linear in the values can be checked.
"""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp import resources
from elastic_cp.client.options import Location, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import ABSENT, RowLookup
from elastic_cp.client.results.summary import Fingerprint, Summary
from elastic_cp.client.tables import as_paths
from elastic_cp.client.verify.entries import (
    Entries,
    Input,
    OnStep,
    comparable,
    files_of,
    unknown_label,
)
from elastic_cp.client.verify.part_files import Margin, Part, check_coverage, check_replaceable, digest_of
from elastic_cp.client.verify.verification import Verification, judge, recomputation_of, second_sum
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring.anchors import Anchors
from elastic_cp.model.scoring.recompute import EntrySums
from elastic_cp.tensor.input.reading import Piece
from elastic_cp.tensor.source import Mode


def save_part(
    result: ResultFolder | Location,
    data: Any,
    out: Location,
    *,
    memory_bytes: int | None = None,
    on_step: OnStep | None = None,
) -> None:
    """Writes the sums over `data`, some of the files that were fitted, for `verify_parts`.

    Only the factors' rows that these files touch are held in memory. `memory_bytes` is as in `verify`.
    """
    result = result if isinstance(result, ResultFolder) else ResultFolder(result)
    tell = on_step or (lambda step, done: None)
    check_replaceable(Path(out))
    with as_paths(data) as paths, resources.thread_pool() as pool:
        files = files_of(result, paths)
        fingerprints = msgspec.convert(files, list[Fingerprint], from_attributes=True)
        job, version = result.summary.identity
        part = Part(job=job, version=version, files=fingerprints, model=digest_of(result))
        if any(file.rows for file in files):
            part = _with_sums(part, result, Input(result, files, pool), memory_bytes, tell)
    part.write(Path(out))


def verify_parts(
    result: ResultFolder | Location, parts: Iterable[Location] | Location, *, on_step: OnStep | None = None
) -> Verification:
    """Adds up files from `save_part`. Raises InputError unless they count each input file exactly once.

    The factors are held in memory.
    """
    result = result if isinstance(result, ResultFolder) else ResultFolder(result)
    summary, paths = result.summary, list(map(Path, several(parts)))
    tell = on_step or (lambda step, done: None)
    check_coverage(summary, [(path, Part.read(path, summary).files) for path in paths])
    with resources.thread_pool() as pool:
        tell("reading the factors", 0.0)
        model, unbound = pool.submit(digest_of, result), False
        recomputation, nonzero_rows = recomputation_of(result, pool), 0
        for done, path in enumerate(paths):
            part = Part.read(path, summary)
            if part.model not in (None, model.result()):
                raise InputError(
                    f"{path} was summed with other factors than those of {result.location}, so one of the "
                    "two copies of the result is damaged"
                )
            unbound |= part.model is None
            margins = [(np.cumsum(margin.gaps, dtype=np.int64), margin.sums) for margin in part.margins]
            recomputation.add_sums(part.nnz, part.terms, margins, part.anchors)
            nonzero_rows += part.nonzero_rows
            tell("adding the parts", (done + 1) / len(paths))
        if not recomputation.nnz:
            raise InputError("the parts have no entries")
        split = _cells_are_split(summary, recomputation.nnz, nonzero_rows)
        if split:
            recomputation.nnz = summary.nnz
        score, baseline = recomputation.result(pool.map)
        other = second_sum(summary, recomputation, score, pool)

    null = baseline.null if recomputation.knows_null else None
    unchecked = []
    if unbound:
        unchecked.append("that the parts were summed with these factors, since an earlier release made them")
    if null is None:
        unchecked.append("the null loss and the fit, since here they need all entries on one machine")
    if split:
        unchecked.append("the fit and the number of nonzeros, since some cells have rows in several parts")
    saturated, nnz = (None, None) if split else (baseline.saturated, recomputation.nnz)
    return msgspec.structs.replace(judge(summary, score, null, saturated, nnz, other), unchecked=unchecked)


def _cells_are_split(summary: Summary, nnz: int, nonzero_rows: int) -> bool:
    """Whether cells with rows in several parts explain surplus nonzeros. Refuses if they spoil the loss."""
    loss = loss_named(summary.loss_name)
    # Where values cannot cancel, each nonzero row was reported as a cell or as a repeat.
    if nnz <= summary.nnz or not (loss.signed or nonzero_rows == summary.nnz + summary.repeats):
        return False
    if loss.binary or not loss.log_linear or summary.nnz == math.prod(summary.shape):
        raise InputError(
            f"this result cannot be verified from these parts: they have {nnz:,} nonzeros and it reports "
            f"{summary.nnz:,}, as when cells have rows in several parts, and then its {loss.name} loss is "
            "not the sum of the parts'. Put files that share cells in one part, or verify on one machine"
        )
    return True


def _with_sums(
    part: Part, result: ResultFolder, source: Input, memory_bytes: int | None, tell: OnStep
) -> Part:
    labels, nonzero_rows = _distinct_labels(source, tell)
    if not nonzero_rows:
        return part
    tell("reading the factors", 0.0)
    found = [_rows_of(result, mode, each) for mode, each in zip(source.schema.modes, labels, strict=True)]
    anchors = Anchors(result.summary.layer_sizes, result.summary.nnz, [positions for positions, _ in found])
    sums = EntrySums(source.loss, [rows for _, rows in found], result.weights, anchors)
    Entries(source, labels).add_to(sums, memory_bytes, tell)
    margins = []
    for (positions, _), margin in zip(found, sums.margins, strict=True):
        order = np.argsort(positions)
        margins.append(Margin(np.diff(positions[order], prepend=0), margin[order]))
    return msgspec.structs.replace(
        part,
        nonzero_rows=nonzero_rows,
        nnz=sums.nnz,
        terms=sums.terms(),
        margins=margins,
        anchors=anchors.found().tolist(),
    )


def _distinct_labels(source: Input, tell: OnStep) -> tuple[list[pa.Array], int]:
    """By mode, and the number of rows that are not zero."""
    modes = source.schema.modes

    def of_piece(piece: Piece) -> list[tuple[list[pa.Array], int]]:
        return [
            (list(map(comparable, map(pc.unique, batch.labels), modes)), int(np.count_nonzero(batch.values)))
            for batch in source.batches(piece)
        ]

    seen, nonzero_rows = [[comparable(pa.nulls(0), mode)] for mode in modes], 0
    for done, batches in enumerate(source.pool.map(of_piece, source.pieces)):
        for labels, rows in batches:
            nonzero_rows += rows
            for arrays, more in zip(seen, labels, strict=True):
                arrays.append(more)
                if sum(map(len, arrays)) > 4 * len(arrays[0]):
                    arrays[:] = [_union(arrays)]
        tell("reading the labels", (done + 1) / len(source.pieces))
    return list(map(_union, seen)), nonzero_rows


def _union(arrays: Sequence[pa.Array]) -> pa.Array:
    return pc.unique(pa.chunked_array(arrays))


def _rows_of(result: ResultFolder, mode: Mode, labels: pa.Array) -> tuple[Array, Array]:
    """Where the labels are in the factor, and their rows."""
    lookup, positions, start = RowLookup(labels), np.full(len(labels), ABSENT), 0
    kept: Array | None = None
    for some_labels, rows in result.parts(mode.name):
        if kept is None:
            kept = np.empty((len(labels), result.rank), rows.dtype)
        places = lookup.rows(comparable(some_labels, mode))
        wanted = np.flatnonzero(places != ABSENT)
        positions[places[wanted]], kept[places[wanted]] = start + wanted, rows[wanted]
        start += len(rows)
    if kept is None or positions.min() == ABSENT:
        raise unknown_label("the input", mode, labels[int(positions.argmin())])
    return positions, kept
