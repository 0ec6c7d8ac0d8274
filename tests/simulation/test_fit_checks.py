"""Each check of a running fit is broken on purpose. See journal/checking-a-fit-as-it-runs.md."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.model.training import center
from elastic_cp.model.training.poisson import PoissonReplica
from elastic_cp.protocol.train import inheritance
from elastic_cp.protocol.train.owner import Owner
from elastic_cp.protocol.train.shard_server import Serving
from tests.simulation import real_fits
from tests.simulation.real_fits import PASS_S, counts, totals
from tests.simulation.scenarios import followers

GRID = (4, 1, 1)


def assert_fails(words, **settings):
    errors = []
    record = real_fits.fit(GRID, errors=errors, **settings).record
    assert record.state == "failed" and record.reason.startswith("internal error")
    assert errors and all(words in each for each in errors)


def assert_is_repeated(words, faults=None):
    errors = []
    result = real_fits.fit(GRID, faults, errors=errors)
    assert errors and all(words in each for each in errors)
    assert result.record.state == "converged" and result.record.rolled_back_in
    np.testing.assert_allclose(totals(result.cells), totals(counts()), rtol=0.005, atol=0.005)


@pytest.mark.parametrize("times", [1, 100])
def test_counts_on_other_labels_are_fitted_again_or_fail_the_job(plant, times):
    @plant(PoissonReplica, "train")
    def moving(train, replica, plan, *arguments):
        proposals, report = train(replica, plan, *arguments)
        if plan.closes and len(moved) < times:
            moved.append(rows := proposals[1].rows)
            proposals[1] = replace(proposals[1], rows=0.95 * rows + 0.05 * rows[::-1])
        return proposals, report

    moved = []
    (assert_is_repeated if times == 1 else assert_fails)("counts on other labels")


@pytest.mark.parametrize("kept", [0.95, 1.0])
def test_periods_that_end_within_a_pass_excuse_neither_moved_nor_spare_counts(plant, kept):
    @plant(Serving, "_merge")
    def moved(merge, *arguments):
        return {
            n: kept * rows + 0.05 * rows[::-1] if n == 1 else rows for n, rows in merge(*arguments).items()
        }

    assert_fails("counts on other labels", period=7, batch=400, time_limit=4.0)


@pytest.mark.parametrize("scale", [0.99, 1.01])
def test_a_wrong_total_fails_the_job(plant, scale):
    @plant(Serving, "_merge")
    def scaled(merge, *arguments):
        return {mode: rows if mode else rows * np.float32(scale) for mode, rows in merge(*arguments).items()}

    assert_fails("the fitted total")


def test_columns_that_do_not_sum_to_one_fail_the_job(plant):
    """Also if the blocks' check of labels has let them pass."""
    scales = np.float32([1, 0.99, 1 / 0.99])
    plant(PoissonReplica, "_check_labels")(lambda *_: None)
    plant(center, "_merge_counts")(lambda merge, *arguments: merge(*arguments) * scales[arguments[2]])
    assert_fails("miss a sum of 1", method="average")


def test_a_shard_of_another_step_is_never_saved(plant):
    @plant(Owner, "pin")
    def behind(pin, owner, *arguments):
        owner.sequences[max(owner.sequences)] -= 1
        pin(owner, *arguments)

    assert_fails("is not as of step")


def test_a_component_with_a_count_below_zero_fails_the_job(plant):
    @plant(PoissonReplica, "train")
    def taking_too_much(train, replica, plan, *arguments):
        proposals, report = train(replica, plan, *arguments)
        return proposals, report if plan.anew else replace(report, mass=report.mass - counts().sum() / 8)

    assert_fails("a component's count")


def test_counts_below_zero_are_not_inherited(plant):
    @plant(inheritance, "_sum_of")
    async def doubled(add, *arguments):
        return {mode: 2 * rows for mode, rows in (await add(*arguments)).items()}

    async def kill(world, _):
        await asyncio.sleep(6 * PASS_S)
        followers(world)[0].kill()

    assert_is_repeated("of lost blocks", kill)
