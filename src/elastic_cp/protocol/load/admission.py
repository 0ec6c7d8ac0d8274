"""Whether the tensor that was loaded can be fitted, and with which epsilon."""

from collections.abc import AsyncIterator, Callable
from functools import partial

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.messages import Get
from elastic_cp.tensor.labelling.dictionary import Dictionary
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.pairs import PROBES_AT_HAND, Probes, searches
from elastic_cp.tensor.source import Schema, Seen


async def admitted(
    view: View, problem: Problem, schema: Schema, dictionaries: Folder, dark_cells: int
) -> Problem:
    loss, totals = loss_named(problem.settings.loss), problem.totals
    loss.check_tensor(problem.shape, totals, dark_cells)
    if loss.is_swamped(totals):
        labels = await _labels_holding(view, dictionaries, totals.absolute / 2)
        cell = ", ".join(f"{mode.name} {labels[index]!r}" for index, mode in enumerate(schema.modes))
        raise InputError(
            f"the cell at {cell} holds {totals.largest:g}, and the other {totals.nnz - 1:,} together "
            f"{totals.absolute - totals.largest:.3g}; beside it the {loss.name} loss cannot fit them. "
            "Correct that cell or leave it out"
        )
    return replace(problem, epsilon=loss.epsilon_for(problem.shape, totals), sampling="strata")


async def refuse_two_spellings(view: View, schema: Schema, seen: Seen, dictionaries: Folder) -> None:
    async def labels() -> AsyncIterator[tuple[int, Labels]]:
        for shard in range(len(dictionaries.files)):
            for own in (await _fetch(view, dictionaries, shard)).labels.items():
                yield own

    await refuse_pairs_among(view, schema, seen, labels)


async def refuse_pairs_among(
    view: View, schema: Schema, seen: Seen, fetch: Callable[[], AsyncIterator[tuple[int, Labels]]]
) -> None:
    """Fetches the modes' labels, in parts, only if what the readers saw allows two spellings of one."""
    by_mode = {
        search.mode: search for search in searches(schema, seen, PROBES_AT_HAND) if search.mode is not None
    }
    probes, compute = dict.fromkeys(by_mode, Probes()), view.cluster.host.threads.compute

    def collect(mode: int, labels: Labels) -> None:
        probes[mode] |= by_mode[mode].collect([labels.to_arrow()])

    def refuse(mode: int, labels: Labels) -> None:
        by_mode[mode].refuse(probes[mode], [labels.to_arrow()])

    for step in (collect, refuse) if by_mode else ():
        async for mode, labels in fetch():
            if mode in by_mode:
                await compute(partial(step, mode, labels))


async def _fetch(view: View, dictionaries: Folder, shard: int) -> Dictionary:
    name, stored = dictionaries.name(shard), dictionaries.files[shard]
    data = await view.call(view.by_id[stored.holders[0]], Get(name, stored.checksum))
    return stored_format.unpack(data, Dictionary)


async def _labels_holding(view: View, dictionaries: Folder, least: float) -> dict[int, object]:
    """By mode, a label whose margin is above `least`."""
    found = {}
    for shard in range(len(dictionaries.files)):
        dictionary = await _fetch(view, dictionaries, shard)
        for mode, margins in dictionary.margins.items():
            for label in dictionary.labels[mode].take((margins > least).nonzero()[0]).to_list():
                found[mode] = label
    return found
