"""Runs a whole fit in one process, with no network and a virtual clock."""

import heapq
import itertools
import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import msgspec
import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.control.controller import Controller, check_final
from elastic_cp.model.control.tally import Tallier
from elastic_cp.model.exchange import Plan, Proposal, Report, Verdict
from elastic_cp.model.losses import loss_named, loss_of
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.search import samples, tournament
from elastic_cp.model.search.held_rows import HeldRows
from elastic_cp.model.search.searcher import make_searcher
from elastic_cp.model.training.center import initial_rows, merge
from elastic_cp.model.training.replica import make_replica
from elastic_cp.model.training.touched_rows import thinned, touched_rows


class ToldController(Controller):
    """Takes each block's own report, which a cluster's nodes add up before it arrives."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._tally = Tallier()

    def step(self, reports, now):
        return super().step(self._tally(reports), now)


def narrowest(values):
    for kind in (np.uint8, np.uint16, np.float32):
        with np.errstate(invalid="ignore", over="ignore"):
            if np.array_equal(values.astype(kind), values):
                return values.astype(kind)
    return values.astype(np.float64)


def totals_of(values):
    wide, total = np.abs(values.astype(np.float64)), float(values.sum(dtype=np.float64))
    return Totals(len(values), total, float(wide.sum()), float(wide @ wide), float(wide.max(initial=0)))


class Partitioned:
    """Distinct coordinates, cut into the blocks of a grid. `rows[mode][layer]` lists a layer's indices."""

    def __init__(self, coords, values, shape, grid, slice_mode=0, ranges=False):
        self.ranges = ranges
        self.shape, self.grid, self.slice_mode = tuple(map(int, shape)), tuple(grid), slice_mode
        wide = np.abs(values.astype(np.float64))
        self.totals = totals_of(values)
        self.margins = [np.bincount(coords[:, mode], wide, size) for mode, size in enumerate(self.shape)]
        self.hashes, self.rows, places = [], [], []
        owner = np.zeros(len(values), np.int64)
        for mode, (size, layers) in enumerate(zip(self.shape, grid, strict=True)):
            hashes = np.random.default_rng(mode).integers(0, 2**64, size, dtype=np.uint64)
            layer = np.arange(size) * layers // size if ranges else (hashes % layers).astype(np.int64)
            by_hash = np.argsort(hashes)
            rows = [by_hash[layer[by_hash] == number] for number in range(layers)]
            place = np.empty(size, np.uint32)
            for members in rows:
                place[members] = np.arange(len(members))
            self.hashes.append(hashes)
            self.rows.append(rows)
            places.append(place[coords[:, mode]])
            owner = owner * layers + layer[coords[:, mode]]
        self.layers = list(itertools.product(*map(range, grid)))
        own = places.pop(slice_mode)
        order = np.argsort(owner * self.shape[slice_mode] + own, kind="stable")
        cuts = np.cumsum(np.bincount(owner, minlength=len(self.layers)))[:-1]
        self.blocks = []
        for layers, members in zip(self.layers, np.split(order, cuts), strict=True):
            sizes = tuple(len(self.rows[mode][layer]) for mode, layer in enumerate(layers))
            starts = np.cumsum([0, *np.bincount(own[members], minlength=sizes[slice_mode])])
            indices = np.stack([place[members] for place in places], axis=1)
            indices = indices.astype(np.uint16 if indices.max(initial=0) < 2**16 else np.uint32)
            self.blocks.append(Block(sizes, slice_mode, starts, indices, narrowest(values[members])))

    def problem(self, settings, warm=False):
        return Problem(
            settings=settings,
            shape=self.shape,
            grid=self.grid,
            slice_mode=self.slice_mode,
            totals=self.totals,
            warm=warm,
            epsilon=loss_named(settings.loss).epsilon_for(self.shape, self.totals),
            sampling="strata",
        )

    def block_margins(self, index):
        return [self.margins[mode][self.rows[mode][layer]] for mode, layer in enumerate(self.layers[index])]


def sample(tensor, problem, alike, cuts):
    def excerpt(cut):
        margins = tensor.block_margins(cut.block)
        return cut, samples.excerpt(problem, tensor.blocks[cut.block], margins, cut)

    layer_sizes = [[len(rows) for rows in layers] for layers in tensor.rows]
    return samples.assemble(problem, layer_sizes, alike, list(map(excerpt, cuts)))


