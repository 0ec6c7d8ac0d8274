"""The query of `verify` counts every cell once, whichever of its steps a fault strikes."""

import asyncio
from collections import Counter
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.errors import ElasticError
from elastic_cp.model.problem import EPSILON
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.tasks import beside
from elastic_cp.protocol.query import scheduler, verification
from elastic_cp.protocol.query.scheduler import run_query
from elastic_cp.protocol.query.verification import Check, Reading
from elastic_cp.tensor.arrays import as_arrow
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Batch, Mode
from elastic_cp.tensor.verify import ranges
from elastic_cp.tensor.verify.ranges import Model, Rows, range_of
from tests.simulation.scenarios import request
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_dataset_sums import FAULTS, OPTIONS, with_a_dataset


def ones(labels):
    own = sorted(set(labels))
    labels = Labels.from_strings(own) if isinstance(own[0], str) else Labels(np.array(own))
    return Rows(labels, np.ones((len(own), 1)))


class Ranges:
    def __init__(self, whole):
        self._labels, self.firsts = whole.labels, [0, *np.sort(whole.labels.hashes())[2::2].tolist()]

    def forms(self, number):
        return [partial(self.rows, number)]

    async def rows(self, number):
        own = np.flatnonzero(range_of(self._labels, np.array(self.firsts, np.uint64)) == number)
        return Rows(self._labels.take(own), np.ones((len(own), 1)))


async def check_every_cell(world, taps, long_mode, on_done):
    cells = Counter()
    for *_, row in taps.checker.versions[-1].rows:
        cells[row.rider, row.station, row.fare] += row.count
    factors = list(map(ones, zip(*cells, strict=True)))

    async def check(query):
        schema, others = query.window.inputs.schema, factors[:long_mode] + factors[long_mode + 1 :]
        sizes = [[len(own.labels)] for own in factors]
        model = Model(
            schema.modes, long_mode, others, [1.0], "poisson", EPSILON, False, None, sizes, len(cells)
        )
        reading = Reading(schema, query.options, "poisson", query.sources[0].holding)
        return await Check(query, reading, model, Ranges(factors[long_mode])).run(on_done)

    sums = [own.sums for own in await run_query(world.control, [f"dataset:{NAME}"], OPTIONS, check)]
    assert (sum(own.nnz for own in sums), sum(own.total for own in sums)) == (len(cells), cells.total())


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("long_mode", "step"),
    [(0, "CheckRange"), (1, "ScatterRows"), (1, "GetRows"), (1, "CheckRange"), (0, "PutOrder")],
)
def test_a_check_outlives_a_fault(long_mode, step, fault):
    """The riders' ranges are read where they lie, and the stations' go through the exchange."""

    async def story(world, taps):
        struck = world.when(request(step), FAULTS[fault])
        await check_every_cell(world, taps, long_mode, lambda _: None)
        assert struck.done()

    with_a_dataset(story, 3)


@pytest.mark.parametrize("long_mode", [0, 1])
@pytest.mark.parametrize("is_changed", [False, True])
def test_a_new_try_keeps_the_finished_ranges_of_the_same_version(long_mode, is_changed, monkeypatch):
    async def story(world, taps):
        shares, find_window = [], scheduler.find_window

        def on_done(share):
            shares.append(share)
            if len(shares) == 1:
                raise Unreachable("a node was lost")

        async def found(*arguments):
            window = await find_window(*arguments)
            version = window.record.version + (is_changed and bool(shares))
            return window._replace(record=replace(window.record, version=version))

        monkeypatch.setattr(scheduler, "find_window", found)
        await check_every_cell(world, taps, long_mode, on_done)
        assert shares[0] < 1 and (shares != sorted(set(shares))) == is_changed

    with_a_dataset(story, 3)


