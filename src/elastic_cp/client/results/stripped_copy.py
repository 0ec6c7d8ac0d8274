"""A copy of a finished result that can be shared, made without a cluster."""

import os
import shutil
from collections import Counter
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp.client.results import kept_sums, label_tables
from elastic_cp.client.results.factor import damage_named
from elastic_cp.client.results.folder import ResultFolder, previous_file
from elastic_cp.client.results.hidden import are_shown, hidden_modes, were_shown
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.results.modes import is_of_dates
from elastic_cp.client.results.observed import UNOBSERVED
from elastic_cp.client.results.people import earlier_handfuls, handfuls, makers_of
from elastic_cp.client.results.privacy import how_to_show
from elastic_cp.client.results.readings import for_sharing
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.staging_folder import staged
from elastic_cp.client.results.sum_files import write_sums
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.synced import written
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.arrays import as_arrow, text_array
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.factor_files import LABEL
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.tables import DAY, Sums

FORMAT_WITH_JUDGED_ORIGIN = 3
"""An earlier result does not say whether the dates of its warm start were private."""


def strip(
    result: ResultFolder, out: str | os.PathLike[str], omit: list[str], all_components: bool, overwrite: bool
) -> Summary:
    """Only what is known to be harmless is copied: not a report, which may show any mode."""
    summary, few = _shared(result, hidden_modes(result, omit), all_components)
    summary = replace(summary, withheld_parts=_withheld_parts(result, summary.omitted_modes, few))
    columns = [name for number, name in enumerate(result.components) if number not in few]
    origin, kept = result.summary.warm_start, summary.warm_start
    has_lost_origin, has_lost_dates = origin and not kept, origin and kept and origin.dates != kept.dates
    with staged(out, overwrite, result.as_opened if result.is_at(out) else None) as staging:
        for mode in (mode for mode in result.modes if mode not in summary.omitted_modes):
            result.stored(mode).labels()  # Refuses a damaged factor.
            is_withheld = few or has_lost_origin or (has_lost_dates and is_of_dates(result, mode))
            earlier = [] if is_withheld else [previous_file(result.path, mode)]
            for path in filter(Path.exists, [*result.files(mode), *earlier]):
                _copy(result, mode, path, staging / "result" / path.relative_to(result.path), columns)
        # Beside the other components, sums would show the pattern of one that is left out.
        for whose, sums in ({} if few else _shown_sums(result, summary)).items():
            write_sums(staging / "result", whose, sums)
        result.check_unchanged()
        summary.write(staging / "result")
        return Summary.read(staging / "result")


def _shown_sums(result: ResultFolder, summary: Summary) -> dict[str, Sums]:
    """Nothing tells which labels were common in the weeks before the warm start's own."""
    found, origin = {}, result.summary.warm_start
    for whose, shown in ((OWN, are_shown), (EARLIER, were_shown)):
        if sums := result.sums(whose):
            if whose == EARLIER and origin and origin.dates and DAY in sums.labels:
                sums = sums.taken(DAY, np.flatnonzero(sums.labels[DAY].values >= day_of(origin.dates[0])))
            sums = kept_sums.for_a_copy(sums.without(summary.omitted_modes))
            found[whose] = kept_sums.blurred(sums.lacking(partial(_are_hidden, result, shown, sums)))
    return kept_sums.shared(found, result.summary, summary)


def _are_hidden(
    result: ResultFolder,
    shown: Callable[[ResultFolder, str, pa.Array], Array],
    sums: Sums,
    mode: str,
    labels: Labels,
) -> Array:
    is_hidden = ~shown(result, mode, labels.to_arrow())
    return kept_sums.with_cover(sums, mode, is_hidden, result.summary.event_worth)


