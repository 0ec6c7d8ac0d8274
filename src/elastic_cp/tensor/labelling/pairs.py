"""The search for one label or one key in two spellings, anywhere in the input.

Rules:
- A mode or the key is searched only if its signs allow a pair, and only for such kinds of pair.
- All labels go through `collect`, and then all through `refuse`, in any parts and on any machines.
- Probes are chosen by the hash of their loosest form, and apart for each length and case. So the choice does
  not depend on the order of the rows, and a few labels of another writer are all taken.
- Keys are compared whole. `07` and `7` side by side in a mode are two labels, as their writer meant.
- A key that some precise writer has too has not lost its seconds, so it is no probe.
"""

from collections.abc import Iterable, Sequence
from functools import reduce

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded
from elastic_cp.tensor.labelling import styles
from elastic_cp.tensor.labelling.forms import halves, loosest, replaced
from elastic_cp.tensor.labelling.labels import Labels, row_hashes
from elastic_cp.tensor.labelling.numerals import of_half, of_key, refuse_by_signs
from elastic_cp.tensor.labelling.spellings import TWO_SPELLINGS, WRAPPED
from elastic_cp.tensor.source import Mode, Schema, Seen

PROBES_SENT, PROBES_AT_HAND = 512, 1 << 17
"""Of each shape: where nodes exchange them, and where one process searches alone."""
_LONGEST_SHAPE = 40
_DIGITS = "^[0-9]+$"
_CELL = "^-?[0-9]+,[0-9]*[1-9]0*$"
"""Two such labels are a map's cells, like `12,5` and `12,50`."""
_CUT_TIMES = (
    "some files have lost the seconds or their fractions, and their keys differ from others only in those. "
    "Write all times with the same precision, or use a key without the time"
)
_REPEATED_HOUR = (
    "in the hour that occurs twice when the clocks go back, some times have a zone and others have none, so "
    "it is unknown which are the same. Write them all with their offsets, or use a key without the time"
)


class Probes(msgspec.Struct, frozen=True, eq=False):
    """A bounded sample of labels or keys."""

    hashes: tuple[np.ndarray, ...] = ()
    """uint64: of the loosest form, of the spelling, and of its shape. Empty if there are no probes."""
    cells: tuple[Labels, ...] = ()
    """For each column that is in doubt."""
    most: int = PROBES_SENT

    def __or__(self, other: "Probes") -> "Probes":
        if not (self.hashes and other.hashes):
            return self if self.hashes else other
        hashes = tuple(map(np.concatenate, zip(self.hashes, other.hashes, strict=True)))
        cells = tuple(map(Labels.concatenate, zip(self.cells, other.cells, strict=True)))
        return Probes(hashes, cells, self.most).thinned()

    def thinned(self) -> "Probes":
        """In the order of their loosest forms' hashes."""
        forms, spellings, shapes = self.hashes
        at = np.unique(spellings, return_index=True)[1]
        at = at[np.lexsort((forms[at], shapes[at]))]
        at = at[np.arange(len(at)) - np.searchsorted(shapes[at], shapes[at]) < self.most]
        return self.take(at[np.argsort(forms[at], kind="stable")])

    def __sub__(self, other: "Probes") -> "Probes":
        if not (self.hashes and other.hashes):
            return self
        return self.take(np.flatnonzero(~np.isin(self.hashes[1], other.hashes[1])))

    def take(self, at: Array) -> "Probes":
        if not len(at):
            return Probes()
        return Probes(
            tuple(own[at] for own in self.hashes), tuple(own.take(at) for own in self.cells), self.most
        )


class Doubt(msgspec.Struct, frozen=True):
    column: int
    source: str
    patterns: tuple[str, ...]
    """Of the labels that may have two spellings."""
    quarters: tuple[tuple[int, int], ...] = ()
    """For a column of instants, as `styles.quarters_in_conflict` gives them."""
    tick: int = 0
    """For such a column too: the nanoseconds to which some of its writers have cut it."""


