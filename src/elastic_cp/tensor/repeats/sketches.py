"""What a dataset without dates keeps of a file's whole rows, to tell regular riders from a copy of the file.

A few hundred rows are chosen by their stored columns, so two files choose the same ones. Each leaves 16 bits
of a hash of all its cells, which name nobody. As in a fit, a column that numbers the rows, or is constant in
each file, tells no two apart.
"""

from collections.abc import Iterable

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.repeats.whole_rows import RowSample
from elastic_cp.tensor.source import Schema

SKETCHED_ROWS = 256
FEWEST_COMPARED = 8
_HASHES = 1 << 16
_MARK = np.dtype([("level", "u1"), ("hash", "<u2")])


class Sketch(msgspec.Struct, frozen=True, array_like=True):
    columns: frozenset[tuple[str, str]]
    """Those that went into the hashes, with whatever decided how their cells were read."""
    constants: dict[str, int]
    """The hashes' terms for the columns that have one cell in all these rows."""
    level: int
    """It has the rows whose stored columns' hash begins with so many zeros."""
    marks: bytes

    def rules_out_a_copy(self, other: "Sketch") -> bool:
        """Of two files of which one has all the other's rows in the stored columns."""
        level, constant = max(self.level, other.level), self.constants.keys() & other.constants.keys()
        fewer, more = sorted((own._hashes(level, constant) for own in (self, other)), key=len)
        is_comparable = self.columns == other.columns and len(fewer) >= FEWEST_COMPARED
        return is_comparable and bool(np.isin(fewer, more).mean() < 0.5)

    def _hashes(self, level: int, left_out: Iterable[str]) -> Array:
        marks, terms = np.frombuffer(self.marks, _MARK), sum(self.constants[name] for name in left_out)
        return np.asarray(marks["hash"][marks["level"] >= level] - np.uint16(terms % _HASHES))


def level_for(rows: int) -> int:
    return (rows // SKETCHED_ROWS).bit_length()


def sketch_of(sample: RowSample, schema: Schema, level: int) -> Sketch | None:
    numbering = sample.terms.keys() - sample.constants.keys()
    marks = np.empty(len(sample.rows), _MARK)
    marks["level"] = np.maximum(64 - np.frexp(sample.cells.astype(np.float64))[1], 0)
    marks["hash"] = sample.without((), numbering).rows % _HASHES
    if not 0 < len(marks := np.unique(marks)) <= 4 * SKETCHED_ROWS:
        return None
    columns = {
        *((mode.name.lower(), mode.kind) for mode in schema.modes),
        *((name, "") for name in schema.others if name not in numbering),
        *(pair for pair in sample.kinds if pair[1] not in ("guessed", "dmy")),  # Those two are read alike.
    }
    constants = {name: term % _HASHES for name, term in sample.constants.items()}
    return Sketch(frozenset(columns), constants, level, marks.tobytes())
