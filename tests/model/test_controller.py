"""The controller, fed with made-up reports."""

import math

import msgspec
import numpy as np
import pytest

from elastic_cp.model.control.controller import Memory, Stage
from elastic_cp.model.exchange import ProgressEstimate, Report, Verdict
from elastic_cp.model.problem import Problem, Settings, Totals
from tests.model.inprocess import ToldController

BLOCKS, GROUPS = 8, 16
WITHOUT_A_GUESS = msgspec.msgpack.encode(Memory(guessed=True))


def controller_for(memory=None, setbacks=0, shape=(1000, 10), **settings):
    problem = Problem(
        settings=Settings(rank=2, **settings),
        shape=shape,
        grid=(BLOCKS, 1),
        slice_mode=0,
        totals=Totals(8000, 8000.0, 8000.0, 8000.0, 1.0),
    )
    return ToldController(problem, memory, setbacks)


def report(explained=1.0, quiet_group=1.0, **fields):
    groups = np.r_[1e-2 * quiet_group, np.ones(GROUPS - 1)] / GROUPS
    return Report(
        entries=1000,
        progress_estimate=ProgressEstimate(2 - explained, 2.0, groups),
        mass=np.ones(2),
        **fields,
    )


def run(controller, report_at, steps=300, blocks=lambda step: range(BLOCKS)):
    """The verdict, and the steps that it took."""
    for step in range(steps):
        present = range(BLOCKS) if controller.plan.barrier else blocks(step)
        each = Report(mass=np.ones(2)) if controller.plan.closes else report_at(step)
        decision = controller.step(dict.fromkeys(present, each), float(step))
        if decision.verdict is not Verdict.CONTINUE:
            return decision.verdict, step + 1
    return Verdict.CONTINUE, steps


def test_a_fit_that_is_out_of_time_before_it_trains_still_ends_on_the_final_refit():
    controller = controller_for(loss="gaussian")
    controller.stop()
    assert controller.plan.refit
    assert run(controller, lambda _: report(), steps=1)[0] is Verdict.CONTINUE
    assert controller.plan.refit and controller.plan.final
    assert run(controller, lambda _: report()) == (Verdict.STOPPED, 1)


def test_a_flat_loss_converges_at_once():
    """Two rounds, the closing step and the last refit."""
    assert run(controller_for(), lambda _: report()) == (Verdict.CONVERGED, 4)


@pytest.mark.parametrize(("gain", "verdict"), [(1e-4, Verdict.CONTINUE), (2e-5, Verdict.CONVERGED)])
def test_a_pace_that_would_gain_over_one_per_cent_in_200_passes_is_not_rest(gain, verdict):
    assert run(controller_for(), lambda step: report(1 + gain * step))[0] is verdict


def test_short_strides_do_not_pass_for_rest():
    assert run(controller_for(), lambda step: report(1 + 2e-5 * step, stride=0.1))[0] is Verdict.CONTINUE


def test_one_lucky_gauge_does_not_end_a_fit_that_still_creeps():
    def creeping(step):
        return report(1 + 1e-4 * step + 0.01 * (step == 30))

    assert run(controller_for(), creeping)[0] is Verdict.CONTINUE


def test_bounded_noise_does_not_keep_a_fit_going():
    assert run(controller_for(), lambda step: report(1 + 5e-4 * math.sin(step**2)))[0] is Verdict.CONVERGED


@pytest.mark.parametrize(("growth", "verdict"), [(1.0001, Verdict.CONVERGED), (1.002, Verdict.CONTINUE)])
def test_one_quiet_group_that_gains_keeps_a_fit_going(growth, verdict):
    assert run(controller_for(), lambda step: report(quiet_group=growth**step))[0] is verdict


@pytest.mark.parametrize(("explained", "verdict"), [(1.0, Verdict.CONTINUE), (1e-3, Verdict.CONVERGED)])
def test_a_drawn_log_link_overlooks_a_quiet_group_only_if_it_explains_next_to_nothing(explained, verdict):
    controller = controller_for(shape=(100_000, 50_000), loss="poisson-log")

    def report_at(step):
        return Report() if controller.plan.refit else report(explained, quiet_group=1e-3 * 1.01**step)

    assert run(controller, report_at)[0] is verdict


