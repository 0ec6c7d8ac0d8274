"""A survey that tallies only some of a batch's many labels finds what a whole count does."""

import numpy as np
import pytest

from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.survey import SAMPLE_LABELS, survey

from .samples import batch_of, schema_of


@pytest.mark.parametrize("cards", [100, 20_000, 10**6])
def test_the_sample_and_the_heaviest_label_are_exact(cards):
    rng = np.random.default_rng(cards)
    column = np.where(rng.random(100_000) < 0.05, 7, rng.integers(0, cards, 100_000))
    batch = batch_of(column, column % 3, values=np.ones(len(column)))
    found = survey(batch, schema_of("integer", "integer")).modes[0]

    labels, rows = np.unique(column, return_counts=True)
    _, runs = np.unique(column[np.diff(column, prepend=-1) != 0], return_counts=True)
    lowest = Labels(labels).hash_order()[:SAMPLE_LABELS]
    sample = found.sample.labels.values, found.sample.rows, found.sample.runs
    assert np.array_equal(sample, [labels[lowest], rows[lowest], runs[lowest]])
    assert (found.heavy.labels.values[0], found.heavy.rows[0]) == (7, rows.max())
    assert found.span == (labels[0], labels[-1])
