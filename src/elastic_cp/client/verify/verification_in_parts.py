"""Verifies a result whose input is on several machines: each sums its own files, and one adds the sums up.

Rows of one cell in two parts are never brought together. That shows as more nonzeros than were reported, and
then only what is linear in the values can be checked.
"""

import math
import sys
from collections.abc import Iterable, Iterator, Sequence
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
    UnknownLabel,
    comparable,
    numbers_in_job,
    unknown_label,
)
from elastic_cp.client.verify.key_files import KeyFile, write_keys
from elastic_cp.client.verify.part_files import Margin, Part, check_coverage, check_replaceable, digest_of
from elastic_cp.client.verify.verification import Verification, judge, recomputation_of, second_sum, total_of
from elastic_cp.client.verify.weights import mask_of
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.model.scoring.anchors import Anchors
from elastic_cp.model.scoring.recompute import EntrySums
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.source import InputFile, Mode

_SHARE_THE_KEYS = (
    "first run `verify --save-keys` on every machine, and give `--save-part` all of those files with --keys"
)


def save_keys(result: ResultFolder | Location, data: Any, out: Location) -> None:
    """For a result with a key: writes those of `data`'s rows as hashes, for other machines' `save_part`."""
    result = result if isinstance(result, ResultFolder) else ResultFolder(result)
    _require_key(result)
    with as_paths(data) as paths, resources.thread_pool() as pool:
        files = local_files(paths)
        numbers = _numbers_of_all(result.summary, files)
        batches = _keys_of(Input(result, files, pool, apart=True)) if any(file.rows for file in files) else ()
        has_order = bool(result.summary.reading().order_column)
        write_keys(Path(out), result.summary.job, sorted(numbers.values()), batches, has_order=has_order)


def save_part(
    result: ResultFolder | Location,
    data: Any,
    out: Location,
    *,
    keys: Iterable[Location] | Location = (),
    memory_bytes: int | None = None,
    on_step: OnStep | None = None,
) -> None:
    """Writes the sums over `data`, some of the files that were fitted, for `verify_parts`.

    Only the factors' rows that these files touch are held in memory. `memory_bytes` is as in `verify`.
    `keys` are files from `save_keys`, or folders of them, for keys that have rows on several machines.
    """
    result = result if isinstance(result, ResultFolder) else ResultFolder(result)
    tell = on_step or (lambda step, done: None)
    check_replaceable(Path(out))
    others = _key_files(result, keys)
    with as_paths(data) as paths, resources.thread_pool() as pool:
        files = local_files(paths)
        fingerprints = msgspec.convert(files, list[Fingerprint], from_attributes=True)
        job, version = result.summary.identity
        part = Part(job=job, version=version, files=fingerprints, model=digest_of(result))
        if any(file.rows for file in files):
            if others:
                _numbers_of_all(result.summary, files)
            source = Input(result, files, pool, apart=bool(others))
            source.settle(others, memory_bytes, tell)
            later = range(min(source.numbers.values(), default=sys.maxsize), len(result.summary.inputs))
            lacks_keys = bool(
                set(later).difference(source.numbers.values(), *(file.files for file in others))
            )
            part = msgspec.structs.replace(part, superseded=len(source.superseded), lacks_keys=lacks_keys)
            try:
                part = _with_sums(part, result, source, memory_bytes, tell)
            except UnknownLabel as error:
                if lacks_keys:
                    raise InputError(
                        f"{error}. If another file corrects that row, {_SHARE_THE_KEYS}"
                    ) from None
                raise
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
        superseded, lack_keys, total, lack_totals = 0, False, 0.0, False
        for done, path in enumerate(paths):
            part = Part.read(path, summary)
            if part.model not in (None, model.result()):
                raise InputError(
                    f"{path} was summed with other factors than those of {result.location}, so one of the "
                    "two copies of the result is damaged"
                )
            unbound |= part.model is None
            superseded, lack_keys = superseded + part.superseded, lack_keys or part.lacks_keys
            margins = [(np.cumsum(margin.gaps, dtype=np.int64), margin.sums) for margin in part.margins]
            recomputation.add_sums(part.nnz, part.terms, margins, part.anchors)
            nonzero_rows += part.nonzero_rows
            total, lack_totals = total + part.total, lack_totals or part.format < 4
            tell("adding the parts", (done + 1) / len(paths))
        if lack_keys and superseded < summary.superseded_rows:
            raise InputError(
                f"the parts have {superseded:,} superseded rows and the result reports "
                f"{summary.superseded_rows:,}, as when a key has rows on several machines; {_SHARE_THE_KEYS}"
            )
        if not recomputation.nnz:
            raise InputError("the parts have no entries")
        split = _cells_are_split(summary, recomputation.nnz, nonzero_rows)
        if split:
            recomputation.nnz = summary.nnz
        score, baseline = recomputation.result(pool.map)
        other = second_sum(recomputation, score, pool)

    null = baseline.null if recomputation.knows_null else None
    unchecked = []
    if unbound:
        unchecked.append("that the parts were summed with these factors, since an earlier release made them")
    if lack_keys:
        unchecked.append("that no key has rows in several parts, since they were made without all --keys")
    if null is None:
        unchecked.append("the null loss and the fit, since here they need all entries on one machine")
    if split:
        unchecked.append("the fit and the number of nonzeros, since some cells have rows in several parts")
    saturated, nnz = (None, None) if split else (baseline.saturated, recomputation.nnz)
    totals: tuple[float, float] | None = total_of(recomputation, None if lack_totals else total)
    if lack_totals and loss_named(summary.loss_name).signed:
        totals = None
        unchecked.append("the total, since an earlier release made the parts")
    found = judge(summary, score, null, saturated, nnz, other, superseded, totals)
    return msgspec.structs.replace(found, unchecked=unchecked)


