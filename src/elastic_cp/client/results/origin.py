"""What a warm start records of the earlier result."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import FORMAT_WITH_COUNTED_RIDERS, hidden_modes
from elastic_cp.client.results.kept_sums import incomplete_to_hand_on
from elastic_cp.client.results.observed import WHOLE, doubts_of
from elastic_cp.client.results.people import handfuls, spreads_to_keep
from elastic_cp.client.results.readings import reading_of
from elastic_cp.client.results.summary import ByRow, Origin
from elastic_cp.tensor.factor_files import EarlierRows, matched
from elastic_cp.tensor.labelling import users
from elastic_cp.tensor.source import LEAST_RIDERS


def origin_of(earlier: ResultFolder) -> Origin:
    summary, dates, spreads = earlier.summary, sorted(earlier.summary.dates), spreads_to_keep(earlier)
    are_private = dates and not summary.without_dates_of(hidden_modes(earlier)).dates
    common = label_tables.unpacked(summary.common_labels)
    dark = {
        mode: {label: WHOLE for label in own if own[label] == WHOLE}
        for mode, own in doubts_of(earlier).items()
    }
    common_and_dark = {
        mode: users.packed(np.array([label in common[mode] for label in sorted(own)]))
        for mode, own in dark.items()
        if own and mode in common
    }
    if summary.format >= FORMAT_WITH_COUNTED_RIDERS:  # Also a mode in which no label is common was judged.
        common |= {
            mode: {}
            for mode in earlier.exported_modes
            if mode.lower() in users.SHOWN_BY_NAME and mode not in common
        }
    riders = [summary.shape[summary.modes.index(own)] for own in summary.rider_modes]
    riders = riders if summary.is_aggregate is None else []
    return Origin(
        earlier.location,
        *summary.identity,
        summary.weights,
        dates=summary.ends,
        has_counts=summary.has_counts and not summary.omitted_components,
        dataset=summary.dataset,
        incomplete=incomplete_to_hand_on(summary),
        weekdays=summary.weekdays,
        may_be_cut=summary.may_be_cut,
        spread=spreads,
        privately_dated_by=list(map(summary.names.asked_as, summary.date_sources)) if are_private else [],
        handfuls=handfuls(earlier, spreads),
        doubts=label_tables.packed(dark),
        reading=reading_of(summary),
        by_row=ByRow(_by_row(earlier, common), common_and_dark),
        is_aggregate=bool(summary.is_aggregate or min(riders, default=0) >= LEAST_RIDERS),
    )


def for_fewer_rows(
    origin: Origin, whole: Mapping[str, EarlierRows], kept: Mapping[str, EarlierRows]
) -> Origin:
    if (by_row := origin.by_row) is None:
        return origin

    def of_kept(tables: dict[str, bytes]) -> dict[str, bytes]:
        return tables | {
            mode: users.packed(users.unpacked(tables[mode])[matched(own.labels, whole[mode].labels)])
            for mode, own in kept.items()
            if mode in tables and len(own.labels) < len(whole[mode].labels)
        }

    by_row = replace(by_row, common_labels=of_kept(by_row.common_labels))
    return replace(origin, by_row=by_row)


def _by_row(result: ResultFolder, tables: Mapping[str, Mapping[str, int]]) -> dict[str, bytes]:
    return {
        mode: users.packed(label_tables.looked_up(result.stored(mode).labels(), table))
        for mode, table in tables.items()
    }
