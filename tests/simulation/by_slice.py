"""The counting model with a column for each slice, which so keeps its meaning when slices change blocks.

The center's checker takes every slice for a block. A slice that two nodes train, or none, or whose private
row is moved to another's place, then shows as an exchange that is not counted once.
"""

import dataclasses
import functools

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import run_of_slices
from elastic_cp.model.exchange import Proposal, Report, Score
from elastic_cp.model.search import samples
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.assignment import holdings, range_assignment
from elastic_cp.protocol.epochs import allocation
from elastic_cp.tensor.layout import grid
from tests.simulation import counting
from tests.simulation.checkers.center import MARKS, CenterChecker
from tests.simulation.checkers.records import RecordChecker

SLICES = {mark: number for number, mark in enumerate(MARKS[0].values())}
_BLOCK_NUMERICS = counting.numerics


def reassigning(world):
    """Lets the world's tiny jobs assignment ranges."""
    world.center = SliceChecker(world.random("serials"), world.complain)
    world.checker = SliceRecordChecker(world.center, world.written, world.complain, lambda: world.now)
    world.limits += [
        (counting, "RANK", 1 + len(SLICES)),
        (counting, "numerics", functools.partial(_numerics, world)),
        (range_assignment, "LEAST_ENTRIES", 10),
        (holdings, "HANDING_S_AN_ENTRY", 0.01),
        (samples, "ALIKE", 1e9),
        (allocation, "ROWS_PER_SMALLEST_BLOCK", 30),
        (grid, "PRIVATE_ROWS_WORTH", 100),
    ]
    return world


def _numerics(world, witness, spend):
    return dataclasses.replace(
        _BLOCK_NUMERICS(witness, spend),
        make_replica=lambda problem, _, block, margins: Replica(world, problem, block, margins, spend),
        make_controller=Controller,
        make_searcher=lambda problem, *samples: Searcher(problem, samples[-1], spend),
    )


def _by_slice(problem):
    return replace(problem, grid=(len(SLICES), 1, 1))


class Replica:
    """A period of all slices takes four times the settings' milliseconds."""

    def __init__(self, world, problem, block, margins, spend):
        self._margins = margins
        self._world, self._problem, self._block, self._spend = world, problem, block, spend
        self._seconds = problem.settings.batch / 250 * block.sizes[0] / len(SLICES)
        self.momentum, self._slices, self.counts = Momentum(), {}, {}

    def train(self, plan, factors, stopped):
        periods = [own.train(plan, rows, stopped)[0] for own, rows in self._each(factors)]
        by_mode = [[each[mode].rows for each in periods if each[mode]] for mode in range(len(factors))]
        proposals = [
            Proposal(sum(rows) if mode else np.concatenate(rows), np.ones(1)) if rows else None
            for mode, rows in enumerate(by_mode)
        ]
        self._spend(self._seconds)
        entries = len(periods) * self._problem.totals.nnz // len(SLICES)
        slowness = self._spend.__self__._place.slowness
        return proposals, Report(seconds=self._seconds * slowness, entries=entries)

    def refit(self, factors):
        self._spend(self._seconds)
        self._world.counts["refitted slices"] += len(factors[0])
        return np.concatenate([factors[0][:0], *(own.refit(rows) for own, rows in self._each(factors))])

    def score(self, factors):
        return Score(float(sum(own.score(rows).loss for own, rows in self._each(factors))))

    def _each(self, factors):
        for at, row in enumerate(np.asarray(factors[0])):
            if at not in self._slices:
                block = run_of_slices(self._block, at, at + 1)
                self._slices[at] = counting.Replica(
                    _by_slice(self._problem),
                    SLICES[row[0]],
                    block,
                    self._margins,
                    self._world.center,
                    lambda _: None,
                )
            yield self._slices[at], [row[None], *factors[1:]]


class Searcher(counting.Searcher):
    def __init__(self, problem, margins, spend):
        """Its samples may have stand-ins."""
        self._problem, self._margins, self._spend = problem, margins, spend


class Controller(counting.Controller):
    """It remembers how many exchanges all slices have made."""

    def __init__(self, problem, memory, setbacks):
        super().__init__(problem, memory, setbacks)
        self._exchanges = [min(self._exchanges)] * problem.blocks


class SliceChecker(CenterChecker):
    def applied(self, problem, pieces, what):
        cut = []
        for mode, layer, rows in pieces:
            cut += [(mode, layer, rows)] if mode else [(0, SLICES[row[0]], row[None]) for row in rows]
        return super().applied(_by_slice(problem), cut, what)


class SliceRecordChecker(RecordChecker):
    def _check_exchanges(self, record, manifest, last):
        made = [exchange.sequence for _, exchange in sorted(last.items())]
        named = min(msgspec.json.decode(manifest.controller, type=counting.Memory).exchanges)
        is_in_step = record.spec.settings.method == "sync"
        if min(made) < named or (is_in_step and {*made, *manifest.sequences} != {named}):
            self._complain(f"P2: the slices have made {made} exchanges; steps named {named} of each")
        by_slice = replace(manifest, sequences=made, controller=msgspec.json.encode(counting.Memory(made)))
        super()._check_exchanges(record, by_slice, last)
