"""Counts a window's rows straight from their packed columns, in a loop that no loader uses."""

from collections.abc import Mapping, Sequence

import numpy as np

from elastic_cp.libraries import address
from elastic_cp.model.block import Array
from elastic_cp.tensor.audit.checksums import TOTAL, weights_of
from elastic_cp.tensor.audit.findings import Audit
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.columns import VALUE, VOID, as_values, each
from elastic_cp.tensor.stored.file_reader import Cut


class Auditor:
    def __init__(
        self,
        modes: Mapping[str, tuple[int, Labels]],
        codes: Sequence[Mapping[int, Array]],
        sifting: Sequence[Sequence[int]],
        undated_bit: int,
        *,
        has_values: bool,
    ) -> None:
        """Each mode has its column, and its labels by common code. The next two are a window's, by file."""
        self._weights = {name: (column, weights_of(labels)) for name, (column, labels) in modes.items()}
        self._codes, self._sifting, self._has_values = codes, sifting, has_values
        self._uncounted = IS_VOID | undated_bit
        self._tables: dict[int, list[tuple[int, Array]]] = {}
        self._rows, self._sums = np.zeros(3, np.int64), np.zeros(3 + len(modes))

    def add(self, file: int, cut: Cut, is_kept: Array | None, live: int) -> None:
        """Takes what `Window.marks` has found."""
        codes, sifting, counted, values = self._codes[file], self._sifting[file], live, None
        if file not in self._tables:
            self._tables[file] = [(at, codes[at]) for at in sifting]
            self._tables[file] += [
                (at, own.take(codes[at], mode="clip")) for at, own in self._weights.values()
            ]
        if cut.packed[VOID][2:] != (0, 0):
            is_counted = each(cut.numbers(VOID), cut.size) & self._uncounted == 0
            counted = int(np.count_nonzero(is_counted if cut.is_live is None else is_counted & cut.is_live))
        if self._has_values:
            values = as_values(each(cut.numbers(VALUE), cut.size), cut.value_type).astype(np.float64)
        described = [(*cut.packed[at], address(own), len(own)) for at, own in self._tables[file]]
        columns = np.array(described, np.int64)
        call("audit_rows", columns, len(sifting), len(columns), cut.size, is_kept, values, self._sums)
        self._rows += cut.size, live, counted

    def take(self) -> Audit:
        """Of the rows since the last call."""
        (scanned, live, counted), (kept, magnitude, *sums) = self._rows.tolist(), self._sums.tolist()
        self._rows[:] = self._sums[:] = 0
        checksums = dict(zip((TOTAL, *self._weights), sums, strict=True))
        return Audit(scanned, live, counted, int(kept), magnitude, checksums)
