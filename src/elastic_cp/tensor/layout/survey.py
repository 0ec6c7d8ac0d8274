"""Guesses a tensor's shape and skew from a few batches, before any block exists."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling.labels import Labels, ranges_of
from elastic_cp.tensor.source import Batch, Schema
from elastic_cp.tensor.values import value_bytes

SAMPLE_LABELS = 1024
HEAVY_LABELS = 16
VOCABULARY_LABELS, VOCABULARY_BYTES = 1 << 15, 1 << 20
_RANGES = 1 << 16


class Tally(msgspec.Struct, frozen=True, eq=False):
    """Distinct labels, and how often each was seen."""

    labels: Labels
    rows: np.ndarray
    runs: np.ndarray
    """Stretches of neighbouring rows. In a sorted file, a label's many rows are a single sighting."""

    def take(self, positions: Array) -> "Tally":
        return Tally(self.labels.take(positions), self.rows[positions], self.runs[positions])

    def lowest_hashes(self) -> "Tally":
        some = self._least(self.labels.hashes(), SAMPLE_LABELS)
        return some.take(some.labels.hash_order()[:SAMPLE_LABELS])

    def heaviest(self) -> "Tally":
        some = self._least(-self.rows, HEAVY_LABELS)
        return some.take(np.argsort(-some.rows, kind="stable")[:HEAVY_LABELS])

    def _least(self, keys: Array, count: int) -> "Tally":
        """With any that tie, and without sorting the rest."""
        if len(keys) <= count:
            return self
        return self.take(np.flatnonzero(keys <= np.partition(keys, count)[count]))


class ModeSurvey(msgspec.Struct, frozen=True, eq=False):
    sample: Tally
    """The labels with the lowest hashes: a uniform sample of the distinct labels, which also counts them."""
    heavy: Tally
    span: tuple[int, int] | None
    """The least and greatest label, for integers."""
    declared: tuple[int, int] | None
    texts: Labels | None = None
    """All that were seen, if they are text and few enough to tell every node."""

    def without_heavy(self) -> "ModeSurvey":
        return msgspec.structs.replace(self, heavy=self.heavy.take(np.empty(0, np.intp)))

    def distinct_seen(self) -> float:
        if len(self.sample.labels) < SAMPLE_LABELS:
            return len(self.sample.labels)
        return (SAMPLE_LABELS - 1) * 2.0**64 / float(self.sample.labels.hashes()[-1])


class Survey(msgspec.Struct, frozen=True, eq=False):
    rows: int
    modes: tuple[ModeSurvey, ...]
    value_bytes: int
    """The narrowest type that holds the values."""
    batches: int = 1


def survey(batch: Batch, schema: Schema) -> Survey:
    modes = []
    for column, mode in zip(batch.labels, schema.modes, strict=True):
        tally, span = _tally(column), None
        if pa.types.is_integer(column.type) and len(column):
            span = int(as_numpy(column).min()), int(as_numpy(column).max())
        texts = _if_few(tally.labels) if tally.rows.sum() == len(column) else None
        modes.append(ModeSurvey(tally.lowest_hashes(), tally.heaviest(), span, mode.declared, texts))
    return Survey(len(batch.values), tuple(modes), value_bytes([batch.values]))


def merge_surveys(surveys: Sequence[Survey]) -> Survey:
    """Joins one or more surveys, which should be of places spread evenly over the input."""
    modes = []
    for parts in zip(*(each.modes for each in surveys), strict=True):
        ends = [end for part in parts for end in part.span or ()]
        sample = _add([part.sample for part in parts]).lowest_hashes()
        heavy = _add([part.heavy for part in parts]).heaviest()
        lists = [part.texts for part in parts if part.texts is not None]
        texts = _if_few(Labels.concatenate(lists).encode()[0]) if len(lists) == len(parts) else None
        span = (min(ends), max(ends)) if ends else None
        modes.append(ModeSurvey(sample, heavy, span, parts[0].declared, texts))
    rows, batches = sum(each.rows for each in surveys), sum(each.batches for each in surveys)
    return Survey(rows, tuple(modes), max(each.value_bytes for each in surveys), batches)