def search(tensor, problem, earlier=None, searchers=4, run_all=map):
    """The factors that a search finds, by index and with None for the slice mode, and its standings."""
    modes = [mode for mode in range(len(tensor.shape)) if mode != tensor.slice_mode]
    orders = [np.concatenate(tensor.rows[mode]) for mode in modes]
    alike = samples.are_alike(
        [totals_of(block.values) for block in tensor.blocks], not tensor.ranges, problem
    )
    common = sample(tensor, problem, alike, samples.validation_cuts(problem, alike))
    held = HeldRows(problem, [tensor.margins[mode][order] for mode, order in zip(modes, orders, strict=True)])
    orders = [order[places] for order, places in zip(orders, held.places, strict=True)]

    def make(index):
        own = sample(tensor, problem, alike, samples.training_cuts(problem, alike, index % problem.blocks))
        return held.searcher(make_searcher, own, common)

    def run(searcher, trial):
        return searcher.run(trial, given if trial.parent is None else kept[trial.parent], lambda: False)

    given = earlier and [
        earlier[mode][order].astype(np.float32) for mode, order in zip(modes, orders, strict=True)
    ]
    everyone, standings, kept = list(run_all(make, range(searchers))), tournament.Standings(), []
    while not standings.done:
        trials = tournament.choose_trials(problem, standings, searchers)
        scores, models = zip(*run_all(run, everyone, trials), strict=True)
        control = run(everyone[0], tournament.Trial(0, None, 0.0))[0] if given and not kept else None
        outcomes = dict(enumerate(zip(trials, scores, strict=True)))
        standings, winners = tournament.judge(tournament.budget_of(problem), standings, outcomes, control)
        kept = [kept[each.earlier] if each.searcher is None else models[each.searcher] for each in winners]
    if not kept:
        return earlier, standings
    found = [np.full((tensor.shape[mode], problem.settings.rank), np.nan, np.float32) for mode in modes]
    for whole, rows, order in zip(found, kept[0], orders, strict=True):
        whole[order] = rows
    return [*found[: tensor.slice_mode], None, *found[tensor.slice_mode :]], standings