def _require_key(result: ResultFolder) -> None:
    if not result.summary.options.get("key"):
        raise InputError(f"{result.location} was fitted without --key, so its parts need no keys")


def _key_files(result: ResultFolder, keys: Iterable[Location] | Location) -> list[KeyFile]:
    paths = []
    for path in map(Path, several(keys)):
        _require_key(result)
        paths += sorted(path.glob("[!.]*")) if path.is_dir() else [path]
    return [KeyFile(path, result.summary.job) for path in paths]


def _numbers_of_all(summary: Summary, files: Sequence[InputFile]) -> dict[str, int]:
    numbers = numbers_in_job(summary, files)
    for file in files:
        if file.path not in numbers:
            raise InputError(f"the job did not read {file.path}, or it has changed since")
    return numbers


def _keys_of(source: Input) -> Iterator[tuple[Array, int]]:
    """Digests, with the number of their file. A piece for each core is in memory at a time."""
    pieces, at_once = range(len(source.pieces)), resources.cores()
    for some in (pieces[first : first + at_once] for first in pieces[::at_once]):
        for piece, batches in zip(
            some, source.pool.map(lambda each: list(source.keys(each)), some), strict=True
        ):
            yield from ((digests, source.numbers[source.pieces[piece].file.path]) for digests, _ in batches)


def _cells_are_split(summary: Summary, nnz: int, nonzero_rows: int) -> bool:
    """Whether cells with rows in several parts explain surplus nonzeros. Refuses if they spoil the loss."""
    loss = loss_named(summary.loss_name)
    # Where values cannot cancel, each nonzero row was reported as a cell or as a repeat.
    if nnz <= summary.nnz or not (loss.signed or nonzero_rows == summary.nnz + summary.repeats):
        return False
    if loss.binary or not loss.log_linear or summary.only_given or summary.nnz == math.prod(summary.shape):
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
    if not (len(labels[0]) if result.summary.only_given else nonzero_rows):
        return part
    tell("reading the factors", 0.0)
    found = [_rows_of(result, mode, each) for mode, each in zip(source.schema.modes, labels, strict=True)]
    anchors = Anchors(result.summary.layer_sizes, result.summary.nnz, [positions for positions, _ in found])
    mask, only_given = mask_of(result), result.summary.only_given
    for mode, (positions, _) in enumerate(found):
        mask = mask and mask.taken(mode, positions)
    sums = EntrySums(source.loss, [rows for _, rows in found], result.weights, anchors, mask, only_given)
    Entries(source, labels).add_to(sums, memory_bytes, tell)
    margins = []
    for (positions, _), margin in zip(found, sums.margins, strict=True):
        order = np.argsort(positions)
        margins.append(Margin(np.diff(positions[order], prepend=0), margin[order]))
    return msgspec.structs.replace(
        part,
        nonzero_rows=nonzero_rows,
        nnz=sums.nnz,
        total=sums.total,
        terms=sums.terms(),
        margins=margins,
        anchors=anchors.found().tolist(),
    )


def _distinct_labels(source: Input, tell: OnStep) -> tuple[list[pa.Array], int]:
    """By mode, and the number of rows that are not zero."""
    modes = source.schema.modes

    def of_piece(piece: int) -> list[tuple[list[pa.Array], int]]:
        return [
            (list(map(comparable, map(pc.unique, batch.labels), modes)), int(np.count_nonzero(batch.values)))
            for batch in source.batches(piece)
        ]

    seen, nonzero_rows = [[comparable(pa.nulls(0), mode)] for mode in modes], 0
    for done, batches in enumerate(source.pool.map(of_piece, range(len(source.pieces)))):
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
