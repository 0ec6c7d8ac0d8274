"""Makes a loaded job's dictionaries again from its input, when every copy of one is out of reach.

Labels are numbered by their hashes, so the same input gives the same bytes, and the job's blocks and versions
keep their meaning. Nothing else is taken. The holders may only be late, so then the job waits for them.
"""

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.core.records import Inputs, JobRecord, Layout
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.epochs import durability
from elastic_cp.protocol.epochs.view import Recover, Stall, View
from elastic_cp.protocol.listing.readers import check_readers, note_blind, readers
from elastic_cp.protocol.load import copies, load_steps, room, sums
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.train.epoch_start import lost_labels, lost_version
from elastic_cp.protocol.train.live_center import may_be_kept
from elastic_cp.protocol.windows.versions import job_inputs


async def make_lost_labels(view: View, layout: Layout) -> None:
    """Ends the epoch, if there are any. The next one brings the blocks back, and need not read again."""
    if not (loss := lost_labels(view, layout)):
        return
    inputs = await job_inputs(view)
    try:
        try:
            made = await _from_input(view, layout, inputs)
        except Refused as refusal:
            if refusal.code == "unseen":
                await note_blind(view, inputs.sources, refusal)
                raise Recover(loss) from None
            raise InputError(str(refusal)) if refusal.code == "input" else refusal from None
    except (InputError, Stall) as error:
        reason = f"{loss}, and the input cannot take its place"
        raise Stall(reason, quote=f"{reason} ({error})") from None

    def commit(record: JobRecord) -> JobRecord:
        assert record.layout is not None
        record = replace(record, layout=replace(record.layout, dictionaries=made), waited_in=record.epoch)
        return view.writer.noted(record, "made the lost labels again from the input")

    await view.writer.write(commit)
    raise Recover


async def _from_input(view: View, layout: Layout, inputs: Inputs) -> Folder:
    await check_readers(view, inputs.sources)
    for source in () if layout.grid.in_hash_order else inputs.sources:
        readers(view, source)
    await copies.place_blocks(view, layout)
    if room.building_in_turn(view, layout.memory):
        raise Stall("too few nodes are left to read all of it at once")
    twice = [replace(each, kept=each.kept + each.building) for each in layout.memory]
    if not (lost_version(view) or (may_be_kept(view) and room.all_fits(view, twice))):
        # The workers' rows go with their blocks.
        await view.each(view.members, lambda _: m.FetchBlocks(view.epoch, {}))
    await load_steps.fill_again(view, inputs, layout.grid, range(layout.grid.blocks))
    made, summed = await both(
        load_steps.make_labels(view, layout.sharding, layout.dictionaries),
        sums.save(view, load_steps.labels_path(view), layout.sharding.count),
    )
    return await durability.secured(view, load_steps.with_sums(view, made.dictionaries, summed))
