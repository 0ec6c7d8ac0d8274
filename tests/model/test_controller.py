"""The controller's decisions, from made-up reports."""

import math

import msgspec
import numpy as np
import pytest

from elastic_cp.model.controller import Controller
from elastic_cp.model.exchange import Probe, Report, Verdict
from elastic_cp.model.momentum import BLURRED, WINDOW
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.stages import Stage

BLOCKS = 8


def controller(setbacks=0, memory=None, grid=(BLOCKS, 1), **settings):
    problem = Problem(
        settings=Settings(rank=4, **settings),
        shape=(1000, 10),
        grid=grid,
        slice_mode=0,
        totals=Totals(8000, 8000.0, 8000.0, 8000.0, 1.0),
        warm=True,
    )
    return Controller(problem, memory, setbacks)


def reports(loss, blocks=range(BLOCKS)):
    return {block: Report(seconds=1.0, entries=1000, probe=Probe(loss, 100.0)) for block in blocks}


def verdict_after(subject, losses, blocks=range(BLOCKS)):
    for now, loss in enumerate(losses):
        verdict = subject.step(reports(loss, range(BLOCKS) if subject.plan.barrier else blocks), now).verdict
        if verdict is not Verdict.CONTINUE:
            break
    return verdict


def test_a_flat_loss_converges():
    assert verdict_after(controller(), [50.0] * 10) is Verdict.CONVERGED


@pytest.mark.parametrize("stage", ["warm", "explore", "search", "train", "finish"])
def test_a_memory_of_the_first_format_resumes(stage):
    stored = {"format": 1, "stage": stage, "stalls": 1, "losses": [400.0], "steady_since": 0}
    stored |= {"warm_rounds": 0, "search_s": 4.0, "unconverged": False, "setbacks": 0}
    subject = controller(memory=msgspec.msgpack.encode(stored))
    assert subject.stage.value == stage
    assert verdict_after(subject, [50.0] * 20) is Verdict.CONVERGED


def test_slow_progress_is_not_convergence():
    assert verdict_after(controller(), [50 - 0.03 * n for n in range(500)]) is Verdict.CONTINUE


def test_a_silent_block_prevents_convergence():
    assert verdict_after(controller(), [50.0] * 50, range(1, BLOCKS)) is Verdict.CONTINUE


def test_a_plateau_counts_only_once_the_step_is_at_its_least():
    subject, steps = controller(method="sync", batch=10), []
    while not subject.plan.as_sync:
        steps.append(subject.plan.step)
        subject.step(reports(50.0), len(steps))
    assert steps[0] == 1
    assert steps[-3:] == [1 / 8] * 3


@pytest.mark.parametrize("bad", [math.nan, math.inf, 500.0])
def test_divergence_is_caught_and_never_saved(bad):
    subject = controller()
    subject.step(reports(50.0), 0)
    decision = subject.step(reports(bad), 1)
    assert decision.verdict is Verdict.DIVERGED
    assert not decision.may_save


def test_a_setback_lowers_the_step_and_raises_the_pull():
    assert controller(setbacks=1).plan.step < controller().plan.step
    assert controller(setbacks=1).plan.pull > controller().plan.pull


@pytest.mark.parametrize("method", ["elastic", "average", "sync"])
def test_only_elastic_seals_without_a_late_block(method):
    subject = controller(method=method)
    subject.step(reports(60.0), 0.0)
    ready = {}
    for block in range(BLOCKS - 1):
        ready[block] = 1.0
        seal_at = subject.seal_at(ready, 1.0)
    assert 1 < seal_at < 2 if method == "elastic" else seal_at == math.inf
    assert subject.seal_at({**ready, BLOCKS - 1: 1.1}, 1.1) == 1.1


