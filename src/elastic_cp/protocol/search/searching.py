"""The coordinator's side of the search: generations of trials, whose best models are stored.

Each generation ends with a write to the ledger, so a failure costs one generation at most. The winner is
stored as a warm start's rows are, and the owners start from it in the same way.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Sequence

from msgspec.structs import replace

from elastic_cp.model.control.quorum import Quorum
from elastic_cp.model.search import samples, tournament
from elastic_cp.model.search.tournament import Trial, Winner
from elastic_cp.protocol.core import messages as m
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Folder, Found, JobRecord, Layout
from elastic_cp.protocol.core.tasks import abandon, every, now
from elastic_cp.protocol.epochs.view import View


def is_due(view: View, layout: Layout) -> bool:
    """Also where every copy of what it found is lost, since nobody has seen that yet."""
    return not (view.writer.record.latest or layout.problem.assigning or _found(view).standings.done)


def starting_rows(view: View) -> Folder | None:
    """What the center's shared rows begin as, before the first version."""
    found, warm = _found(view), view.writer.record.warm_start
    return found.models[0] if found.models else warm.rows if warm else None


async def search(view: View, layout: Layout) -> None:
    searchers = _choose_searchers(view)
    quorum, found = Quorum(len(searchers)), _found(view)
    while not found.standings.done:
        found = await _generation(view, layout, searchers, quorum, found)
        limit_s = view.spec.time_limit_s
        if limit_s is not None and view.writer.seconds() >= limit_s:
            found = replace(found, standings=replace(found.standings, done=True))

        def commit(record: JobRecord, found: Found = found) -> JobRecord:
            # After a failure, a generation shows that the job is not what keeps crashing the nodes.
            waited_in = record.epoch if record.epoch > layout.epoch else record.waited_in
            return replace(record, found=found, waited_in=waited_in)

        await view.writer.write(commit)
    await view.each((view.blocks[block] for block in searchers), lambda _: m.EndSearch(view.epoch))


def _found(view: View) -> Found:
    found = view.writer.record.found
    return Found() if any(map(view.inventory.missing, found.models)) else found


def _choose_searchers(view: View) -> list[int]:
    """Their blocks: one a node and a core, spread over the layers, and the coordinator last."""
    count, me = len(view.blocks), view.cluster.host.me
    stride = math.ceil(count / tournament.MOST_SEARCHERS)
    order = sorted(range(count), key=lambda block: (view.blocks[block] == me, block % stride))
    chosen: dict[Member, int] = {}
    busy: Counter[str] = Counter()
    for block in order:
        node = view.blocks[block]
        if node not in chosen and busy[node.host] < view.opened[node].cores:
            chosen[node] = block
            busy[node.host] += 1
    return list(chosen.values())[: tournament.MOST_SEARCHERS]


async def _generation(
    view: View, layout: Layout, searchers: list[int], quorum: Quorum, found: Found
) -> Found:
    standings, warm = found.standings, view.writer.record.warm_start
    trials = tournament.choose_trials(layout.problem, standings, len(searchers))

    def run(block: int, trial: Trial) -> Awaitable[float]:
        parent = found.models[trial.parent] if trial.parent is not None else warm.rows if warm else None
        located = view.inventory.locate(parent, 0) if parent else None
        request = m.RunTrial(view.epoch, standings.generations, trial, located, _setting(view, layout, block))
        return view.call(view.blocks[block], request)

    running = [run(block, trial) for block, trial in zip(searchers, trials, strict=True)]
    if warm and not found.models:
        # The quickest to finish scores the earlier result, so that no slow node is waited for.
        scores = await _most_of(running, quorum)
        earlier = await run(searchers[next(iter(scores))], Trial(0, None, 0.0))
    else:
        scores, earlier = await _most_of(running, quorum), None
    outcomes = {searcher: (trials[searcher], score) for searcher, score in scores.items()}
    standings, winners = tournament.judge(standings, outcomes, earlier)

    async def keep(place: int, winner: Winner) -> Folder:
        if winner.searcher is None:
            assert winner.earlier is not None
            return found.models[winner.earlier]
        path = packing.folder_path(view.epoch, packing.LAST_STEP, f"found-{standings.generations}-{place}")
        request = m.KeepTrial(view.epoch, found.standings.generations, f"{path}/0")
        return view.folder(path, [{0: await view.call(view.blocks[searchers[winner.searcher]], request)}])

    if standings.done:
        standings, winners = replace(standings, kept=standings.kept[:1]), winners[:1]
    return Found(standings, tuple(await every(keep(*each) for each in enumerate(winners))))


def _setting(view: View, layout: Layout, block: int) -> m.SearchSetting:
    problem, sharding = layout.problem, layout.sharding
    alike = samples.are_alike(layout.block_entries, layout.grid.bounds is None)
    training, validation = (
        samples.training_cuts(problem, alike, block),
        samples.validation_cuts(problem, alike),
    )
    shards = [
        shard for shard in range(sharding.count) if set(sharding.modes_of(shard)) - {problem.slice_mode}
    ]
    return m.SearchSetting(
        problem=problem,
        schema=layout.schema,
        layer_sizes=layout.layer_sizes,
        dictionaries=tuple(view.inventory.locate(layout.dictionaries, shard) for shard in shards),
        alike=alike,
        training=training,
        validation=validation,
        addresses={cut.block: view.blocks[cut.block].address for cut in (*training, *validation)},
    )


async def _most_of(work: Sequence[Awaitable[float]], quorum: Quorum) -> dict[int, float]:
    """The outcomes of those that end in time, in the order in which they did."""
    tasks = {asyncio.ensure_future(each): index for index, each in enumerate(work)}
    outcomes: dict[int, float] = {}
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
