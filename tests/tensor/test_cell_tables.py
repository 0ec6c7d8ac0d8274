"""Tables of counted cells add up to the same, in whichever form and order of axes they travel."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.protocol.core import codec
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.cells import FEW_CELLS, CellCounts, SparseCounts, total, totals


def random_table(draw, axes):
    labels = {
        axis: Labels(draw.permutation(60)[: draw.choice([0, 1, 7, 40])])
        for axis in draw.permutation(axes).tolist()
    }
    shape, largest = tuple(map(len, labels.values())), draw.choice([1, 255, 256, 70_000, 2**33])
    counts = draw.integers(1, 4, shape, np.uint64) * (draw.random(shape) < draw.choice([0, 0.002, 0.1, 1]))
    counts.reshape(-1)[-1:] = largest * draw.integers(2)
    return CellCounts(labels, counts.astype(np.min_scalar_type(largest)))


def by_cell(table):
    return Counter(
        {
            frozenset(
                (axis, own.values[at]) for (axis, own), at in zip(table.labels.items(), cell, strict=True)
            ): int(table.counts[tuple(cell)])
            for cell in np.argwhere(table.counts)
        }
    )


@pytest.mark.parametrize("seed", range(40))
def test_a_total_has_the_rows_of_its_parts(seed):
    draw = np.random.default_rng(seed)
    tables = [random_table(draw, list("abc")[: 1 + seed % 3]) for _ in range(draw.integers(1, 5))]
    tables += tables[: draw.integers(2)]
    sent = [codec.loads(codec.dumps(own.compact()), CellCounts | SparseCounts) for own in tables]
    assert by_cell(total(sent)) == by_cell(total(tables)) == sum(map(by_cell, tables), Counter())


def test_a_mostly_empty_table_takes_two_bytes_a_cell_and_cannot_be_added_outside_its_labels():
    counts = np.zeros((100, 100), np.uint8)
    counts[:, ::20] = 3
    sparse = CellCounts(dict.fromkeys("ab", Labels(np.arange(100))), counts).compact()
    assert sparse.steps.nbytes == 2 * 500
    with pytest.raises(ValueError, match="malformed"):
        total([replace(sparse, labels=dict.fromkeys("ab", Labels(np.arange(99))))])


def test_tables_with_other_labels_are_not_added_into_a_larger_one():
    """Their sum would have over 2**32 cells."""

    def table(first):
        labels = dict.fromkeys("abc", Labels(np.arange(first, first + 30)))
        return CellCounts(labels, np.eye(30, dtype=np.uint8)[None].repeat(30, 0))

    tables = [table(30 * at) for at in range(64)] + [table(0)]
    found = [own.dense() for own in totals([own.compact() for own in tables])]
    assert max(own.counts.size for own in found) <= FEW_CELLS
    assert sum(map(by_cell, found), Counter()) == sum(map(by_cell, tables), Counter())
    assert len(list(totals([table(0), table(1), table(2)]))) == 1