def steps_on_a_flat_loss(subject, count_at, most=math.inf):
    taken = 0
    while not subject.plan.final and taken < most:
        mass = np.array([[300, 300, 300, count_at(taken)]] * 2)
        report = Report(seconds=1.0, entries=1000, probe=Probe(50.0, 100.0), mass=mass)
        subject.step(dict.fromkeys(range(BLOCKS), report), taken)
        taken += 1
    return taken


MAIN_FIT = {"setbacks": 1}
"""After a setback, a warm start settles as one that had far to go."""
SYNC = MAIN_FIT | {"method": "sync"}
THOROUGH = [SYNC, MAIN_FIT | {"method": "average"}, MAIN_FIT | {"grid": (BLOCKS // 2, 2)}]


@pytest.mark.parametrize(
    ("options", "spells"), [(MAIN_FIT, 1), ({"method": "sync"}, 1), *((options, 3) for options in THOROUGH)]
)
@pytest.mark.parametrize("creep", [1.003, 0.997])
def test_a_flat_loss_is_not_convergence_while_a_component_creeps(options, spells, creep):
    later_spells = (spells - 1) * (WINDOW + 1)
    assert steps_on_a_flat_loss(controller(**options), lambda _: 20) < 25 + later_spells
    steps = steps_on_a_flat_loss(controller(**options), lambda step: 20 * creep ** min(step, 50))
    assert 50 < steps < 70 + later_spells


@pytest.mark.parametrize("options", THOROUGH)
@pytest.mark.parametrize("recovers", [False, True])
def test_a_fit_waits_for_a_creep_that_the_blur_holds_back(options, recovers):
    subject, counts = controller(**options), [20.0]

    def count_at(_):
        creeps = 0 < subject.plan.blur < BLURRED.blur and counts[-1] < 20.2
        counts.append(counts[-1] * (1.0002 if creeps else 1))
        return counts[-1]

    if recovers:
        steps_on_a_flat_loss(subject, count_at, most=30)
        assert 20 < counts[-1] < 20.1
        subject = controller(memory=subject.memory(), **options)
    steps_on_a_flat_loss(subject, count_at)
    assert counts[-1] >= 20.2


@pytest.mark.parametrize(("options", "most"), [(MAIN_FIT, 300), (SYNC, 400)])
def test_components_that_trade_counts_for_ever_do_not_keep_a_fit_going(options, most):
    assert most - 100 < steps_on_a_flat_loss(controller(**options), lambda step: 20 + step % 2) < most


@pytest.mark.parametrize(("options", "most"), [(MAIN_FIT, 300), (SYNC, 400)])
@pytest.mark.parametrize("every", [20, 50])
def test_nor_do_they_if_recoveries_keep_coming(options, most, every):
    subject = controller(**options)
    for _ in range(round(1.1 * most / every)):
        subject = controller(memory=subject.memory(), **options)
        steps_on_a_flat_loss(subject, lambda step: 20 + step % 2, most=every)
    assert subject.plan.final


def test_a_recovery_late_in_settling_waits_for_the_momentum_to_build_up_again():
    subject = controller(**MAIN_FIT)
    steps_on_a_flat_loss(subject, lambda step: 20 + step % 2, most=100)
    assert 30 < steps_on_a_flat_loss(controller(memory=subject.memory(), **MAIN_FIT), lambda _: 20) < 40


def test_a_warm_start_settles_after_a_setback():
    subject = controller(setbacks=1)
    while subject.stage is Stage.TRAIN:
        subject.step(reports(50.0), 1)
    assert subject.stage is Stage.SETTLE


@pytest.mark.parametrize(("second_loss", "stage"), [(50.1, Stage.FINISH), (52.0, Stage.SETTLE)])
def test_a_warm_start_with_private_rows_settles_only_if_it_had_far_to_go(second_loss, stage):
    subject = controller()
    subject.step(reports(55.0), 0)
    subject.step(reports(second_loss), 0)
    while subject.stage is Stage.TRAIN:
        subject.step(reports(50.0), 1)
    assert subject.stage is stage