def test_silent_blocks_that_would_pin_the_center_prevent_convergence():
    def levelling(step):
        return report(1 + 0.01 * min(step, 10))

    assert run(controller_for(), levelling, blocks=lambda _: range(BLOCKS - 1))[0] is Verdict.CONTINUE


def test_a_plateau_halves_the_step_until_the_replicas_are_precise():
    controller = controller_for()
    verdict, _ = run(controller, lambda _: report(precise=controller.plan.step <= 1 / 8))
    assert verdict is Verdict.CONVERGED and controller.plan.step == 1 / 8


def test_a_pause_in_a_long_fit_does_not_pass_for_rest_when_it_halves_the_step():
    controller = controller_for()

    def report_at(step):
        explained = 1 + 0.01 * (step - min(max(step - 60, 0), 14))
        return report(explained, precise=controller.plan.step <= 1 / 8)

    assert run(controller, report_at, steps=100)[0] is Verdict.CONTINUE and controller.plan.step == 1 / 8


def test_a_rise_drops_the_momentum_and_another_halves_the_caution():
    controller, plans = controller_for(), []
    for explained in (1.0, 1.1, 1.2, 1.3, 1.29, 1.28):
        plans.append(controller.step(dict.fromkeys(range(BLOCKS), report(explained)), 0.0).plan)
    assert [(plan.momentum > 0, plan.caution) for plan in plans[3:]] == [(True, 1), (False, 1), (False, 0.5)]


@pytest.mark.parametrize("bad", [report(math.nan), report(finite=False), report(-0.5)])
def test_divergence_is_caught_and_never_saved(bad):
    controller = controller_for()
    run(controller, lambda step: report(1 + 0.1 * step), steps=3)
    decision = controller.step(dict.fromkeys(range(BLOCKS), bad), 4.0)
    assert decision.verdict is Verdict.DIVERGED and not decision.may_save


def test_averaging_starts_at_a_short_step_unless_its_period_is_given():
    assert controller_for(method="average").plan.step == 1 / 4
    assert controller_for(method="average", period=2).plan.step == 1


def test_a_setback_shortens_the_steps():
    assert controller_for(setbacks=2).plan.caution == 0.25


@pytest.mark.parametrize("method", ["elastic", "tied", "average", "sync"])
def test_only_the_elastic_rules_seal_without_a_late_block(method):
    controller = controller_for(method=method)
    ready = dict.fromkeys(range(BLOCKS - 1), 1.0)
    assert controller.seal_at(ready, 1.0) == math.inf
    controller.step(dict.fromkeys(range(BLOCKS), report()), 1.0)
    assert (controller.seal_at(ready, 2.0) < math.inf) == (method in ("elastic", "tied"))


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
def test_once_a_late_block_holds_the_center_only_its_exchange_ends_a_step(loss):
    controller, ready = controller_for(loss=loss), dict.fromkeys(range(BLOCKS - 1), 0.0)
    run(controller, lambda step: report(1 + 0.1 * step), steps=10, blocks=lambda _: ready)
    assert controller.seal_at(ready, 10.0) == math.inf
    assert controller.seal_at(dict.fromkeys(range(1, BLOCKS), 0.0), 10.0) < math.inf


def test_no_rest_while_a_proposal_of_a_larger_step_stands():
    def flat(_):
        return report(precise=controller.plan.step < 1)

    for heard_in, verdict in [((0, 1, 2), Verdict.CONTINUE), ((0, 1, 2, 3), Verdict.CONVERGED)]:
        controller, late = controller_for(loss="gaussian"), [step not in heard_in for step in range(9)]
        assert run(controller, flat, 9, [range(BLOCKS - each) for each in late].__getitem__)[0] is verdict


@pytest.mark.parametrize(
    ("loss", "method", "pass_s", "passes"),
    [
        ("gamma", "elastic", 0.5, 1),
        ("gamma", "elastic", 0.15, 2),
        ("gamma", "elastic", 0.01, 4),
        ("gamma", "sync", 0.01, 1),
        ("gaussian", "elastic", 0.01, 1),
        ("poisson", "elastic", 0.01, 1),
    ],
)
def test_periods_grow_with_the_cost_of_an_exchange_where_that_saves_any(loss, method, pass_s, passes):
    controller = controller_for(loss=loss, method=method)
    run(controller, lambda step: report(1 + 0.1 * step, seconds=pass_s), steps=3)
    assert controller.plan.passes == passes


