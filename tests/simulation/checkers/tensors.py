"""The tensor that some rows make, in the forms in which the checkers compare it."""

from collections import Counter

import numpy as np

from elastic_cp.tensor.labelling.labels import Labels
from tests.simulation import counting, inputs


def as_labels(labels):
    return Labels.from_strings(labels) if isinstance(labels[0], str) else Labels(np.array(labels, np.int64))


class Tensor:
    def __init__(self, rows):
        """Each row has its labels, and then its value."""
        self.entries = Counter()
        for *cell, value in rows:
            self.entries[tuple(cell)] += value
        self.repeats = len(rows) - len(self.entries)
        self.labels = [sorted(set(column)) for column in zip(*self.entries, strict=True)]
        self.marks = [
            dict(zip(each, counting.marks(as_labels(each).hashes()).tolist(), strict=True))
            for each in self.labels
        ]
        self.marked_entries = sorted(
            (*(marks[label] for marks, label in zip(self.marks, cell, strict=True)), value)
            for cell, value in self.entries.items()
        )


OF_FILES = Tensor(inputs.ROWS)
