"""The guard against overlapping exports, for a dataset without a key.

An add is refused if over `SUSPECT_SHARE` of a new file's rows equal stored ones, or as many as that share of
one stored file. Nothing excuses such rows but the user's word, since no evidence tells a rider's second tap
from the first one sent again. Where equal rows are usual, `copies.py` judges in its place.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.repeats.shared_rows import SUSPECT_SHARE
from elastic_cp.tensor.stored.copies import first_copy
from elastic_cp.tensor.stored.range_rewrite import Counts


class Overlap(NamedTuple):
    new: int
    stored: int
    """The stored file that shares the most rows with the new one."""
    rows: float
    """The new file's rows that equal those of any stored file."""


def overlap_among(
    equal: Mapping[tuple[int, int], float], new_rows: Mapping[int, int], stored_rows: Sequence[int]
) -> Overlap | None:
    """The largest overlap that is refused. `equal` has the equal rows of pairs of a new and a stored file."""
    by_new = Counter[int]()
    for (new, _), rows in equal.items():
        by_new[new] += round(rows)
    for (new, stored), rows in sorted(equal.items(), key=lambda pair: (-pair[1], pair[0])):
        if by_new[new] > SUSPECT_SHARE * new_rows[new] or rows > SUSPECT_SHARE * stored_rows[stored]:
            return Overlap(new, stored, by_new[new])
    return None


def refuse_stored_rows(old: DatasetRecord, inputs: Inputs, added: Sequence[Added], counts: Counts) -> None:
    name, files = old.name, [source.file for source, _ in shuffle_steps.pieces_of(inputs)]
    if copy := first_copy(counts.copied, old.rows_by_day):
        new, (other, is_stored) = copy.new // 2, divmod(copy.other, 2)
        source = "several files" if other < 0 else added[other].name(other) if is_stored else None
        holder = f"dataset {name} has from {source}" if source else f"{files[other].path} has"
        raise InputError(
            f"{'this add' if new < 0 else files[new].path} repeats {copy.rows:,} rows of {date_of(copy.day)} "
            f"that {holder}, each about as often, and they would count twice. Leave out the rows that "
            "come again; or say --allow-overlap for this add, if all count"
        )
    equal, sampled = {(piece, stored): rows for piece, stored, rows in counts.equal_to_stored}, counts.sampled
    scale = {piece: max(1.0, files[piece].rows / rows) for piece, rows in sampled.items()}
    found = overlap_among(
        {pair: rows * scale.get(pair[0], 1) for pair, rows in equal.items()},
        {piece: files[piece].rows for piece, _ in equal},
        [own.file.rows for own in added],
    )
    if found:
        raise InputError(
            f"{files[found.new].path}: {'about ' * bool(sampled)}{found.rows:,} of its rows equal rows that "
            f"dataset {name} has, as from {added[found.stored].name(found.stored)}, in every column that it "
            "keeps, and would count twice. If the exports overlap, leave those rows out, or begin a dataset "
            "with --key. If all count, say --allow-overlap for this add, or --equal-rows-are-usual for good"
        )
