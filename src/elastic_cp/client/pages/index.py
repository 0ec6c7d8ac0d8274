"""Every label of a mode with its components, so that a reader can look up one station."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import WITHHELD, shown_as
from elastic_cp.client.results.modes import named, plural

MOST_LABELS = 20_000
"""About 3 MB of page, which can still be mailed."""
LEAST_SHARE = 0.02


@dataclass(frozen=True)
class Entry:
    label: str
    amount: float
    shares: list[tuple[str, float]]
    """Of the label's own amount, by component, largest first."""


@dataclass(frozen=True)
class Index:
    noun: str
    entries: list[Entry]
    """In the order of the labels."""
    left_out: int


def index(result: ResultFolder, mode: str) -> Index:
    labels, amounts = pa.array([], result.stored(mode).labels().type), np.empty((0, result.rank))
    least = -1.0
    for more_labels, rows in result.parts(mode):
        rivals = np.flatnonzero(np.abs(rows) @ np.abs(result.weights).astype(rows.dtype) > least)
        labels = pa.concat_arrays([labels, more_labels.take(rivals).cast(labels.type)])
        amounts = np.concatenate([amounts, np.abs(rows[rivals] * result.weights)])
        if len(labels) > MOST_LABELS:
            busiest = np.argsort(-amounts.sum(axis=1))[:MOST_LABELS]
            labels, amounts = labels.take(busiest), amounts[busiest]
            least = amounts[-1].sum()
    entries, shown = [], shown_as(result, mode, labels)
    # Its place among the others would tell how a hidden label begins.
    for row in sorted(pc.sort_indices(labels).to_pylist(), key=lambda row: shown[row] is WITHHELD):
        total = amounts[row].sum()
        shares = amounts[row] / (total or 1)
        order = [c for c in np.argsort(-shares).tolist() if shares[c] >= min(LEAST_SHARE, shares.max() or 1)]
        label = named(str(shown[row]), mode)
        entries.append(Entry(label, total, [(result.components[c], shares[c]) for c in order]))
    return Index(plural(result, mode), entries, result.shape[result.mode_index(mode)] - len(entries))
