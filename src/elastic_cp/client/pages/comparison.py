"""A mode's rows beside those that its job was warm-started from."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.lookup import rows_among
from elastic_cp.client.results.modes import Kind, kind_of, label_text
from elastic_cp.model.block import Array
from elastic_cp.tensor.factor_files import LABEL


@dataclass(frozen=True)
class Comparison:
    """A row for each label of either result, today's first. A label that one of them lacks is zero there."""

    mode: str
    kind: Kind
    labels: pa.Array
    gone: pa.Array
    now: Array
    before: Array

    def name(self, row: int) -> str:
        label = self.labels[row] if row < len(self.labels) else self.gone[row - len(self.labels)]
        return label_text(label.as_py(), self.mode, self.kind)


def compare(result: ResultFolder, mode: str) -> Comparison | None:
    if (previous := result.previous_factor(mode)) is None:
        return None
    labels, old_labels = result.labels(mode), previous[LABEL].combine_chunks()
    if pa.types.is_boolean(labels.type) and pa.types.is_integer(old_labels.type):
        old_labels = old_labels.cast(pa.bool_())  # Nodes keep booleans as integers.
    old_rows = rows_among(old_labels, labels)
    is_gone = old_rows < 0
    old_rows[is_gone] = len(labels) + np.arange(is_gone.sum())
    now, before = np.zeros((2, len(labels) + is_gone.sum(), result.rank))
    now[: len(labels)] = result.matrix(mode)
    np.add.at(before, old_rows, np.column_stack([previous[name].to_numpy() for name in result.components]))
    return Comparison(mode, kind_of(result, mode), labels, pc.filter(old_labels, is_gone), now, before)
