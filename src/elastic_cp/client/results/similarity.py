"""Cosines between two fits' components. They describe the fits, and are no test of a change."""

import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.modes import is_of_dates
from elastic_cp.client.results.patterns import earlier_rows
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import matched


def cosines(labels: pa.Array, rows: Array, other_labels: pa.Array, other_rows: Array) -> Array:
    """(rank, other rank). A label that one lacks is zero there. Signs do not count."""
    places = places_among(labels, other_labels)
    return np.asarray(
        np.abs(_of_length_one(rows)[places >= 0].T @ _of_length_one(other_rows)[places[places >= 0]])
    )


def places_among(labels: pa.Array, others: pa.Array) -> Array:
    """As a warm start matches them, since types and spellings may differ. An absent label has -1."""
    own, theirs = (label_tables.as_texts(each) for each in (labels, others))
    return matched(own, theirs)


def _of_length_one(rows: Array) -> Array:
    return np.asarray(rows / np.linalg.norm(rows.astype(np.float64), axis=0).clip(1e-300))


def similarities(result: ResultFolder) -> list[float]:
    """Each component's mean cosine with its warm start's, over the labels of which both fits have counts.

    Dates are all new, and do not count. Nor does the long mode, which an export may still be writing.
    """
    found = []
    for mode in result.exported_modes:
        is_long = result.mode_index(mode) == result.summary.slice_mode
        if not is_long and (earlier := earlier_rows(result, mode)) and not is_of_dates(result, mode):
            rows, places = result.matrix(mode), places_among(result.labels(mode), earlier[0])
            before = np.vstack([earlier[1], np.zeros(result.rank)])[places]
            is_shared = rows.any(axis=1) & before.any(axis=1)
            if is_shared.any():
                found.append(
                    np.abs((_of_length_one(rows[is_shared]) * _of_length_one(before[is_shared])).sum(axis=0))
                )
    return list(np.mean(found, axis=0).round(4).tolist()) if found else []
