"""The input's values summed over all but a few modes, such as the taps of each station in each hour."""

import math
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.source import Batch, InputOptions, Schema
from elastic_cp.tensor.survey import encode_column

MOST_CELLS = 1 << 24


class Margin(msgspec.Struct, eq=False):
    """It grows as labels are met."""

    labels: list[Labels]
    sums: np.ndarray

    @classmethod
    def empty(cls, modes: int) -> "Margin":
        return cls([Labels(np.empty(0, np.int64))] * modes, np.zeros((0,) * modes))

    def add_batches(self, batches: Iterable[Batch]) -> None:
        """The batches' first modes are the margin's."""
        for batch in filter(lambda batch: len(batch.values), batches):
            distinct, codes = zip(*map(encode_column, batch.labels[: len(self.labels)]), strict=True)
            cells = np.zeros(len(batch.values), np.int64)
            for places, own, size in zip(self._places(distinct), codes, self.sums.shape, strict=True):
                call("margin_extend", cells, size, places, own, len(cells))
            call("margin_add", self.sums, cells, batch.values.astype(np.float64), len(cells))

    @classmethod
    def total(cls, parts: Sequence["Margin"]) -> "Margin":
        whole = cls.empty(len(parts[0].labels))
        for part in filter(lambda part: part.sums.size, parts):
            cells = np.ravel_multi_index(np.ix_(*whole._places(part.labels)), whole.sums.shape)
            call("margin_add", whole.sums, cells, part.sums, cells.size)
        return whole

    def _places(self, distinct: Sequence[Labels]) -> list[Array]:
        found = []
        for mode, (labels, known) in enumerate(zip(distinct, self.labels, strict=True)):
            places = labels.positions_in(known)
            new = np.flatnonzero(places < 0)
            places[new] = len(known) + np.arange(len(new))
            self.labels[mode] = (
                Labels.concatenate([known, labels.take(new)]) if len(known) else labels.take(new)
            )
            found.append(places)
        if (shape := tuple(map(len, self.labels))) != self.sums.shape:
            check_size(shape)
            self.sums = np.pad(
                self.sums, [(0, new - old) for new, old in zip(shape, self.sums.shape, strict=True)]
            )
        return found


def check_size(shape: Sequence[int]) -> None:
    if math.prod(shape) > MOST_CELLS:
        sizes = " x ".join(f"{size:,}" for size in shape)
        raise InputError(
            f"--by makes {sizes} cells, and at most {MOST_CELLS:,} can be compared; name shorter modes"
        )


def schema_for(by: Sequence[str], schema: Schema, options: InputOptions) -> Schema:
    """With the margin's modes first. The others are read only if they can have a row left out."""
    modes = {mode.name: mode for mode in schema.modes}
    if missing := [name for name in by if name not in modes]:
        raise InputError(f"the input has no mode {missing[0]!r}; it has {', '.join(modes)}")
    return schema.led_by([modes[name] for name in by], only=not options.may_drop_rows)