def estimate_sizes(survey: Survey, total_rows: int) -> tuple[int, ...]:
    """The number of labels in each mode of the whole tensor.

    Where each of several files is sorted by a mode, its size may be overstated by up to the number of files,
    unless its labels are integers with few gaps. With `survey.rows` as the total, sizes are lower bounds.
    """
    unseen_per_seen = max(0.0, total_rows / max(survey.rows, 1) - 1)
    sizes = []
    for mode in survey.modes:
        size = _extrapolate(mode, unseen_per_seen)
        if mode.span and survey.batches > 1:
            # Evenly spread batches of a sorted input miss at most the stretch after the last of them.
            size = min(size, (mode.span[1] - mode.span[0] + 1) * survey.batches / (survey.batches - 1))
        sizes.append(mode.declared[1] if mode.declared else max(1, round(size)))
    return tuple(sizes)


def heaviest_shares(survey: Survey, total_rows: int) -> tuple[float, ...]:
    """The share of all rows that each mode's busiest label holds."""
    shares = []
    for mode in survey.modes:
        # A label seen in one run may be from a sorted file, where it has no rows anywhere else.
        out_of = np.where(mode.heavy.runs > 1, survey.rows, max(total_rows, survey.rows))
        shares.append(float((mode.heavy.rows / out_of).max(initial=0.0)))
    return tuple(shares)


def encode_column(column: pa.Array) -> tuple[Labels, Array]:
    if not pa.types.is_dictionary(column.type):
        return Labels.from_arrow(column).encode()
    used, places = Labels.from_arrow(column.indices).encode()
    labels, codes = Labels.from_arrow(column.dictionary).take(used.values).encode()
    return labels, codes[places]


def _tally(column: pa.Array) -> Tally:
    """Of very many labels, only those that may be of the sample or heavy."""
    is_coded = pa.types.is_dictionary(column.type)
    cells = Labels.from_arrow(column.indices if is_coded else column)
    rows = None if is_coded else _rows_to_tally(cells)
    labels, codes = (cells if rows is None else cells.take(rows)).encode()
    counts = np.zeros((2, len(labels)), np.int64)
    call("columns_tally", codes, rows, len(codes), counts[0], counts[1])
    return (
        _add([Tally(Labels.from_arrow(column.dictionary).take(labels.values), *counts)])
        if is_coded
        else Tally(labels, *counts)
    )


def _rows_to_tally(cells: Labels) -> Array | None:
    """Those in the lowest and in the fullest ranges of the hashes, or None for all."""
    if len(cells) < _RANGES or len(cells.slice(0, _RANGES // 4).encode()[0]) < _RANGES // 8:
        return None
    ranges = ranges_of(cells.hashes(), _RANGES)
    if np.count_nonzero(rows := np.bincount(ranges, minlength=_RANGES)) <= VOCABULARY_LABELS:
        return None
    is_chosen = np.cumsum(rows > 0) <= SAMPLE_LABELS
    is_chosen[np.argpartition(-rows, SAMPLE_LABELS)[:SAMPLE_LABELS]] = True
    return np.flatnonzero(is_chosen.take(ranges))


def _if_few(labels: Labels) -> Labels | None:
    if labels.text is None or len(labels) > VOCABULARY_LABELS or len(labels.text) > VOCABULARY_BYTES:
        return None
    return labels


def _add(tallies: Sequence[Tally]) -> Tally:
    labels, codes = Labels.concatenate([tally.labels for tally in tallies]).encode()
    rows = np.bincount(codes, np.concatenate([tally.rows for tally in tallies]))
    runs = np.bincount(codes, np.concatenate([tally.runs for tally in tallies]))
    return Tally(labels, rows.astype(np.int64), runs.astype(np.int64))


def _extrapolate(mode: ModeSurvey, unseen_per_seen: float) -> float:
    """Chao's estimate of the unseen labels, from those sighted once and twice, for a finite number of rows.

    With no label sighted twice, as in a sorted file, the count grows in step with the rows.
    """
    once, twice = (int(np.count_nonzero(mode.sample.runs == times)) for times in (1, 2))
    if not once:
        return mode.distinct_seen()
    new = once * unseen_per_seen
    if twice or 2 * once < len(mode.sample.runs):
        unseen = once * once / (2 * max(twice, 1))
        new = -unseen * math.expm1(-new / unseen)
    return mode.distinct_seen() * (1 + new / len(mode.sample.runs))