class Search(msgspec.Struct, frozen=True):
    """Its methods take a mode's labels as one column, or all the columns of the key."""

    mode: int | None
    """None for the key."""
    doubts: tuple[Doubt, ...]
    most: int = PROBES_SENT
    is_of_pair: bool = False
    """The mode's labels have two halves, which count as two columns."""

    @property
    def tick(self) -> int:
        """Not 0 in a search for times that were cut."""
        return self.doubts[0].tick

    def cut_times(self) -> InputError:
        return InputError(f"--key {self.doubts[0].source}: {_CUT_TIMES}")

    def collect(self, columns: Sequence[pa.Array]) -> Probes:
        forms, spellings, cells = self._hashed(columns, are_probes=True)
        if not len(forms):
            return Probes()
        shapes = row_hashes([as_arrow(_shapes(own)) for own in cells])
        return Probes((forms, spellings, shapes), tuple(map(Labels.from_arrow, cells)), self.most).thinned()

    def found(self, probes: Probes, columns: Sequence[pa.Array]) -> Probes:
        """The probes that these rows have in the same spelling."""
        if not (probes.hashes and len(columns[0])):
            return Probes()
        return probes.take(np.flatnonzero(np.isin(probes.hashes[1], self._hashed(columns)[1])))

    def respelled(self, probes: Probes, columns: Sequence[pa.Array]) -> Probes:
        """Those that they have in another."""
        if not (probes.hashes and len(columns[0])):
            return Probes()
        at, rows = _meetings(probes, *self._hashed(columns)[:2])
        return replace(probes, most=self.most).take(np.unique(at[rows])[: self.most])

    def refuse(self, probes: Probes, columns: Sequence[pa.Array]) -> None:
        if not probes.hashes:
            return
        forms, spellings, cells = self._hashed(columns)
        at, rows = _meetings(probes, forms, spellings)
        for doubt, known, own in zip(self.doubts, probes.cells, cells, strict=True) if len(rows) else ():
            ones, others = known.take(at[rows]).to_arrow(), own.take(as_arrow(rows))
            is_pair = as_numpy(pc.not_equal(ones, others))
            for row in np.flatnonzero(is_pair)[:1].tolist() if doubt.quarters or doubt.tick else ():
                is_cut = abs(int(ones[row].as_py()) - int(others[row].as_py())) < doubt.tick
                raise self.cut_times() if is_cut else InputError(f"--key {doubt.source}: {_REPEATED_HOUR}")
            for pattern in {_CELL, _DIGITS, WRAPPED}.difference(doubt.patterns):
                is_pair = is_pair & ~(_matching(ones, pattern) & _matching(others, pattern))
            for row in np.flatnonzero(is_pair)[:1].tolist():
                one, other = ones[row].as_py(), others[row].as_py()
                joining = ". --strip-zeros joins them" if (one + other).isdecimal() else ""
                raise InputError(f"column {doubt.source!r}: {one!r} and {other!r} {TWO_SPELLINGS}{joining}")

    def _hashed(
        self, columns: Sequence[pa.Array], *, are_probes: bool = False
    ) -> tuple[Array, Array, list[pa.Array]]:
        """Of the rows in doubt: the hashes of their loosest forms and spellings, and the cells in doubt."""
        columns = halves(columns[0].cast(pa.string())) if self.is_of_pair else columns
        exact, loose, is_in_doubt = list(columns), list(columns), np.zeros(len(columns[0]), np.bool_)
        for doubt in self.doubts:
            exact[doubt.column] = texts = decoded(columns[doubt.column]).cast(pa.string())
            if doubt.quarters or doubt.tick:
                later, is_repeated = _as_later(as_numpy(columns[doubt.column]), doubt.quarters)
                is_cut = styles.tick_of(later) >= doubt.tick
                loose[doubt.column] = as_arrow(later // (doubt.tick or 1))
                is_in_doubt |= (is_cut or not are_probes) if doubt.tick else is_repeated
                continue
            found = pc.match_substring_regex(texts, "|".join(f"(?:{own})" for own in doubt.patterns))
            loose[doubt.column] = pc.replace_with_mask(
                texts, found, loosest(replaced(texts.filter(found), (WRAPPED, r"\1")))
            )
            is_in_doubt |= as_numpy(found)
        if not is_in_doubt.any():
            return np.empty(0, np.uint64), np.empty(0, np.uint64), []
        cells = [exact[doubt.column].filter(as_arrow(is_in_doubt)) for doubt in self.doubts]
        return row_hashes(loose)[is_in_doubt], row_hashes(exact)[is_in_doubt], cells


def searches(schema: Schema, seen: Seen, most: int = PROBES_SENT) -> list[Search]:
    """Those that the signs call for, which is usually none. It raises what they show by themselves."""
    refuse_by_signs(seen)
    found = [
        Search(at, in_doubt, most, len(mode.derived_from) > 1)
        for at, mode in enumerate(schema.modes)
        if (in_doubt := _doubts(mode, seen))
    ]
    doubts = []
    for at, column in enumerate(schema.key):
        modes = [mode for mode in schema.modes if mode.source.lower() == column.source.lower()]
        own = {sign.style for sign in seen.numerals if sign.mode == of_key(column)}
        patterns, quarters = _patterns(of_key(column), modes, seen), styles.quarters_in_conflict(own)
        if patterns or quarters:
            doubts.append(Doubt(at, column.source, patterns, quarters))
        if tick := styles.tick_in_conflict(own):  # Two exact times within a tick are no pair.
            found.append(Search(None, (Doubt(at, column.source, (), tick=tick),), most))
    return [*found, Search(None, tuple(doubts), most)] if doubts else found


def _doubts(mode: Mode, seen: Seen) -> tuple[Doubt, ...]:
    columns = [(mode.name, mode.source)]
    if len(mode.derived_from) > 1:
        columns = [(of_half(mode.name, at), source) for at, source in enumerate(mode.derived_from)]
    doubts = (Doubt(at, source, _patterns(name, [mode], seen)) for at, (name, source) in enumerate(columns))
    return tuple(own for own in doubts if own.patterns)


def of_the_key(schema: Schema, seen: Seen) -> list[Search]:
    return [search for search in searches(schema, seen) if search.mode is None]


def refuse_pairs(modes: Sequence[Mode], labels: Iterable[Labels | None], seen: Seen) -> None:
    """For labels that are all at hand."""
    by_mode = list(labels)
    for search in searches(Schema(modes=tuple(modes), value=None), seen, PROBES_AT_HAND):
        if (own := by_mode[search.mode or 0]) is not None:
            search.refuse(search.collect([own.to_arrow()]), [own.to_arrow()])


def probed(search: Search, parts: Iterable[Sequence[pa.Array]], probes: Probes | None) -> Probes:
    """One of the two steps: the first without `probes`, and the second with those that it gave."""
    if probes is None:
        return reduce(Probes.__or__, map(search.collect, parts), Probes())
    for columns in parts:
        search.refuse(probes, columns)
    return Probes()


def vouched_for(search: Search, parts: Iterable[Sequence[pa.Array]], probes: Probes | None) -> Probes:
    """The step between those two, for times that were cut: the probes that a precise part has too."""
    precise = (own for own in parts if styles.tick_of(as_numpy(own[search.doubts[0].column])) < search.tick)
    return reduce(Probes.__or__, (search.found(probes or Probes(), own) for own in precise), Probes())


def keeps_zeros_apart(modes: Sequence[Mode], seen: Seen) -> bool:
    """Whether some writer has `07` beside `7` in the column of these modes."""
    names = {each.mode for each in seen.numerals if each.are_apart}
    return any(mode.keeps_zeros_apart or mode.name in names for mode in modes)


def _meetings(probes: Probes, forms: Array, spellings: Array) -> tuple[Array, Array]:
    """Each row's nearest probe, and the rows that are another spelling of theirs."""
    at = np.searchsorted(probes.hashes[0][:-1], forms)
    return at, np.flatnonzero((probes.hashes[0][at] == forms) & (probes.hashes[1][at] != spellings))


def _patterns(name: str, modes: Sequence[Mode], seen: Seen) -> tuple[str, ...]:
    """`modes` are those of the column."""
    signs = [each for each in seen.numerals if each.mode == name]
    shortest = min((each.shortest for each in signs if each.shortest), default=0)
    longest = max((each.longest_padded for each in signs), default=0)
    patterns = styles.in_conflict({each.style for each in signs})
    are_apart = keeps_zeros_apart(modes, seen) or any(each.are_apart for each in signs)
    patterns += [_DIGITS] * (shortest < longest and not are_apart)
    patterns += [styles.NUMBER] * any(each.idle_fractions for each in signs)
    patterns += ["."] * any(each.is_wrapped for each in signs)  # Any label may be the plain form.
    return tuple(sorted(set(patterns)))


def _as_later(instants: Array, quarters: Sequence[tuple[int, int]]) -> tuple[Array, Array]:
    """Of two instants with one local time the later, and which are such."""
    later, is_repeated = instants.copy(), np.zeros(len(instants), np.bool_)
    for quarter, shift_s in quarters:
        later[instants // styles.QUARTER_NS == quarter] += shift_s * 10**9
        is_repeated |= (later - shift_s * 10**9) // styles.QUARTER_NS == quarter
    return later, is_repeated


def _shapes(texts: pa.Array) -> Array:
    """Two spellings of a label nearly always differ in this."""
    lengths = np.minimum(as_numpy(pc.binary_length(texts)), _LONGEST_SHAPE).astype(np.int64)
    return np.asarray(4 * lengths + 2 * _matching(texts, "[A-Z,]") + _matching(texts, r"^0[0-9]+$|\..*0$"))


def _matching(texts: pa.Array, pattern: str) -> Array:
    return as_numpy(pc.match_substring_regex(texts, pattern))