def test_nodes_sum_side_by_side_however_few_ranges_the_client_holds(monkeypatch):
    async def story(world, taps):
        await check_every_cell(world, taps, 0, lambda _: None)
        assert max(at_once) == len(world.places)

    async def slowly(*arguments, check_range=verification.check_range):
        at_once.append(at_once[-1] + 1)
        await asyncio.sleep(1)
        at_once.append(at_once[-1] - 1)
        return await check_range(*arguments)

    at_once = [0]
    monkeypatch.setattr(verification, "SENT_AT_ONCE", 1)
    monkeypatch.setattr(verification, "check_range", slowly)
    with_a_dataset(story, 3)


@pytest.mark.parametrize("long_mode", [0, 1])
def test_failures_end_a_check_only_once_it_makes_no_progress(long_mode, monkeypatch):
    async def story(world, taps):
        def on_done(share):
            shares.append(share)
            raise Unreachable("a node was lost")

        shares = []
        await check_every_cell(world, taps, long_mode, on_done)
        assert len(shares) >= scheduler.TRIES
        monkeypatch.setattr(Ranges, "forms", lambda *_: on_done(0))
        shares.clear()
        with pytest.raises(ElasticError, match="could not read the input: a node was lost"):
            await check_every_cell(world, taps, long_mode, on_done)

    monkeypatch.setattr(scheduler, "TRIES", 2)
    with_a_dataset(story, 3)


@pytest.mark.parametrize("seed", range(4))
def test_a_check_outlives_nodes_that_fail_one_after_another(seed):
    async def story(world, taps):
        def fail(seen):
            if draw.random() < 0.5:
                undo.append(seen.place.pause())
            else:
                seen.place.lose_power()
                undo.append(seen.place.start)

        async def strike():
            for _ in range(scheduler.TRIES - 1):
                await world.when(request(draw.choice(["PutOrder", "CheckRange"])), fail)
                await asyncio.sleep(draw.uniform(1, 15))
                undo.pop()()

        draw, undo = world.random("faults"), []
        with beside(strike()):
            await check_every_cell(world, taps, seed % 2, lambda _: None)
        for step in undo:
            step()

    with_a_dataset(story, seed)


_KEPT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="their sum depends on their order")


@pytest.mark.parametrize(
    ("loss", "values"),
    [
        ("poisson", [1.0]),
        ("gaussian", [1.0]),
        ("gaussian", [0.25, 2.75]),
        ("gaussian", [-2.0, 1.0, 3.0]),
        pytest.param("gaussian", [-2.9, 2.9], marks=_KEPT),
    ],
)
def test_a_range_holds_a_giant_cards_cells_and_not_its_rows(monkeypatch, loss, values):
    random, labels = np.random.default_rng(0), [Labels(np.arange(size)) for size in (60, 8, 3)]
    long, *others = (Rows(own, random.random((len(own), 2))) for own in labels)
    modes, sizes = (
        [Mode(name=name, kind="integer", label_type="int64") for name in "abc"],
        [[len(own)] for own in labels],
    )
    model = Model(modes, 0, others, [1.0, 2.0], loss, EPSILON, False, None, sizes, 100)
    cards = np.where(random.random(20_000) < 0.99, 7, random.integers(60, size=20_000))
    rows = np.array([cards, random.integers(8, size=len(cards)), random.integers(3, size=len(cards))])
    values = random.choice(values, len(cards))

    def summed(most):
        monkeypatch.setattr(ranges, "MOST_UNSUMMED_ROWS", most)
        summer, held = ranges.RangeSummer(model, long, len(cards)), []
        for part, own in zip(np.split(rows, 100, axis=1), np.split(values, 100), strict=True):
            summer.add(Batch(list(map(as_arrow, part)), own), "the input")
            held.append(summer.gathered.rows)
        return summer.sums(), max(held)

    (plain, all_rows), (folded, held) = summed(len(cards)), summed(500)
    sums = np.bincount(np.ravel_multi_index(rows, (60, 8, 3)), values)
    assert held <= 500 and (all_rows, plain.nnz) == (len(cards), np.count_nonzero(sums))
    assert (folded.nnz, folded.total) == (plain.nnz, plain.total)
    assert all(map(np.array_equal, folded.margins, plain.margins))
    assert folded.terms == pytest.approx(plain.terms, rel=1e-12)
