"""Refuses a dataset's row whose label a `--lookup` lacks. A label that no wanted row has may be absent."""

from collections.abc import Callable, Mapping

import numpy as np
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.input import lookups
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions, Mode, Schema
from elastic_cp.tensor.stored.columns import VOID
from elastic_cp.tensor.stored.file_reader import Cut


class LookupCheck:
    def __init__(
        self,
        schema: Schema,
        options: InputOptions,
        column_of: Callable[[Mode], int | None],
        labels_of: Callable[[Mode, Labels], Labels],
        shown: Callable[[Mode, Labels], object],
        lists: Mapping[int, Labels],
    ) -> None:
        self._options, self._labels_of, self._lists = options, labels_of, lists
        self._shown = shown
        columns = {
            own: column_of(own) for own in (*schema.modes, *schema.filters) if len(own.derived_from) == 1
        }
        self._of_the_long_column = [mode for mode, at in columns.items() if at is None]
        self._gaps = [
            (mode, at, gaps)
            for mode, at in columns.items()
            if at is not None and (gaps := self._are_lacking(mode, lists[at])).any()
        ]
        self.is_needed = bool(self._gaps or self._of_the_long_column)

    def refuse_lacking(
        self, cut: Cut, codes: Mapping[int, Array], is_wanted: Array, bit_of: Callable[[int | None], int]
    ) -> None:
        """`codes` has each row's place in the lists, by column. An empty cell has no label to look up."""
        voids = cut.numbers(VOID)
        for mode, at, gaps in self._gaps:
            self._refuse(mode, self._lists[at], gaps, codes[at][is_wanted & (voids & bit_of(at) == 0)])
        for mode in self._of_the_long_column:
            heads = np.repeat(np.arange(len(cut.labels)), cut.lengths)
            heads = heads[is_wanted & (voids & bit_of(None) == 0)]
            self._refuse(mode, cut.labels, self._are_lacking(mode, cut.labels), heads)

    def _are_lacking(self, mode: Mode, labels: Labels) -> Array:
        return as_numpy(pc.equal(self._labels_of(mode, labels).to_arrow(), ""))

    def _refuse(self, mode: Mode, labels: Labels, gaps: Array, used: Array) -> None:
        if len(lacking := used[gaps[used]]) and (lookup := lookups.giving(mode.source, self._options.lookup)):
            raise InputError(lookup.lacking(self._shown(mode, labels.take(lacking[:1])), mode.source))