@pytest.mark.parametrize(("pass_s", "is_thrifty"), [(10.0, True), (0.5, False)])
def test_no_exchange_is_spent_to_save_a_pass_that_is_shorter(pass_s, is_thrifty):
    totals = Totals(10**9, 1e9, 1e9, 1e9, 1.0)
    problem = Problem(
        settings=Settings(rank=2), shape=(10**7, 10), grid=(BLOCKS, 1), slice_mode=0, totals=totals
    )
    controller, now, plans = ToldController(problem, None, 0), 0.0, []
    for step in range(9):
        seconds = pass_s * controller.plan.share
        now += 1 + seconds
        gain = 0.1 * min(step, 2) + 1e-4 * step
        plans.append(
            controller.step(dict.fromkeys(range(BLOCKS), report(1 + gain, seconds=seconds)), now).plan
        )
    assert (plans[1].share < 1) == any(plan.look for plan in plans) == is_thrifty


def test_a_block_that_was_late_is_not_waited_for_again():
    controller, ready = controller_for(), dict.fromkeys(range(BLOCKS - 1), 0.0)
    run(controller, lambda step: report(1 + 0.1 * step), steps=2, blocks=lambda _: ready)
    assert controller.stragglers() == [BLOCKS - 1]
    assert controller.seal_at(ready, 2.0) == 2.0


def test_a_recovery_keeps_the_verdict_that_was_reached():
    controller = controller_for()
    run(controller, lambda _: report(), steps=2)
    assert controller.stage is Stage.FINISH and controller_for(controller.memory()).plan.closes
    assert run(controller_for(controller.memory()), lambda _: report()) == (Verdict.CONVERGED, 2)
    run(controller, lambda _: report(), steps=1)
    assert run(controller_for(controller.memory()), lambda _: report()) == (Verdict.CONVERGED, 1)


def test_an_overall_pace_that_is_only_heading_for_rest_is_not_yet_rest():
    gains = [5e-5 * pace for pace in (40, 8, 2.5, 1.2, 0.5, 0.5)]
    explained = 1 + np.cumsum([0, *gains])
    controller = controller_for(WITHOUT_A_GUESS)
    for step, each in enumerate(explained[:6]):
        assert controller.stage is Stage.TRAIN
        controller.step(dict.fromkeys(range(BLOCKS), report(each)), float(step))
    assert controller.stage is Stage.FINISH


def test_nor_is_it_when_the_last_refit_may_be_guessed():
    explained = 1 + np.cumsum([0, *(5e-5 * pace for pace in (40, 8, 2.5, 1.2, 0.5, 0.5))])
    controller, trained = controller_for(), 0
    while controller.stage is Stage.TRAIN:
        is_refit = controller.plan.refit
        run(controller, lambda _, at=trained, still=is_refit: report(explained[at], stride=1.0 - still), 1)
        trained += not is_refit
    assert trained >= 5


@pytest.mark.parametrize(("power", "verdict"), [(1.5, Verdict.CONVERGED), (0.1, Verdict.CONTINUE)])
def test_a_groups_pace_counts_for_less_only_if_it_is_falling(power, verdict):
    growth = np.cumprod(1 + 3e-3 * (np.arange(1, 9) / 7) ** -power)
    assert run(controller_for(), lambda step: report(quiet_group=growth[step]), steps=8)[0] is verdict


@pytest.mark.parametrize(("last_gain", "verdict"), [(4e-5, Verdict.CONVERGED), (6e-5, Verdict.CONTINUE)])
def test_a_last_refit_that_was_guessed_ends_the_fit_only_if_its_own_gauge_shows_rest(last_gain, verdict):
    controller, explained = controller_for(), 1 + np.cumsum([0, 1e-3, 1e-4, last_gain])
    run(controller, lambda step: report(explained[step]), steps=3)
    assert controller.plan.closes
    run(controller, lambda _: report(), steps=1)
    assert controller.plan.final and controller.plan.progress_estimate
    assert not controller_for(controller.memory()).plan.final
    assert run(controller, lambda _: report(explained[3], stride=0.0), steps=1)[0] is verdict
    if verdict is Verdict.CONTINUE:
        creeping = run(controller, lambda step: report(explained[3] + 1e-4 * min(step, 1)), steps=3)
        assert creeping[0] is Verdict.CONTINUE and not controller.plan.refit


