"""Real fits beside late, lost and paused nodes end as clean ones do, by each label's total."""

import asyncio
import functools
from collections import defaultdict

import numpy as np
import pytest

from elastic_cp.model.control import audit, controller
from elastic_cp.model.control.controller import REPLICATED_STARTING_STEPS, Controller
from elastic_cp.model.training.poisson import PoissonReplica
from elastic_cp.protocol.train import versions
from elastic_cp.protocol.train.owner import Owner
from tests.simulation import real_fits
from tests.simulation.real_fits import PASS_S, counts, totals
from tests.simulation.scenarios import followers, request

clean = functools.cache(real_fits.fit)


async def late(world, job):
    """One node after another misses some steps."""
    draw = world.random("late")
    while not world.records[job].ended:
        (place := draw.choice(world.places)).slowness = draw.uniform(3, 8)
        await asyncio.sleep(draw.uniform(3, 10) * PASS_S)
        place.slowness = 1.0


async def paused(world, job):
    draw = world.random("paused")
    for _ in range(4):
        await asyncio.sleep(draw.uniform(0, 5) * PASS_S)
        resume = draw.choice(world.places).pause()
        await asyncio.sleep(draw.choice((0.8, 0.8, 6.0)))
        resume()


async def lost(world, job):
    """Beside a late node, so that a lost node's blocks return at different times."""
    draw = world.random("lost")
    for _ in range(3):
        await asyncio.sleep(draw.uniform(1, 10) * PASS_S)
        victim, slow = draw.sample(world.places, 2)
        victim.kill()
        slow.slowness = 6.0
        await asyncio.sleep(draw.uniform(2, 5))
        slow.slowness = 1.0
        victim.start()


async def lost_at_once(world, job):
    followers(world)[0].kill()


async def lost_in_the_last_save(world, job):
    await world.when(request("SaveShards"), lambda _: followers(world)[0].kill())


def lost_at(plant, is_due):
    """As the controller first makes such a plan."""

    @plant(Controller, "step")
    def watched(step, *arguments):
        if is_due((decision := step(*arguments)).plan):
            due.set()
        return decision

    async def lost_then(world, _):
        await due.wait()
        followers(world)[0].kill()

    due = asyncio.Event()
    return lost_then


def assert_alike(faulted, wanted, allowed=0.005):
    assert faulted.record.state == wanted.record.state
    assert faulted.fit == pytest.approx(wanted.fit, rel=0.005)
    np.testing.assert_allclose(totals(faulted.cells), totals(wanted.cells), rtol=allowed, atol=allowed)


@pytest.mark.parametrize("faults", [late, paused, lost])
@pytest.mark.parametrize("grid", [(8, 1, 1), (1, 4, 1), (2, 2, 2)])
@pytest.mark.parametrize("seed", range(2))
def test_counts_stay_on_their_labels(faults, grid, seed):
    assert_alike(real_fits.fit(grid, faults, seed), clean(grid))


@pytest.mark.parametrize(
    ("faults", "grid", "settings"),
    [
        (lost, (1, 4, 1), {"method": "sync"}),
        (paused, (4, 1, 1), {"method": "average"}),
        (paused, (4, 1, 1), {"method": "tied"}),
        (lost, (8, 1, 1), {"period": 20, "batch": 200}),
        (lost, (8, 1, 1), {"ridge": 1e-4}),
        (lost, (4, 1, 1), {"loss": "gaussian"}),
        (late, (4, 1, 1), {"loss": "negative-binomial"}),
        (lost, (4, 1, 1), {"method": "tied"}),
        (lost, (4, 1, 1), {"loss": "poisson-log", "ridge": 0.01}),
        (lost, (8, 1, 1), {"has_outages": True}),
        (paused, (4, 1, 1), {"has_outages": True}),
        (lost, (4, 1, 1), {"has_outages": True, "loss": "gaussian"}),
    ],
    ids=lambda value: getattr(value, "__name__", None) or str(value),
)
def test_other_methods_and_losses_end_as_without_faults(faults, grid, settings):
    assert_alike(real_fits.fit(grid, faults, **settings), clean(grid, **settings), 0.02)


@pytest.mark.parametrize("has_outages", [False, True])
@pytest.mark.parametrize("faults", [lost_at_once, lost_in_the_last_save, paused])
def test_riders_are_assigned_as_without_faults(faults, has_outages):
    options = {"assigns": "rider", "has_outages": has_outages}
    faulted, wanted = real_fits.fit(None, faults, **options), clean(None, **options)
    assert faulted.record.state == "converged" and (faults is paused or faulted.record.epoch > 1)
    np.testing.assert_allclose(faulted.cells, wanted.cells, rtol=1e-3, atol=1e-4)


