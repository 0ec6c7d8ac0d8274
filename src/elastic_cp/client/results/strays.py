"""The rows of dates that count as no day, such as a closed one's. They are fitted, but are no day's.

Only such a date's total and its hours are known, so the total is spread over those hours as all counts are.
"""

from collections.abc import Mapping, Sequence

import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.observed import WHOLE, Doubts, doubts_of
from elastic_cp.model.block import Array
from elastic_cp.tensor.days.hours import QUARTER_S
from elastic_cp.tensor.days.period import Strays
from elastic_cp.tensor.input.columns.timestamps import DAY_S, HOUR_S, time_labels
from elastic_cp.tensor.input.unknown.mode_match import modes_of_time
from elastic_cp.tensor.source import Schema


def modes_with_strays(schema: Schema) -> list[int]:
    """One that tells such rows by itself, or else all modes of time."""
    timed = [number for number in modes_of_time(schema) if schema.modes[number].time_part]
    by_part = {schema.modes[number].time_part: [number] for number in reversed(timed)}
    return by_part.get("date") or by_part.get("hour-of-week") or timed


def stray_parts(strays: Strays, part: str, labels: pa.Array, margins: Array) -> dict[str, int]:
    """In hundredths of each label's count. `part` is the mode's part of the time."""
    texts, amounts = label_tables.texts_of(labels), np.zeros(len(labels))
    for day, hours, share in strays:
        quarters = np.arange(0, DAY_S, QUARTER_S)
        own = quarters[(hours >> (quarters // HOUR_S)) & 1 > 0]
        sizes = margins * np.isin(texts, label_tables.texts_of(time_labels(day * DAY_S + own, part)))
        amounts += share * margins.sum() * sizes / (sizes.sum() or 1)
    return label_tables.table_of(labels, (WHOLE * amounts / margins.clip(1e-30)).round().clip(max=WHOLE))


def with_strays(doubts: Doubts, strays: Doubts) -> Doubts:
    """A label that has rows never gets the doubt of one that is wholly dark."""

    def joined(own: Mapping[str, int], more: Mapping[str, int]) -> dict[str, int]:
        sums = {label: min(own.get(label, 0) + part, WHOLE - 1) for label, part in more.items()}
        return {**own, **{label: max(own.get(label, 0), each) for label, each in sums.items()}}

    return {mode: joined(doubts.get(mode, {}), strays.get(mode, {})) for mode in (*doubts, *strays)}


def doubts_of_filling(result: ResultFolder) -> Doubts:
    """Its doubts but for strays."""
    strays = label_tables.unpacked(result.summary.strays)
    return {
        mode: {label: doubt - strays.get(mode, {}).get(label, 0) for label, doubt in own.items()}
        for mode, own in doubts_of(result).items()
    }


def without_strays(result: ResultFolder, modes: Sequence[str | None]) -> dict[str, Array]:
    """For the first of these modes that has some: the part of each label's count that is of whole days."""
    tables = label_tables.unpacked(result.summary.strays)
    for mode in (mode for mode in modes if mode and mode in tables):
        return {mode: 1 - label_tables.looked_up(result.labels(mode), tables[mode]) / WHOLE}
    return {}
