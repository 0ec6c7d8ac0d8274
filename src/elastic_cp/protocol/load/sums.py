"""The way of the blocks' sums by day and label into a job's stored files.

Each block sends its sums with its offer to one shard. That shard's owner adds them up in the order of the
blocks, and saves one file. These files follow the dictionaries in their folder, so they are committed,
copied, repaired, made again and deleted with them. An export adds them up.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from elastic_cp.model.block import Array
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.records import PUBLIC_NOTE, Layout, Spec
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import messages as m
from elastic_cp.tensor.layout.grid import Sharding
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.sums.tables import Sums, total
from elastic_cp.tensor.sums.tally import summed_modes


def with_sums(form: RowFormat, spec: Spec) -> RowFormat:
    """Rows that are stored or assigned make no result that could keep them."""
    if form.is_stored or spec.assigns:
        return form
    public = msgspec.json.decode(spec.notes.get(PUBLIC_NOTE, "[]"), type=list[str])
    summed = summed_modes(form.schema, form.grid.slice_mode, public)
    return msgspec.structs.replace(form, summed=summed, has_outages=spec.options.unknown is not None)


def shard_of(sharding: Sharding, block: int) -> int:
    """About as many shards take sums as each of them takes blocks, which keeps both steps of adding short."""
    shards = sharding.layer_shards(block, sharding.counts.index(min(sharding.counts)))
    return shards[block % min(len(shards), math.isqrt(math.prod(sharding.counts)))]


async def save(
    session: Session, request: m.SaveDictionaries, shard: int, packed: Sequence[Array]
) -> Stored | None:
    """On the shard's owner."""
    if not packed:
        return None
    sharding, blocks = request.sharding, math.prod(request.sharding.counts)

    def added() -> tuple[int, Sums]:
        earlier = {own for block in range(blocks) if (own := shard_of(sharding, block)) < shard}
        return sharding.count + len(earlier), total_of(packed, blocks).narrowed()

    index, sums = await session.threads.compute(added)
    return await session.save(f"{request.folder}/{index}", sums)


def total_of(packed: Iterable[Array], blocks: int) -> Sums:
    return total((stored_format.unpack(each, Sums) for each in packed), blocks)


def folder_with_sums(view: View, path: str, saved: Mapping[int, m.SavedDictionary]) -> Folder:
    shards = [saved[shard] for shard in sorted(saved)]
    files = [each.stored for each in shards] + [each.sums for each in shards if each.sums]
    return view.folder(path, [dict(enumerate(files))])


def files_of(layout: Layout) -> range:
    """In the folder of its dictionaries. A job that an earlier release loaded has none."""
    return range(layout.sharding.count, len(layout.dictionaries.files))
