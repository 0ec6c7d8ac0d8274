"""What every format offers: named columns, read in chunks that know where their rows came from."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import date
from types import MappingProxyType

import pyarrow as pa

from elastic_cp.errors import InputError

BATCH_ROWS = 1 << 20
_PIECES_OF_A_SMALL_FILE = 16


@dataclass(frozen=True)
class Chunk:
    columns: dict[str, pa.Array]
    place: Callable[[int], str]
    """Names a row of the chunk as a user would look for it, such as `line 12`. It may be slow."""


class Table(ABC):
    """One input file. Opening it reads only its header or footer."""

    types: dict[str, pa.DataType]
    """The columns in order, with the types of their values."""
    rows: int
    pieces: int

    untyped: Collection[str] = ()
    """The columns whose type the file does not state. They arrive as text."""
    untrimmed: Collection[str] = ()
    """Those of them whose cells the reader wants with their padding."""
    clock_zones: Mapping[str, str] = MappingProxyType({})
    """The columns whose times the reader puts on some zone's clock, each with that zone."""
    doubt: str | None = None
    """Why the columns should not become modes unless the user names them."""
    first_index: int | None = None
    """In a file of coordinates, the lowest index allowed."""
    decimal_comma_likely = False
    files = 1
    """More where small files were joined."""
    own_value: str | None = None
    """The column that the file itself calls the value."""
    is_cut_from_memory = False
    """Then the other files are the rest of the same table, and none is a copy."""
    derived: Mapping[str, tuple[str, ...]] = MappingProxyType({})
    """The columns that follow from others, each with those."""

    def __init__(self, path: str) -> None:
        self.path = path

    @property
    def stored(self) -> "Table":
        """With only the columns that are in the file."""
        return self

    @abstractmethod
    def chunks(self, piece: int, names: Sequence[str], *, small: bool = False) -> Iterator[Chunk]:
        """The named columns of one piece. `small` is for callers that want only the first few rows."""

    def ask_ahead(self, piece: int, names: Sequence[str]) -> None:  # noqa: B027
        """Has the system begin to read them. It does so by itself where they lie together."""

    def find(self, name: str) -> str:
        """The file's own spelling of a column's name, which may differ in case."""
        alike = [name] if name in self.types else [own for own in self.types if own.lower() == name.lower()]
        if len(alike) != 1:
            raise InputError(f"{self.path}: no column is named {name!r}; it has {', '.join(self.types)}")
        return alike[0]

    def ranges(self) -> dict[str, tuple[int, int]]:
        """The first label and the count, for the columns whose range the file declares."""
        return {}

    def may_have_nulls(self, piece: int, name: str) -> bool:
        return True

    def rows_if_outside(self, piece: int, name: str, since: date | None, until: date | None) -> int:
        """A piece's rows, if it is known without reading them that none falls on these dates. Otherwise 0."""
        return 0

    def lake(self) -> str | None:
        """Why not to read a file which shows that it is of a table that keeps superseded rows."""
        return None

    def is_utc_clock(self, name: str) -> bool:
        """Whether a column holds times of day in UTC."""
        return False

    def exceeds_int64(self, name: str) -> bool:
        """Whether a uint64 column may hold labels of 2^63 or more."""
        return False


class ExtendedTable(Table):
    """Another table's columns, and then some of text."""

    def __init__(self, own: Table, added: Iterable[str]) -> None:
        super().__init__(own.path)
        self._own, self._added = own, dict.fromkeys(added, pa.string())
        self.types, self.untyped = own.types | self._added, own.untyped
        self.rows, self.pieces, self.doubt = own.rows, own.pieces, own.doubt
        self.first_index, self.decimal_comma_likely = own.first_index, own.decimal_comma_likely

    @property
    def stored(self) -> Table:
        return self._own.stored

    def ranges(self) -> dict[str, tuple[int, int]]:
        return self._own.ranges()

    def may_have_nulls(self, piece: int, name: str) -> bool:
        return name in self._added or self._own.may_have_nulls(piece, name)

    def rows_if_outside(self, piece: int, name: str, since: date | None, until: date | None) -> int:
        return 0 if name in self._added else self._own.rows_if_outside(piece, name, since, until)

    def exceeds_int64(self, name: str) -> bool:
        return self._own.exceeds_int64(name)


def count_pieces(amount: int, smallest: int, largest: int) -> int:
    """Cuts even a small file into enough pieces for several readers."""
    each = min(max(amount // _PIECES_OF_A_SMALL_FILE, smallest), largest)
    return max(1, -(-amount // each))
