"""A mode's rows beside those that its job was warm-started from."""

import dataclasses

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.first_selves import as_stored_beside, first_selves, of_length_one
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import WITHHELD, were_rare, were_shown
from elastic_cp.client.results.lookup import rows_among
from elastic_cp.client.results.modes import is_of_dates, label_text, numbering_of, time_of
from elastic_cp.client.results.observed import UNOBSERVED, WHOLE, doubts_at, own_doubts_at, weekdays_at
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.withheld import may_be_withheld, sizes_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.days.calendar import FROM_MONDAY, Numbering, Time, hours_of
from elastic_cp.tensor.factor_files import LABEL

LEAST_SIMILARITY = 0.9
"""Below it, a component has become something else."""
LEAST_KEPT = 0.5


@dataclasses.dataclass(frozen=True)
class Comparison:
    """A row for each label of either result, today's first. A label that one of them lacks is zero there.

    One that either did not observe is zero in both, and the other rows are shares of what is left.
    """

    mode: str
    labels: pa.Array
    gone: pa.Array
    now: Array
    before: Array
    is_shown: Array
    doubts: Array
    """(2, rows): the part of each label's count that is filled in, now and before."""
    is_left_out: Array
    kept: Array
    """(2, rank): the part of each component that is left, now and before."""
    kept_by_nodes: Array
    """Of each earlier component, the part that is not at unobserved labels which today's input lacks."""
    returned: Array
    """Of each component, the part that was observed now at labels for which the earlier one had no level."""
    time: Time | None = None
    numbering: Numbering = FROM_MONDAY
    are_all_new: bool = False
    """The labels are dates, so a row says nothing of a change."""

    def cosines(self) -> Array:
        """By component. 0 for an empty one."""
        lengths = np.linalg.norm(self.now, axis=0) * np.linalg.norm(self.before, axis=0)
        return np.asarray(np.einsum("ij,ij->j", self.now, self.before) / np.where(lengths > 0, lengths, 1))

    def name(self, row: int) -> str:
        label = self.labels[row] if row < len(self.labels) else self.gone[row - len(self.labels)]
        return label_text(label.as_py(), self.time, self.numbering) if self.is_shown[row] else WITHHELD

    def compared_labels(self) -> set[str]:
        texts = [text for each in (self.labels, self.gone) for text in label_tables.texts_of(each)]
        return {text for text, is_out in zip(texts, self.is_left_out, strict=True) if not is_out}

    def hours(self) -> Array | None:
        """When each row begins, counted from a Monday's midnight. None unless all are times."""
        labels = pa.concat_arrays([each.cast(pa.large_string()) for each in (self.labels, self.gone)])
        return hours_of(labels, self.time, self.numbering) if self.time else None


def with_similarities(result: ResultFolder) -> Summary:
    """Its summary, with how like its earlier self each component is. Dates are all new, and do not count.

    It does not touch the long mode, which an export may still be writing.
    """
    shared = [mode for mode in result.exported_modes if result.mode_index(mode) != result.summary.slice_mode]
    modes = [mode for mode in shared if not is_of_dates(result, mode)]
    if result.summary.similarities and modes == shared:
        return result.summary  # With dates they are not trusted, since earlier releases counted some.
    compared = [found for mode in modes if (found := _aligned(result, mode))]
    cosines = [np.abs(each.cosines()) for each in compared]  # Pairs of signs may flip.
    means = np.mean(cosines, axis=0).round(4).tolist() if cosines else []
    firsts = np.mean([_cosines_with_first(result, each) for each in compared], axis=0) if compared else []
    changed = {number for number, mean in enumerate(np.minimum(means, firsts)) if mean < LEAST_SIMILARITY}
    # What is left of one that lies mostly on what was not observed tells nothing of it.
    kept = np.prod([np.ones((2, result.rank)), *(each.kept for each in compared)], axis=0).min(axis=0)
    changed = {number for number in changed if kept[number] >= LEAST_KEPT}
    # A stripped result has lost the first selves that told these.
    own = result.summary
    changed |= {
        number
        for number, mean in enumerate(own.similarities)
        if mean >= LEAST_SIMILARITY and number in own.changed_components
    }
    return replace(own, similarities=means, changed_components=sorted(changed))


