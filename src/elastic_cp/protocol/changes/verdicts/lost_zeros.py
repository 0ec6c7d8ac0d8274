"""Refuses a file that has `7` and no leading zero at all, in a dataset where `07` and `7` are two labels.

A spreadsheet may have made one of the two, so a fit of the files refuses it too.
"""

from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.verdicts.speller import SearchSpellings, Sought, merged
from elastic_cp.protocol.changes.verdicts.stored_ranges import Add, Cuts, OfRange, ask_ranges, visit_rows
from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.epochs.handouts import Handout, hand_out, received
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import shuffle_steps
from elastic_cp.protocol.windows.parts import Parts
from elastic_cp.tensor.arrays import as_numpy
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.pairs import Doubt, Search, keeps_zeros_apart
from elastic_cp.tensor.labelling.spellings import without_idle_zeros
from elastic_cp.tensor.source import Mode, Seen
from elastic_cp.tensor.stored.columns import FILE, columns_of, each

_PADDED = "^0[0-9]+$"
_HAS_ZEROS = np.iinfo(np.uint16).max


class ShowZeros(Request[np.ndarray], OfRange, frozen=True):
    """For each added file: `_HAS_ZEROS`, or the place from 1 of a padded label that it has bare, or 0."""

    mode: int
    padded: Handout
    added: tuple[int, int]
    """The range of the files that are asked about."""


async def refuse(view: View, add: Add) -> None:
    """Earlier files are judged only by the add that first shows two such labels."""
    (before, after, plan, _, earlier), form = add, add.plan.form
    end = int(plan.file_of_piece.max()) + 1
    for number, mode in enumerate(form.schema.modes):
        if end <= len(earlier) or not _may_have_lost_zeros(mode, after.seen):
            continue
        were_apart = before.schema and keeps_zeros_apart([before.schema.modes[number]], before.seen)
        first = len(earlier) if were_apart else 0
        sought = Handout.enclosing(Sought((Search(number, (Doubt(0, mode.source, (_PADDED,)),)),), ()))
        search = partial(SearchSpellings, step=0, sought=sought)
        found = await ask_ranges(view, after.tile_files, form, search)
        (probes,) = await view.cluster.host.threads.compute(partial(merged, found))
        for padded in probes.cells:
            common = await hand_out(view, view.blocks, padded)
            request = partial(ShowZeros, mode=number, padded=common, added=(first, end))
            files = [own for own in after.tile_files if own.inputs[1] > first]
            places = np.max(await ask_ranges(view, files, form, request), axis=0) % _HAS_ZEROS
            for at in np.flatnonzero(places)[:1].tolist():
                label = str(padded.to_list()[places[at] - 1])
                raise InputError(
                    f"column {mode.source!r}: dataset {after.name} would have {label!r} and "
                    f"{label.lstrip('0') or '0'!r}, but {_name(first + at, add)} has no "
                    "leading zeros at all, so it may have lost them. Write them as the other files do, or "
                    "say --allow-overlap if its labels are right"
                )


async def show_zeros(session: Session, parts: Parts, request: ShowZeros) -> np.ndarray:
    bare = without_idle_zeros((await received(session, request.padded, Labels)).to_arrow().cast(pa.string()))
    places = np.zeros(request.added[1], np.uint16)
    name, columns = request.form.schema.modes[request.mode].name, columns_of(request.form)
    listed = [at for at, own in enumerate(columns) if own.role == "label" and own.name == name]

    def note(cuts: Cuts) -> None:
        for file, cut in cuts:
            texts = (file.lists[listed[0]] if listed else cut.labels).to_arrow().cast(pa.string())
            own = (as_numpy(pc.index_in(texts, bare).fill_null(-1)) + 1).astype(np.uint16)
            own[as_numpy(pc.match_substring_regex(texts, _PADDED))] = _HAS_ZEROS
            own = own[each(cut.numbers(listed[0]), cut.size)] if listed else np.repeat(own, cut.lengths)
            np.maximum.at(places, each(cut.numbers(FILE), cut.size), own)

    await visit_rows(session, parts, request, [*listed, FILE], note)
    return places[request.added[0] :]


def _may_have_lost_zeros(mode: Mode, seen: Seen) -> bool:
    signs = [own for own in seen.numerals if own.mode == mode.name and own.shortest]
    longest = max((own.longest_padded for own in signs), default=0)
    is_bare = any(own.shortest < longest and not own.longest_padded for own in signs)
    return is_bare and keeps_zeros_apart([mode], seen)


def _name(number: int, add: Add) -> str:
    if number < len(add.earlier):
        return add.earlier[number].name(number)
    source, _ = shuffle_steps.pieces_of(add.inputs)[int(np.argmax(add.plan.file_of_piece == number))]
    return source.file.path