@pytest.mark.parametrize(
    "settings",
    [{"loss": "poisson-log", "ridge": 0.01}, {"absent": "unknown"}, {"has_outages": True}, {}],
    ids=str,
)
def test_rows_that_are_lost_in_the_last_save_are_fitted_again(settings, monkeypatch):
    monkeypatch.setattr(versions, "FIRST_SAVE_AFTER_S", 1e6)
    monkeypatch.setattr(versions, "LONGEST_GAP_S", 1e6)
    faulted, wanted = (real_fits.fit((4, 1, 1), each, **settings) for each in (lost_in_the_last_save, None))
    assert faulted.record.state == "converged" and faulted.record.epoch > wanted.record.epoch
    assert faulted.fit > 0.9999 * wanted.fit


@pytest.mark.parametrize("limit", [4.0, 5.0, 6.0])
def test_a_time_limit_does_not_end_a_fit_on_a_guess(limit):
    async def one_heir_is_slow(world, job):
        await asyncio.sleep(2 * PASS_S)
        followers(world)[0].kill()
        (await world.when(request("Inherit"))).place.slowness = 30.0

    result = real_fits.fit((8, 1, 1), one_heir_is_slow, time_limit=limit)
    assert result.record.state == "stopped"
    np.testing.assert_allclose(totals(result.cells), totals(counts()), rtol=0.02, atol=0.02)


def test_a_shard_that_a_step_does_not_touch_keeps_its_counts(plant):
    """The closing step would hide it if it did not, though not from a saved version."""

    @plant(Owner, "pin")
    def noting(pin, owner, *arguments):
        pin(owner, *arguments)
        if 1 in owner.rows and arguments[0] > REPLICATED_STARTING_STEPS:
            sums[arguments[0]] += owner.rows[1].sum(axis=0)

    sums = defaultdict(float)
    real_fits.fit((1, 4, 1), late)
    assert len(sums) > 2
    np.testing.assert_allclose(list(sums.values()), 1, atol=1e-4)


@pytest.mark.parametrize("has_outages", [False, True])
def test_a_block_that_is_lost_as_the_fit_converges_is_counted_afresh(plant, has_outages):
    """Its heir's first exchange is the closing step, and what it has inherited is spoilt."""

    @plant(PoissonReplica, "train")
    def spoilt(train, replica, plan, *arguments):
        if plan.closes:
            closes.set()
        if is_heir := plan.closes and replica.held.is_inherited:
            replica.counts = {mode: rows[::-1].copy() for mode, rows in replica.counts.items()}
        proposals, report = train(replica, plan, *arguments)
        if is_heir:
            passes.append(report.passes * bool(report.entries))
        return proposals, report

    async def lost_then(world, _):
        await closes.wait()
        followers(world)[0].kill()

    passes, closes = [], asyncio.Event()
    plant(Controller, "_may_guess")(lambda *_: False)
    faulted = real_fits.fit((8, 1, 1), lost_then, has_outages=has_outages)
    assert set(passes) == {1.0}
    assert_alike(faulted, clean((8, 1, 1), has_outages=has_outages))


@pytest.mark.parametrize("grid", [(4, 1, 1), (2, 2, 1)])
@pytest.mark.parametrize("moment", ["marks", "returns", None])
def test_an_audit_that_loses_its_rest_begins_again(plant, monkeypatch, moment, grid):
    @plant(audit.Audit, "__init__")
    def counted(begin, *arguments):
        audits.append(begin(*arguments))

    audits, wanted = [], clean(grid, loss="gaussian")
    monkeypatch.setattr(controller, "is_degenerate", any)
    monkeypatch.setattr(audit, "HORIZON", 12)
    faults = moment and lost_at(plant, lambda plan: getattr(plan, moment))
    audited = real_fits.fit(grid, faults, loss="gaussian")
    assert len(audits) == 1 + bool(moment) and not audited.record.latest.repeats
    assert_alike(audited, wanted, 0.02 if moment else 1e-3)


def test_an_audit_does_not_vouch_for_the_earlier_version_that_the_job_ends_on(plant, monkeypatch):
    plant(versions, "_objective")(lambda _, manifest: manifest.version)
    plant(versions.Versions, "_clearly_worse")(lambda *_: False)
    monkeypatch.setattr(controller, "is_degenerate", any)
    monkeypatch.setattr(audit, "HORIZON", 12)
    record = real_fits.fit((4, 1, 1), loss="gaussian").record
    assert any("going back" in event.text for event in record.events)
    assert record.state == "stopped"
