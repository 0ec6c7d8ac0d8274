"""Refuses an add that brings a second spelling of a label or a key, as a fit of all the files would."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.changes.verdicts import cut_times, lost_zeros, speller
from elastic_cp.protocol.changes.verdicts.stored_ranges import Add, ask_ranges
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.epochs.handouts import hand_out
from elastic_cp.protocol.epochs.view import View
from elastic_cp.tensor.labelling.numerals import of_key
from elastic_cp.tensor.labelling.pairs import PROBES_AT_HAND, Probes, Search, searches
from elastic_cp.tensor.labelling.spellings import TWO_SPELLINGS
from elastic_cp.tensor.labelling.styles import FULL_CLOCK, SHORT_CLOCK
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import Mode, Schema, Seen
from elastic_cp.tensor.stored.columns import stored_form

FEWEST_PROBES = 64


async def stored_signs(
    view: View, dataset: DatasetRecord, form: RowFormat, nodes: Sequence[Member] = ()
) -> Seen:
    """For a dataset whose readers did not report them all."""
    found = await ask_ranges(view, dataset.tile_files, form, speller.ShowSigns, nodes)
    return Seen(numerals=frozenset().union(*found))


async def with_stored_clocks(view: View, dataset: DatasetRecord, schema: Schema, has_signs: bool) -> Schema:
    """Before the seventh edition, a key's times of day were stored as they were written."""
    options, seen = view.spec.options, dataset.seen
    clocks = {mode.sources[-1].lower() for mode in schema.modes if mode.clock_column or mode.undated}
    due = [own for own in schema.key if own.kind == "text" and own.source.lower() in clocks]
    if not (due and dataset.schema) or options.spelling_edition >= 7 or options.exact_labels:
        return schema
    form = stored_form(dataset.schema, dataset.long_mode, len(nodes := view.workers), 0, 0)
    if not has_signs:
        seen |= await stored_signs(view, dataset, form, nodes)

    async def spelled(at: int, column: Mode) -> Mode:
        """If the stored keys have both spellings, new ones stay as they are written."""
        styles = {own.style for own in seen.numerals if own.mode == of_key(column) and own.style}
        if column not in due or column.pads_hours or column.unpads_hours:
            return column
        if styles - {FULL_CLOCK} != {SHORT_CLOCK}:
            return replace(column, pads_hours=styles == {FULL_CLOCK})
        padded = await ask_ranges(view, dataset.tile_files, form, speller.FindPaddedHours, nodes)
        return replace(column, unpads_hours=not any(at in own for own in padded))

    return replace(schema, key=tuple([await spelled(*own) for own in enumerate(schema.key)]))


async def refuse_two_spellings(view: View, add: Add) -> None:
    """The nodes search the rows of the next version, if the signs of its files allow a pair."""
    before, after, plan, *_ = add
    due = searches(plan.form.schema, after.seen, max(FEWEST_PROBES, PROBES_AT_HAND // plan.form.grid.blocks))
    with advice_for_later_adds(before):
        await _search(view, after, plan.form, [search for search in due if not search.tick])
    for search in (search for search in due if search.tick):
        await cut_times.refuse(view, add, search)
    if not view.spec.options.allow_overlap:
        await lost_zeros.refuse(view, add)


@contextmanager
def advice_for_later_adds(dataset: DatasetRecord) -> Iterator[None]:
    """Only the first may give the options that a fit is advised to."""
    try:
        yield
    except (InputError, Refused) as error:
        pair, is_about_spellings, rest = str(error).partition(TWO_SPELLINGS)
        if not (is_about_spellings and dataset.exists):
            raise
        joining = ", or with --strip-zeros to join them" if "--strip-zeros" in rest else ""
        raise InputError(
            f"{pair}may be the same ids. Write the new files as the earlier ones; or, if the dataset "
            "has both already, remove one with `dataset erase --exact-labels`; or begin a new dataset with "
            f"--exact-labels to keep them apart{joining}"
        ) from None


async def _search(view: View, dataset: DatasetRecord, form: RowFormat, due: list[Search]) -> None:
    probes: tuple[Probes, ...] = ()
    for step, own in enumerate([due, [search for search in due if search.mode is not None]]):
        if own:
            common = await hand_out(view, view.blocks, speller.Sought(tuple(own), probes))
            request = partial(speller.SearchSpellings, step=step, sought=common)
            found = await ask_ranges(view, dataset.tile_files, form, request)
            probes = await view.cluster.host.threads.compute(partial(speller.merged, found))
