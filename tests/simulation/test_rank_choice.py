"""The choice among ranks that do not all have a predictive fit."""

import pytest

from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.figure import HeldOut
from tests.simulation import counting, users
from tests.simulation.scenarios import finished, play
from tests.simulation.test_time_limits import ENDLESS
from tests.simulation.world import World

LOWER, HIGHER = counting.RANK, counting.RANK + 1


def estimated(monkeypatch, lower, higher):
    """Each is an estimate and its error."""
    terms = {LOWER: lower, HIGHER: higher}
    monkeypatch.setattr(counting, "predictive_fit", lambda seed, rank: terms[rank][0])
    monkeypatch.setattr(counting, "predictive_error", lambda rank: terms[rank][1])


@pytest.mark.parametrize(
    ("lower", "higher", "kept"),
    [
        pytest.param((0.297, 0.019), (0.351, 0.057), HIGHER, id="better by about its error"),
        pytest.param((0.30, 0.019), (0.31, 0.021), HIGHER, id="just without a figure"),
        pytest.param((0.05, 0.022), (0.19, 0.19), HIGHER, id="neither has a figure"),
        pytest.param((0.30, 0.019), (0.31, 0.0), HIGHER, id="both have one"),
        pytest.param((0.30, 0.019), (0.29, 0.2), LOWER, id="its error is not in its favour"),
        pytest.param((0.30, 0.05), (0.28, 0.019), LOWER, id="the lower is the rough one"),
    ],
)
def test_a_rough_estimate_competes_with_a_close_one(monkeypatch, lower, higher, kept):
    estimated(monkeypatch, lower, higher)

    async def story(world):
        record = await finished(world, await users.submit(world, ranks=2))
        assert (await users.export(world, record.id)).manifest.rank == kept

    play(story, World(0))


@pytest.mark.parametrize(
    ("higher", "hurried", "kept"),
    [
        pytest.param(0.6, {LOWER: 0.11, HIGHER: 0.03}, HIGHER, id="neither got far"),
        pytest.param(0.6, {HIGHER: 0.0}, HIGHER, id="one began again after a kill"),
        pytest.param(0.1, {HIGHER: 0.5}, LOWER, id="it had no time to fit the noise"),
    ],
)
def test_no_rank_is_chosen_by_how_far_its_stand_in_got(monkeypatch, higher, hurried, kept):
    def gain_afresh(problem, *_):
        if (gain := hurried.get(problem.settings.rank)) is None:
            return counting.held_out(problem)
        return HeldOut((Estimate(gain, 0.0),), fit=gain, was_hurried=True)

    monkeypatch.setattr("elastic_cp.model.prediction.held_out.is_fitted_afresh", lambda problem: True)
    monkeypatch.setattr(counting, "gain_afresh", gain_afresh)
    estimated(monkeypatch, (0.3, 0.03 * (LOWER in hurried)), (higher, 0.03))

    async def story(world):
        record = await finished(world, await users.submit(world, ranks=2, time_limit_s=100))
        assert record.rank == kept and record.finals[HIGHER].predictive_fit is None

    play(story, World(0))


def test_a_rank_whose_measure_was_given_up_does_not_beat_one_that_found_no_pattern(monkeypatch):
    monkeypatch.setattr("elastic_cp.model.prediction.held_out.is_fitted_afresh", lambda problem: True)
    estimated(monkeypatch, (-0.003, 0.0), (-0.5, 0.0))

    async def story(world):
        world.wires.delays.append(
            lambda flight: (
                flight.kind == "FitAfresh" and flight.request.problem.settings.rank == HIGHER and 15.0
            )
        )
        record = await finished(world, await users.submit(world, exchanges=ENDLESS, ranks=2, time_limit_s=5))
        world.wires.delays.clear()
        assert [record.finals[rank].predictive_fit for rank in (LOWER, HIGHER)] == [-0.003, None]
        assert record.rank == LOWER

    play(story, World(0))


@pytest.mark.parametrize(("delay_s", "kept"), [(0.0, HIGHER), (200.0, LOWER)])
def test_scores_on_the_same_cells_decide_if_every_rank_has_one(monkeypatch, delay_s, kept):
    monkeypatch.setattr("elastic_cp.model.prediction.ranking.folds_of", lambda problem: 10)
    monkeypatch.setattr(counting, "held_out_score", lambda seed, rank: {LOWER: 0.1, HIGHER: 0.2}[rank])
    estimated(monkeypatch, (0.4, 0.05), (0.3, 0.05))

    async def story(world):
        world.wires.delays.append(
            lambda flight: (
                flight.kind == "ScoreFolds" and flight.request.problem.settings.rank == HIGHER and delay_s
            )
        )
        record = await finished(world, await users.submit(world, ranks=2, time_limit_s=10))
        world.wires.delays.clear()
        assert record.finals[LOWER].held_out_score == pytest.approx(0.1) and record.rank == kept

    play(story, World(0))