@dataclass
class Job:
    """A job in virtual time. A period takes `entry_s` a nonzero, so that every run is the same."""

    tensor: Partitioned
    settings: object
    earlier: list | None = None
    """For a warm start: normalised factors, by index."""
    exchange_s: float = 0.01
    entry_s: float = 1e-7
    slowdowns: dict = field(default_factory=dict)
    threads: int = 1
    searchers: int = 4
    """With none, training starts from `earlier` as it is."""

    def __post_init__(self):
        tensor = self.tensor
        self.problem = tensor.problem(self.settings, warm=self.earlier is not None)
        self.subsets = [touched_rows(self.problem, block) for block in tensor.blocks]
        self.found, self.standings = self.earlier, None
        if self.searchers and samples.is_searched(self.problem):
            self.found, self.standings = search(tensor, self.problem, self.earlier, self.searchers, self._map)
        self.center = [
            [self._initial(mode, rows) for rows in layers] for mode, layers in enumerate(tensor.rows)
        ]
        self.now = 0.0
        self.exchanges = self.passes = 0.0
        """Means over the workers."""
        self.setbacks = 0
        self.verdict = Verdict.CONTINUE
        self.saved = (self.center, None)
        self.restore()

    def _initial(self, mode, rows):
        tensor = self.tensor
        earlier = None if self.found is None or mode == tensor.slice_mode else self.found[mode][rows]
        problem = msgspec.structs.replace(self.problem, warm=self.found is not None)
        return initial_rows(problem, mode, tensor.margins[mode][rows], tensor.hashes[mode][rows], earlier)

    def _map(self, function, *items):
        with ThreadPoolExecutor(self.threads) as pool:
            return list(pool.map(function, *items))

    def _make_replica(self, index):
        own = thinned(self.tensor.blocks[index], self.tensor.block_margins(index), self.subsets[index])
        return make_replica(self.problem, index, *own)

    def read(self, index):
        factors = [self.center[mode][layer].view() for mode, layer in enumerate(self.tensor.layers[index])]
        for mode, subset in self.subsets[index].items():
            factors[mode] = subset.take(factors[mode])
        for rows in factors:
            rows.flags.writeable = False
        return factors

    def restore(self, survivors=()):
        """Starts an epoch from the latest center that the controller allowed to be saved."""
        momenta = {index: self.replicas[index].momentum for index in survivors}
        (self.center, memory), self._standing, self._held = self.saved, {}, {}
        self.controller = ToldController(self.problem, memory, self.setbacks)
        self.replicas = self._map(self._make_replica, range(self.problem.blocks))
        for index, momentum in momenta.items():
            self.replicas[index].momentum.take_over(momentum)
        self._idle, self._plan, self._arrivals = range(self.problem.blocks), self.controller.plan, []

    def _train(self, index):
        plan, slowdown = self._plan, self.slowdowns.get(index, 1)
        if not plan.passes:
            return self.now + self.exchange_s, index, [None] * len(self.center), Report()
        self._held[index] = getattr(self.replicas[index], "held", None)
        proposals, report = self.replicas[index].train(plan, self.read(index), lambda: False)
        report = msgspec.structs.replace(report, seconds=report.entries * self.entry_s * slowdown)
        return self.now + report.seconds + self.exchange_s, index, proposals, report

    def step(self):
        if not self._plan.passes:  # Late blocks drop their periods.
            for _, index, *_ in self._arrivals:
                self.replicas[index].held = self._held[index]
            self._idle, self._arrivals = range(self.problem.blocks), []
        for arrival in self._map(self._train, self._idle):
            heapq.heappush(self._arrivals, arrival)
        ready, proposals, reports, seal_at = {}, {}, {}, math.inf
        while self._arrivals and self._arrivals[0][0] <= seal_at:
            self.now, index, proposals[index], reports[index] = heapq.heappop(self._arrivals)
            ready[index] = self.now
            seal_at = self.controller.seal_at(ready, self.now)
        self.now = max(self.now, seal_at)
        decision = self.controller.step(reports, self.now)
        self.exchanges += len(reports) / self.problem.blocks
        self.passes += sum(report.entries for report in reports.values()) / self.problem.totals.nnz
        if decision.verdict is Verdict.DIVERGED:
            self.setbacks += 1
            self.restore()
            return
        self.center = self._merged(decision.rule, proposals)
        self._idle, self._plan, self.verdict = list(reports), decision.plan, decision.verdict
        if self.verdict is not Verdict.CONTINUE:
            sums = [sum(np.asarray(rows).sum(axis=0, dtype=float) for rows in each) for each in self.center]
            is_masked = self.tensor.blocks[0].mask is not None
            check_final(
                msgspec.structs.replace(self.problem, is_masked=is_masked),
                self.controller.memory(),
                np.array(sums),
            )
        if decision.may_save and not decision.is_tentative:
            self.saved = (self.center, self.controller.memory())

    def _merged(self, rule, proposals):
        center, proposals = [], self._standing | proposals if rule.standing else proposals
        self._standing = proposals if rule.standing else {}
        for mode, layers in enumerate(self.center):
            offered = [[] for _ in layers]
            for index in sorted(proposals):
                if (own := proposals[index][mode]) is not None:
                    if subset := self.subsets[index].get(mode):
                        own = Proposal(own.rows[:-1], subset=subset)
                    offered[self.tensor.layers[index][mode]].append(own)
            center.append(
                [merge(self.problem, rule, mode, *pair) for pair in zip(layers, offered, strict=True)]
            )
        return center

    @property
    def has_rested(self):
        """Whether it ended at rest. On split slices a log link then says STOPPED, and others CONVERGED."""
        if loss_of(self.problem).log_link and not self.problem.has_private_slices:
            return self.has_stopped_at_rest
        return self.verdict is Verdict.CONVERGED

    @property
    def has_stopped_at_rest(self):
        return self.verdict is Verdict.STOPPED and self.controller._shows_convergence()

    def run(self, most_exchanges=1000):
        while self.verdict is Verdict.CONTINUE:
            if self.exchanges >= most_exchanges:
                self.controller.stop()
            self.step()
        return self

    def factors(self):
        """The center, with rows in the order of the tensor's indices."""
        return [
            np.concatenate(layers)[np.argsort(np.concatenate(rows))]
            for layers, rows in zip(self.center, self.tensor.rows, strict=True)
        ]

    def fit(self, refit=False):
        """The center's share of deviance explained; with `refit`, as if the job were stopped now."""

        def loss(index):
            factors, replica, mode = self.read(index), self.replicas[index], self.problem.slice_mode
            if refit and self.problem.is_private(mode):
                plan = Plan(refit=True, progress_estimate=False)
                factors[mode] = self._make_replica(index).train(plan, factors, lambda: False)[0][mode].rows
            return replica.score(factors).loss

        def bounds(index):
            return baseline(self.problem, index, self.tensor.blocks[index], self.tensor.block_margins(index))

        terms = self._map(bounds, range(self.problem.blocks))
        null, saturated = sum(term.null for term in terms), sum(term.saturated for term in terms)
        return (null - sum(self._map(loss, range(self.problem.blocks)))) / (null - saturated)
