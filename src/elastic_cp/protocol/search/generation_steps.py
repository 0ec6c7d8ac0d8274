"""The coordinator's side of the search: generations of trials, whose best models are stored.

Each generation ends with a write to the ledger, and the survivors' trials run on into the next epoch. So a
failure costs the lost searcher's trial. The winner is stored as a warm start's rows are, and the owners start
from it in the same way. A tiny job keeps its models in memory, for as long as it defers its writes.
"""

import asyncio
import functools
import itertools
import math
from collections.abc import Awaitable, Sequence
from typing import TypeVar

from msgspec.structs import replace

from elastic_cp.model.control.quorum import Quorum
from elastic_cp.model.search import continuation, samples, tournament
from elastic_cp.model.search.earlier import CUT_SHORT
from elastic_cp.model.search.tournament import Standings, Trial, Winner
from elastic_cp.model.training.budget import share_after_search
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.mesh import MOST_DIRECT_NODES
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Found, JobRecord, Layout
from elastic_cp.protocol.core.stored import Folder
from elastic_cp.protocol.core.tasks import abandon, both, every, now
from elastic_cp.protocol.epochs.time_shares import left_but_for_s
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.search import messages as m
from elastic_cp.protocol.search import stand_ins, teams
from elastic_cp.protocol.search.teams import Searcher
from elastic_cp.protocol.search.warm_rows import located_pieces
from elastic_cp.protocol.storage.messages import Located

T = TypeVar("T")

GRACE = 0.1
"""A late trial is only one of many, where a late block holds up a part of the center."""


def is_due(view: View, layout: Layout) -> bool:
    """Also where every copy of what it found is lost, since nobody has seen that yet."""
    record = view.writer.record
    return (samples.is_searched(layout.problem) or layout.problem.warm) and not (
        record.latest or _found(view, record.rank).standings.done
    )


def starting_rows(view: View) -> Folder | None:
    """What the center's shared rows begin as, before the rank's first version."""
    found, warm = _found(view, view.writer.record.rank), view.writer.record.warm_start
    return found.models[0] if found.models else warm.rows if warm else None


def shared_dictionaries(view: View, layout: Layout) -> tuple[Located, ...]:
    """The labels of each mode but the slice mode."""
    return tuple(
        view.inventory.locate(layout.dictionaries, shard)
        for shard in range(layout.sharding.count)
        if set(layout.sharding.modes_of(shard)) - {layout.problem.slice_mode}
    )


async def check(view: View, layout: Layout) -> Found:
    """Of a warm start, in the epoch that has built the blocks."""
    (blocks_back := asyncio.Event()).set()
    (searchers,) = teams.choose(view, layout.problem.shape, [layout.problem.settings.rank])
    return await _continue(view, layout, searchers, blocks_back)


async def search(
    view: View, layout: Layout, blocks_back: asyncio.Event, checked: Awaitable[Found] | None = None
) -> None:
    """For every rank that is yet to be trained. A team that has ended one search takes the next.

    Under a time limit it is only for the rank under way, since the others have their own shares of the time.
    Only a searcher that has yet to gather its samples waits for `blocks_back`. A warm start may have been
    `checked` already.
    """
    if checked and (await checked).standings.done:  # Its caller notes that, and no node has a trial to end.
        return
    record = view.writer.record
    ranks = record.ranks if view.spec.time_limit_s is None else (record.rank,)
    due = [rank for rank in ranks if rank >= record.rank and not _found(view, rank).standings.done]
    waiting = iter(due)

    async def work(team: list[Searcher]) -> None:
        for rank in waiting:
            await _search(view, layout.at_rank(rank), team, blocks_back, checked)

    await every(map(work, teams.choose(view, layout.problem.shape, due)))