def _cosines_with_first(result: ResultFolder, compared: Comparison) -> Array:
    if result.first_factor(compared.mode) is None:
        return np.asarray(np.abs(compared.cosines()))
    now = of_length_one(result.stored(compared.mode).matrix())
    is_observed = own_doubts_at(result, compared.mode, result.stored(compared.mode).labels()) < UNOBSERVED
    first = first_selves(result, compared.mode)
    assert first is not None
    length = np.sqrt((1 - np.square(first[~is_observed]).sum(axis=0)).clip(1e-4))
    return np.asarray(np.abs((of_length_one(now[is_observed]) * first[is_observed]).sum(axis=0)) / length)


def compare(result: ResultFolder, mode: str) -> Comparison | None:
    found = _aligned(result, mode)
    return found and dataclasses.replace(
        found,
        time=time_of(result, mode),
        numbering=numbering_of(result, mode),
        are_all_new=is_of_dates(result, mode),
    )


def _aligned(result: ResultFolder, mode: str) -> Comparison | None:
    if (previous := result.previous_factor(mode)) is None:
        return None
    labels = result.labels(mode)
    old_labels = as_stored_beside(previous[LABEL].combine_chunks(), labels)
    old_rows = rows_among(old_labels, labels)
    is_gone = old_rows < 0
    old_rows[is_gone] = len(labels) + np.arange(is_gone.sum())
    now, before = np.zeros((2, len(labels) + is_gone.sum(), result.rank))
    now[: len(labels)] = result.matrix(mode)
    np.add.at(
        before,
        old_rows,
        np.column_stack([as_numpy(previous[name].combine_chunks()) for name in result.components]),
    )
    gone = old_labels.filter(as_arrow(is_gone))
    is_shown = np.concatenate([were_shown(result, mode, each) for each in (labels, gone)])
    doubts, is_left_out = _doubts(result, mode, [labels, gone])
    if not is_of_dates(result, mode):
        # Whatever part of a label was observed before shows a fall to nothing.
        is_shut = before.any(axis=1) & ~now.any(axis=1) & (doubts[0] < UNOBSERVED / WHOLE)
        is_left_out &= ~(is_shut & (doubts[1] < 1))
    origin, sizes = result.summary.warm_start, sizes_of(now[: len(labels)], result.weights)
    lacks_row = were_rare(result, mode, labels) & ~before[: len(labels)].any(axis=1)
    withheld = np.flatnonzero(lacks_row | may_be_withheld(origin, mode, old_labels, labels, sizes))
    doubts[1, withheld], is_left_out[withheld] = 1, True
    is_absent = is_left_out & (np.arange(len(now)) >= len(labels))
    kept_by_nodes, kept = (
        _part_outside(before, is_absent),
        [_part_outside(own, is_left_out) for own in (now, before)],
    )
    if origin and mode in origin.withheld_parts:
        held = [1 - np.array(own.withheld_parts.get(mode, 0.0)) for own in (result.summary, origin)]
        kept_by_nodes, kept = kept_by_nodes * held[1], [kept[0] * held[0], kept[1] * held[1]]
    is_back = is_left_out & ~is_absent & ((doubts[1] >= UNOBSERVED / WHOLE) | ~before.any(axis=1))
    returned = (1 - doubts[0, is_back]) @ (now[is_back] - before[is_back] / kept_by_nodes.clip(1e-12))
    for rows, part in zip((now, before), kept, strict=True):
        rows[is_left_out] = 0
        rows /= part.clip(1e-12)
    return Comparison(
        mode,
        labels,
        gone,
        now,
        before,
        is_shown,
        doubts,
        is_left_out,
        np.array(kept),
        kept_by_nodes,
        returned,
    )


def _doubts(result: ResultFolder, mode: str, labels: list[pa.Array]) -> tuple[Array, Array]:
    origin = result.summary.warm_start
    earlier = (label_tables.unpacked(origin.doubts), origin.weekdays) if origin else ({}, [])
    doubts = np.hstack(
        [[own_doubts_at(result, mode, own), doubts_at(result, mode, own, *earlier)] for own in labels]
    )
    is_left_out = doubts.max(axis=0) >= UNOBSERVED
    if is_left_out.any() and is_of_dates(result, mode):  # Dates are compared by their weekdays.
        days = weekdays_at(result, mode, pa.concat_arrays([own.cast(pa.large_string()) for own in labels]))
        is_left_out = np.zeros_like(is_left_out) if days is None else np.isin(days, days[is_left_out])
    return doubts / WHOLE, is_left_out


def _part_outside(rows: Array, are_out: Array) -> Array:
    return np.asarray(1 - np.abs(rows[are_out]).sum(axis=0) / np.abs(rows).sum(axis=0).clip(1e-300))