def _shared(
    result: ResultFolder, hidden: Collection[str], all_components: bool
) -> tuple[Summary, Collection[int]]:
    """The copy's summary, and the components that it lacks."""
    if len(hidden) == len(result.modes):
        raise InputError(
            f"no mode of {result.location} would be left; name with --public those of "
            f"{', '.join(result.exported_modes)} whose labels may be shown"
        )
    spread = {mode: found for mode in result.modes if (found := spread_of(result, mode))}
    summary = for_sharing(replace(result.summary, spread=spread), hidden)
    partly = [mode for mode in summary.common_labels if mode not in hidden]
    sizes = {mode: int(are_shown(result, mode, result.labels(mode)).sum()) for mode in partly}
    summary = replace(summary, shape=list(map(sizes.get, result.modes, result.shape)))
    whole = _unobserved(summary) + Counter(summary.withheld_gaps)
    summary = summary.with_labels(lambda mode, labels: are_shown(result, mode, text_array(labels)).tolist())
    withheld = whole - _unobserved(summary)
    summary = replace(
        summary, withheld_gaps={mode: withheld[mode] for mode in withheld if mode not in hidden}
    )
    if all_components:
        return summary, ()
    _check_components_add(result)
    few = handfuls(result, spread)
    if len(few) == result.rank:
        modes = list(dict.fromkeys(few.values()))
        raise InputError(
            f"no component of {result.location} would be left, since a handful of the labels of "
            f"{', '.join(modes)} may make each one; if those name nobody, say {how_to_show(modes)}, "
            "and otherwise --all-components copies their patterns"
        )
    if few or earlier_handfuls(result) or summary.format < FORMAT_WITH_JUDGED_ORIGIN:
        # The earlier factors would show a handful's pattern, and without it they give wrong sums.
        summary = summary.without_origin()
    return summary.without_components(few), few


def _withheld_parts(
    result: ResultFolder, hidden: Collection[str], few: Collection[int]
) -> dict[str, list[float]]:
    """With what an earlier `strip` took."""
    parts = {}
    for mode in (mode for mode in result.summary.common_labels if mode not in hidden):
        is_shown = are_shown(result, mode, result.labels(mode))
        part = _with_part_of(result.matrix(mode), is_shown, result.summary.withheld_parts.get(mode))
        if (part := np.delete(part, list(few))).any():
            parts[mode] = part.tolist()
    return parts


def _with_part_of(rows: Array, is_shown: Array, earlier: list[float] | None) -> Array:
    rows, before = np.abs(rows), np.array(earlier or 0.0)
    return np.asarray(before + (1 - before) * rows[~is_shown].sum(axis=0) / rows.sum(axis=0).clip(1e-30))


def _unobserved(summary: Summary) -> Counter[str]:
    doubts = label_tables.unpacked(summary.doubts or {})
    return Counter(mode for mode, own in doubts.items() for doubt in own.values() if doubt >= UNOBSERVED)


def _check_components_add(result: ResultFolder) -> None:
    """Under a log link they multiply: a handful's pattern can lie in all, and none can be left out."""
    if loss_named(loss := result.summary.loss_name).log_link and (people := makers_of(result)):
        raise InputError(
            f"the components of {result.location} multiply, since its loss is {loss}, so a pattern that a "
            f"handful of the labels of {', '.join(people)} make cannot be left out; share a fit with "
            f"another --loss, or say --all-components to copy any such pattern too"
        )


def _copy(result: ResultFolder, mode: str, original: Path, copy: Path, components: list[str]) -> None:
    """With only the labels that are shown, and these components, which are numbered anew."""
    copy.parent.mkdir(parents=True, exist_ok=True)
    with original.open("rb") as source, written(copy) as file:
        if len(components) == result.rank and mode not in result.summary.common_labels:
            shutil.copyfileobj(source, file)
            return
        with damage_named(original):
            table = pq.ParquetFile(source).read().select([LABEL, *components])
        shown = were_shown if original == previous_file(result.path, mode) else are_shown
        table = table.filter(as_arrow(shown(result, mode, table[LABEL].combine_chunks())))
        names = [LABEL, *(f"c{number}" for number in range(len(components)))]
        pq.write_table(table.rename_columns(names), file)