async def _search(
    view: View,
    layout: Layout,
    searchers: list[Searcher],
    blocks_back: asyncio.Event,
    checked: Awaitable[Found] | None,
) -> None:
    rank, nodes = layout.problem.settings.rank, [each.node for each in searchers]
    quorum, found = Quorum(len(searchers), GRACE), _found(view, rank)

    def commit(record: JobRecord) -> JobRecord:
        # After a failure, a generation shows that the job is not what keeps crashing the nodes.
        waited_in = record.epoch if record.epoch > layout.epoch else record.waited_in
        return replace(record, searches=record.searches | {rank: found}, waited_in=waited_in)

    async def save() -> None:
        nonlocal found
        view.unsaved_search = found if view.writer.deferral.lasts else None
        if view.unsaved_search is None:
            found = replace(found, models=tuple(await every(_saved(view, each) for each in found.models)))
            await view.writer.write(commit)

    if layout.problem.warm and not found.standings.generations:
        checking = checked or _continue(view, layout, searchers, blocks_back)
        found = replace(await checking, absent=found.absent)
    if not found.standings.done and (absent := stand_ins.to_do_without(view, nodes, rank, found)):
        found = replace(found, absent=absent)
        await view.writer.write(lambda record: replace(record, searches=record.searches | {rank: found}))
    while not found.standings.done:
        found = await _generation(view, layout, searchers, quorum, blocks_back, found)
        if found.standings.done or _time_left_s(view, layout) == 0:
            break
        await save()
    with_samples = [*nodes, *(node for node, opened in view.opened.items() if rank in opened.trials)]
    is_cut = _time_left_s(view, layout) == 0 and found.standings.generations > 0
    found = replace(found, standings=replace(found.standings, done=True), models=found.models[:1])
    if is_cut:
        text = f"rank {rank}: {CUT_SHORT}"
        await view.writer.write_soon(lambda record: view.writer.noted(record, text))
    await both(view.each(with_samples, lambda _: m.EndSearch(view.epoch, rank)), save())


async def _saved(view: View, model: Folder) -> Folder:
    """The model on two machines, if it was only in a searcher's memory."""
    if len(holders := model.files[0].holders) > 1:
        return model
    request = m.SaveTrial(view.epoch, view.inventory.locate(model, 0), f"{model.path}-saved/0")
    stored = await view.call(view.by_id[holders[0]], request)
    await view.confirm(set(stored.holders))
    return view.folder(f"{model.path}-saved", [{0: stored}])


