"""Takes a dataset's erased labels and dropped days out of the lists among some options."""

from collections.abc import Mapping, Sequence
from datetime import date

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.input.unknown.list_union import with_pruned
from elastic_cp.tensor.input.unknown.mode_match import local_times
from elastic_cp.tensor.labelling.forms import columns_in
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Filter, InputOptions, Schema
from elastic_cp.tensor.stored.erasures import Erased, Met, as_stored


class Pruner:
    def __init__(
        self, columns: Schema, stored: InputOptions, erased: Mapping[str, bytes], salt: bytes
    ) -> None:
        self._columns, self._stored = columns, stored
        self._erased = {name.lower(): Erased(listed, salt) for name, listed in erased.items()}

    def are_erased(self, column: str, labels: Labels) -> Array:
        """Also those that only may be the same, since the dataset has no row of them either."""
        if len(columns_in(column, labels.to_arrow())) > 1:
            return self._are_listed(column, labels.to_list())
        if not (erased := self._erased.get(column.lower())):
            return np.zeros(len(labels), np.bool_)
        found, doubted = erased.judged(labels.as_text(), Met(), doubts=not self._stored.exact_labels)
        found[doubted] = True
        return found if labels.text is not None else found | erased.among(labels)

    def pruned(self, options: InputOptions, before: date | None = None) -> InputOptions:
        unknown = options.unknown and self._outages(options.unknown, before)
        where = tuple(map(self._filter, options.where))
        lookup = tuple(own.without(self._are_listed) for own in options.lookup)
        return replace(options, where=where, lookup=lookup, unknown=unknown)

    def _are_listed(self, name: str, texts: Sequence[str]) -> Array:
        if len(ends := columns_in(name, text_array(texts))) > 1:
            return np.logical_or(*(self._are_listed(half, own.to_pylist()) for half, own in ends))
        if name.lower() not in self._erased or not (column := self._columns.mode_called(name)):
            return np.zeros(len(texts), np.bool_)
        return self.are_erased(name, Labels.from_strings(as_stored(texts, column, self._stored)))

    def _filter(self, own: Filter) -> Filter:
        """It keeps its hashes, as one of a list does."""
        return (
            replace(own, labels=(), is_inherited=True)
            if self._are_listed(own.name, own.labels).any()
            else own
        )

    def _outages(self, unknown: Unknown, before: date | None) -> Unknown:
        rows, is_gone = unknown.rows(), np.zeros(unknown.count, np.bool_)
        if before:  # A fit's days may begin at another hour than the dataset's.
            is_gone |= local_times(rows, self._stored)[1] <= (day_of(before) - 1) * DAY_S
            unknown = with_pruned(unknown, is_gone, self._columns, self._stored)
        for name, texts, codes in zip(rows.columns, rows.labels, rows.codes, strict=True):
            is_gone |= np.isin(codes, np.flatnonzero(self._are_listed(name, texts)))
        return unknown.only(~is_gone)
