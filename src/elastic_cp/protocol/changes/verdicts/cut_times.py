"""Refuses an add after which a dataset would hold one key both with its seconds and without.

Rules:
- A file is coarse if all its keys' times are whole ticks. Its key and another of the same tick are a pair.
- Only pairs with a row of this add are judged, since the others have been.
- As in a fit, a key that a precise file has too is no pair. That row may have been superseded, so it is
  sought in the add's files and in the version before.
"""

from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.changes.notes import Added
from elastic_cp.protocol.changes.verdicts.speller import merged, visit_cells
from elastic_cp.protocol.changes.verdicts.stored_ranges import Add, OfRange, ask_ranges
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.epochs.handouts import Handout, hand_out, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load.spellings import not_vouched_for
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.pairs import Doubt, Probes, Search


class ShowPrecision(Request[np.ndarray], OfRange, frozen=True):
    """For each added file, a bit: whether some of its keys' times are finer than the doubt's tick."""

    doubt: Doubt
    added: int


class CutKeys(msgspec.Struct, frozen=True):
    search: Search
    are_precise: np.ndarray
    are_new: np.ndarray
    """Each has a bit for every added file."""
    probes: Probes | None = None


class FindCutKeys(Request[list[Probes]], OfRange, frozen=True):
    """The coarse keys of pairs: of new files, and of earlier ones. Or first, the probes that are stored."""

    sought: Handout


async def refuse(view: View, add: Add, search: Search) -> None:
    (before, after, plan, inputs, earlier), compute = add, view.cluster.host.threads.compute

    async def find(dataset: DatasetRecord, sought: CutKeys) -> tuple[Probes, ...]:
        request = partial(FindCutKeys, sought=await hand_out(view, view.blocks, sought))
        return await compute(partial(merged, await ask_ranges(view, dataset.tile_files, plan.form, request)))

    is_new = np.bincount(plan.file_of_piece, minlength=len(earlier)) > 0
    request = partial(ShowPrecision, doubt=search.doubts[0], added=len(is_new))
    shown = await ask_ranges(view, after.tile_files, plan.form, request)
    are_precise = await compute(lambda: _with_lone_corrections(np.bitwise_or.reduce(shown), earlier))
    of_new, of_earlier = await find(after, sought := CutKeys(search, are_precise, np.packbits(is_new)))
    if of_new.hashes:
        of_new -= (await find(before, replace(sought, probes=of_new)))[0]
    if (await not_vouched_for(view, inputs, search, of_new | of_earlier)).hashes:
        raise search.cut_times()


def _with_lone_corrections(are_precise: Array, files: Sequence[Added]) -> Array:
    """A file whose only row has superseded a precise file's is precise too."""
    bits = np.unpackbits(are_precise)
    rivals = (rival for at, own in enumerate(files) if bits[at] for rival in own.lost_to or ())
    bits[[rival for rival in rivals if files[rival].file.rows == 1]] = 1
    return np.packbits(bits)


async def show_precision(session: Session, parts: Parts, request: ShowPrecision) -> np.ndarray:
    is_precise, doubt = np.zeros(request.added, np.bool_), request.doubt

    def look(_: int | None, cells: Sequence[pa.Array]) -> None:
        is_precise[as_numpy(cells[-1])[as_numpy(cells[doubt.column]) % doubt.tick != 0]] = True

    await visit_cells(session, parts, request, [None], look)
    return np.packbits(is_precise)


async def find_cut_keys(session: Session, parts: Parts, request: FindCutKeys) -> list[Probes]:
    sought, found = await received(session, request.sought, CutKeys), [Probes(), Probes()]
    search = sought.search

    def look(_: int | None, cells: Sequence[pa.Array]) -> None:
        def keys(are_taken: Array) -> list[pa.Array]:
            return [own.filter(as_arrow(are_taken)) for own in cells[:-1]]

        if sought.probes:
            found[0] |= search.found(sought.probes, cells[:-1])
            return
        is_precise, is_new = (
            np.unpackbits(bits)[as_numpy(cells[-1])] == 1 for bits in (sought.are_precise, sought.are_new)
        )
        for at, (is_ours, is_theirs) in enumerate([(is_new, is_precise), (~is_new, is_precise & is_new)]):
            if (is_coarse := is_ours & ~is_precise).any() and is_theirs.any():
                probes = replace(search, most=len(is_new)).collect(keys(is_coarse))
                if (paired := search.respelled(probes, keys(is_theirs))).hashes:
                    found[at] |= paired - search.found(paired, keys(is_precise))

    await visit_cells(session, parts, request, [None], look)
    return found