async def _continue(
    view: View, layout: Layout, searchers: list[Searcher], blocks_back: asyncio.Event
) -> Found:
    """Counts the earlier patterns. That is the end, unless a search may find better ones."""
    warm, earlier, problem = view.writer.record.warm_start, view.spec.earlier, layout.problem
    assert warm is not None
    rows = view.inventory.locate(warm.rows, 0)
    count = max(1, problem.totals.nnz // samples.LEAST_COUNTED) if earlier else 1
    searchers = searchers[: min(count, len(view.blocks))]
    rescaling = layout.rescaling(earlier)
    by_searcher = samples.counting_cuts(problem, layout.alike, [each.block for each in searchers])
    if {cut.block for cuts in by_searcher for cut in cuts}.intersection(stand_ins.away(view)):
        await blocks_back.wait()
    settings = functools.partial(_setting, view, layout, shared_dictionaries(view, layout))
    calls = [
        view.call(node, m.Continue(view.epoch, settings(node, cuts, ()), rows, earlier, rescaling))
        for (node, _), cuts in zip(searchers, by_searcher, strict=True)
    ]
    if layout.alike and problem.totals.nnz > samples.COUNTED:  # Any of the samples stand for the tensor.
        replies = list((await _most_of(calls, Quorum(len(calls), GRACE))).values())
    else:
        replies = await every(calls)
    terms = [term for term in replies if term]
    counts, changed = continuation.judge(problem, earlier, terms) if earlier and terms else ((), True)
    return Found(Standings(done=not (changed and samples.is_searched(problem))), counts=counts)


def _found(view: View, rank: int) -> Found:
    found = view.unsaved_search or view.writer.record.searches.get(rank, Found())
    return found if all(map(view.inventory.can_read, found.models)) else Found()


def _time_left_s(view: View, layout: Layout) -> float | None:
    return left_but_for_s(view, share_after_search(layout.problem))


def _trials(view: View, layout: Layout, searchers: list[Searcher], standings: Standings) -> list[Trial]:
    """A searcher that began a trial of this generation in an earlier epoch goes on with it."""
    begun, parents = {}, (None, *range(len(standings.kept)))
    for searcher in searchers:
        trial = view.opened[searcher.node].trials.get(layout.problem.settings.rank)
        if trial and trial.generation == standings.generations and trial.parent in parents:
            begun[trial.seed] = searcher, trial
    by_searcher, chosen = (
        dict(begun.values()),
        tournament.choose_trials(layout.problem, standings, len(searchers)),
    )
    others = (trial for trial in chosen if trial.seed not in begun)
    return [by_searcher.get(each) or next(others) for each in searchers]


async def _generation(
    view: View,
    layout: Layout,
    searchers: list[Searcher],
    quorum: Quorum,
    blocks_back: asyncio.Event,
    found: Found,
) -> Found:
    standings, warm = found.standings, view.writer.record.warm_start
    trials, dictionaries = _trials(view, layout, searchers, standings), shared_dictionaries(view, layout)

    async def run(searcher: Searcher, trial: Trial) -> float:
        node, block = searcher
        has_samples = layout.problem.settings.rank in view.opened[node].trials
        if not (has_samples or stand_ins.suffice(view, found.absent)):
            await blocks_back.wait()
        parent = (warm.rows if warm else None) if trial.parent is None else found.models[trial.parent]
        located = view.inventory.locate(parent, 0) if parent else None
        far = [each for each, holder in enumerate(view.blocks) if holder.zone != node.zone]
        own = samples.training_cuts(layout.problem, layout.alike, block, far)
        common = samples.validation_cuts(layout.problem, layout.alike)
        own, common = (stand_ins.put_in(cuts, found.absent, len(view.blocks)) for cuts in (own, common))
        setting = _setting(view, layout, dictionaries, node, own, common)
        request = m.RunTrial(
            view.epoch, standings.generations, trial, located, setting, _time_left_s(view, layout)
        )
        return await view.call(node, request)

    running = [run(searcher, trial) for searcher, trial in zip(searchers, trials, strict=True)]
    if warm and not standings.kept:
        # The quickest to finish scores the earlier result, so that no slow node is waited for.
        scores = await _most_of(running, quorum)
        earlier = await run(searchers[next(iter(scores))], Trial(0, None, 0.0))
        earlier = continuation.score_to_beat(earlier, view.spec.earlier, found.counts)
    else:
        scores, earlier = await _most_of(running, quorum), None
    outcomes = {searcher: (trials[searcher], score) for searcher, score in scores.items()}
    standings, winners = tournament.judge(tournament.budget_of(layout.problem), standings, outcomes, earlier)

    in_memory = view.writer.deferral.lasts

    async def keep(searcher: int) -> Folder:
        rank, generation = layout.problem.settings.rank, found.standings.generations
        path = stored_format.folder_path(
            view.epoch, stored_format.LAST_STEP, f"found-{rank}-{generation}-{searcher}"
        )
        request = m.KeepTrial(view.epoch, rank, f"{path}/0", in_memory)
        return view.folder(path, [{0: await view.call(searchers[searcher].node, request)}])

    def model(winner: Winner) -> Folder:
        if winner.searcher is None:
            assert winner.earlier is not None
            return found.models[winner.earlier]
        return kept[winner.searcher]

    wanted = sorted(each.searcher for each in winners if each.searcher is not None)
    kept = dict(zip(wanted, await every(map(keep, wanted)), strict=True))
    if not in_memory:
        await view.confirm({holder for folder in kept.values() for holder in folder.files[0].holders})
    return replace(found, standings=standings, models=tuple(map(model, winners)))


def _setting(
    view: View,
    layout: Layout,
    dictionaries: tuple[Located, ...],
    searcher: Member,
    training: tuple[samples.Cut, ...],
    validation: tuple[samples.Cut, ...],
) -> m.SearchSetting:
    sources = {cut.block: view.blocks[cut.block] for cut in (*training, *validation)}
    common = sorted({cut.block for cut in (*training, *validation) if cut.for_all})
    return m.SearchSetting(
        problem=layout.problem,
        schema=layout.schema,
        layer_sizes=layout.layer_sizes,
        dictionaries=dictionaries,
        warm_pieces=located_pieces(view),
        alike=layout.alike,
        training=training,
        validation=validation,
        addresses={source: node.address for source, node in sources.items()},
        distant=frozenset(source for source, node in sources.items() if node.host != searcher.host),
        relays=_relays(view, searcher, common),
    )


def _relays(view: View, searcher: Member, blocks: list[int]) -> dict[int, str]:
    """An excerpt enters a zone once. Without zones, those of many blocks take the mesh's open connections."""
    if not searcher.zone and len(blocks) > MOST_DIRECT_NODES:
        hops = {block: view.mesh.next_hop(searcher.address, view.blocks[block].address) for block in blocks}
        return {block: hop for block, hop in hops.items() if hop != view.blocks[block].address}
    far = (block for block in blocks if view.blocks[block].zone != searcher.zone)
    near = (node.address for node in view.blocks if node.zone == searcher.zone)
    return dict(zip(far, itertools.cycle(near)))


async def _most_of(work: Sequence[Awaitable[T]], quorum: Quorum) -> dict[int, T]:
    """The outcomes of those that end in time, in the order in which they did."""
    tasks = {asyncio.ensure_future(each): index for index, each in enumerate(work)}
    outcomes: dict[int, T] = {}
    quorum.begin(now())
    try:
        while (wait_s := quorum.close_at(outcomes, now()) - now()) > 0:
            timeout_s = None if wait_s == math.inf else wait_s
            ended, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            for task in sorted(ended, key=tasks.__getitem__):
                outcomes[tasks.pop(task)] = task.result()
    finally:
        for task in tasks:
            abandon(task)
    quorum.close(dict.fromkeys(outcomes, 1.0), now())
    return outcomes