def test_late_blocks_get_three_halves_of_the_time_that_the_quorum_took():
    controller = controller_for()
    run(controller, lambda step: report(1 + 1e-3 * step), steps=2)
    assert controller.seal_at(dict.fromkeys(range(BLOCKS - 1), 2.0), 2.0) == 3.5


def test_exchanges_wait_for_their_parts_only_while_a_block_is_behind():
    controller = controller_for()
    run(controller, lambda step: report(1 + 0.1 * step), steps=2)
    assert controller.plan.prompt and not controller.plan.barrier
    run(controller, lambda _: report(1.2), steps=1, blocks=lambda _: range(BLOCKS - 1))
    assert not controller.plan.prompt


def recovered_near_rest():
    """Under a sampled loss, a long fit whose last rounds were flat, and too few for its window."""
    controller = controller_for(loss="negative-binomial", shape=(20_000, 50))
    assert run(controller, lambda step: report(1 + 1e-3 * min(step, 180)), steps=200)[0] is Verdict.CONTINUE
    assert controller.stage is Stage.TRAIN
    return controller_for(controller.memory(), loss="negative-binomial", shape=(20_000, 50))


@pytest.mark.parametrize("pace", [-2e-4, 2e-4])
def test_flat_rounds_before_a_recovery_do_not_hide_a_loss_that_moves_after_it(pace):
    assert (
        run(recovered_near_rest(), lambda step: report(1.18 + pace * step), steps=20)[0] is Verdict.CONTINUE
    )


def test_two_flat_rounds_after_a_recovery_complete_the_window():
    assert run(recovered_near_rest(), lambda _: report(1.18)) == (Verdict.CONVERGED, 3)


@pytest.mark.parametrize("memory", [None, WITHOUT_A_GUESS])
def test_a_rest_is_no_convergence_once_a_block_has_reported_giants_that_drown_the_others(memory):
    def report_at(step):
        return report(1 + 1e-3 * (1 - 0.1**step), doubt="drowned" * (not step))

    assert run(controller_for(memory), report_at)[0] is Verdict.STOPPED


@pytest.mark.parametrize(("slices", "verdict"), [(40_000, Verdict.CONVERGED), (2000, Verdict.CONTINUE)])
def test_a_falling_pace_is_not_counted_on_where_small_groups_gains_lie_around_zero(slices, verdict):
    growth = np.cumprod(1 + 3e-3 * (np.arange(1, 9) / 7) ** -1.5)
    controller = controller_for(shape=(slices, 10))
    assert run(controller, lambda step: report(quiet_group=growth[step] - 2), steps=8)[0] is verdict


@pytest.mark.parametrize(("slices", "is_longer"), [(1000, True), (100_000, False)])
def test_a_small_group_with_little_gain_is_brought_closer_to_rest_but_not_for_ever(slices, is_longer):
    growth = np.cumprod(np.r_[np.full(20, 1.01), np.full(280, 1.0003)])
    ends = [
        run(
            controller_for(WITHOUT_A_GUESS, shape=(slices, 10)),
            lambda step, g=gains: report(quiet_group=g[step]),
        )
        for gains in (growth, 100 * growth)
    ]
    assert all(verdict is Verdict.CONVERGED for verdict, _ in ends)
    assert (ends[0][1] > 1.5 * ends[1][1]) == is_longer


@pytest.mark.parametrize(("explained", "verdict"), [(-1e30, Verdict.STOPPED), (1.0, Verdict.CONVERGED)])
def test_a_loss_that_stands_still_because_it_overflowed_has_not_converged(explained, verdict):
    controller = controller_for(msgspec.msgpack.encode(Memory(stage=Stage.TRAIN)), loss="poisson-log")
    assert run(controller, lambda _: report(explained))[0] is verdict
