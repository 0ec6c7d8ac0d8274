"""A stored tile's part for the keys that are too long for their rows' words.

It has a text for each row, which is empty where the key is short. The texts are packed in runs, so that a few
rows are read without the rest. The offsets of the runs and of the end come first.
A tile without long keys has an empty part.
"""

import contextlib
import itertools
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.paging.pool import Page, Pool, SpillError, Writer
from elastic_cp.tensor.labelling.labels import Labels, offsets_of
from elastic_cp.tensor.stored import columns
from elastic_cp.tensor.stored.file_format import Heads, Index, texts_in_runs

RUN_ROWS = 512
_NOTHING = np.empty(0, np.uint8)


def or_blank(keys: Labels | None, rows: int) -> Labels:
    return Labels(np.zeros(rows + 1, np.int64), _NOTHING) if keys is None else keys


def text_bytes(keys: Labels | None) -> int:
    return 0 if keys is None else int(keys.values[-1])


def pack(keys: Labels | None) -> Array:
    if keys is None or not text_bytes(keys):
        return _NOTHING
    ends = itertools.pairwise([*range(0, len(keys), RUN_ROWS), len(keys)])
    runs = [Heads(keys.slice(*own), _NOTHING).pack() for own in ends]
    offsets = offsets_of(np.array(list(map(len, runs))))
    return np.concatenate([(offsets + offsets.nbytes).view(np.uint8), *runs])


def unpack(part: Array, first_row: int, rows: int) -> Labels | None:
    if not len(part):
        return None
    (first, skipped), end = divmod(first_row, RUN_ROWS), -(-(first_row + rows) // RUN_ROWS)
    ends = itertools.pairwise(part[8 * first : 8 * (end + 1)].view(np.int64).tolist())
    runs = [Heads.unpack(part[slice(*own)], is_text=True).labels for own in ends]
    return Labels.concatenate(runs).slice(skipped, skipped + rows)


def unpacked_bytes(part: Array) -> int:
    starts = part[: part[:8].view(np.int64)[0]].view(np.int64)[:-1].tolist() if len(part) else []
    return sum(Heads.unpacked_bytes(part[start:]) for start in starts)


def repacked(index: Index, column: int, listed: Array, codes: list[Array], pool: Pool) -> list[Page]:
    """Each tile's part, from a file in format 1: from its list of long keys, and each tile's packed codes."""

    def codes_by_tile() -> Iterator[Array]:
        for part, entry, rows in zip(
            codes, index.parts(column).tolist(), index.tiles["rows"].tolist(), strict=True
        ):
            yield columns.each(columns.unpack(columns.described(part, 0, *entry[2:]), rows), rows)

    writer, pages = Writer(pool), []
    for keys in from_list(listed, codes_by_tile):
        pages.append(page := Page(pack(keys)))
        if pool.has_disk and page.size:
            with contextlib.suppress(SpillError):
                writer.spill([page])
    return pages


def from_list(listed: Array, codes_by_tile: Callable[[], Iterable[Array]]) -> Iterator[Labels]:
    """Each tile's keys. The list is unpacked only as far as they reach, and those that recur are kept."""
    ends, recurring = [0], []
    for codes in codes_by_tile():
        recurring.append(np.unique(codes[codes < ends[-1]]))
        ends.append(max(ends[-1], int(codes.max()) + 1))
    kept_codes, kept = np.unique(np.concatenate(recurring)), or_blank(None, 0)
    for codes, first, run in zip(codes_by_tile(), ends, texts_in_runs(listed, ends), strict=False):
        places = np.where(codes < first, kept_codes.searchsorted(codes), len(kept) + codes - first)
        yield Labels.concatenate([kept, run]).take(places)
        own = kept_codes[len(kept) : kept_codes.searchsorted(first + len(run))]
        kept = Labels.concatenate([kept, run.take(own - first)])
