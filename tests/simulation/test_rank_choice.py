"""The choice among ranks by their intervals."""

import pytest
from msgspec.structs import replace

from elastic_cp.model.prediction.estimate import Estimate
from elastic_cp.model.prediction.interval import HeldOut
from tests.simulation import counting, users
from tests.simulation.scenarios import finished, play
from tests.simulation.test_time_limits import ENDLESS
from tests.simulation.world import World

LOWER, HIGHER = counting.RANK, counting.RANK + 1


def estimated(monkeypatch, lower, higher):
    """Each is an estimate and its doubt."""
    terms = {LOWER: lower, HIGHER: higher}
    monkeypatch.setattr(counting, "predictive_fit", lambda seed, rank: terms[rank][0])
    monkeypatch.setattr(counting, "predictive_error", lambda rank: terms[rank][1])


@pytest.mark.parametrize(
    ("lower", "higher", "best"),
    [
        pytest.param((0.30, 0.005), (0.56, 0.005), [HIGHER], id="clearly better"),
        pytest.param((0.56, 0.005), (0.30, 0.005), [LOWER], id="clearly worse"),
        pytest.param((0.297, 0.019), (0.351, 0.057), [LOWER, HIGHER], id="better by about its error"),
        pytest.param((0.30, 0.019), (0.42, 0.019), [HIGHER, LOWER], id="likely better"),
        pytest.param((0.30, 0.019), (0.29, 0.2), [LOWER, HIGHER], id="worse by less than its error"),
    ],
)
def test_a_rank_wins_only_if_the_intervals_are_apart(monkeypatch, lower, higher, best):
    estimated(monkeypatch, lower, higher)

    async def story(world):
        record = await finished(world, await users.submit(world, ranks=2))
        assert (await users.export(world, record.id)).manifest.rank == best[
            0
        ] and record.best_ranks == sorted(best)
        said = [event.text for event in record.events if "cannot tell" in event.text]
        assert said == [f"rank {best[0]} is kept; cannot tell it from rank {rank}" for rank in best[1:]]

    play(story, World(0))


@pytest.mark.parametrize("hurried", [{LOWER: 0.03, HIGHER: 0.11}, {LOWER: 0.0}, {HIGHER: 0.5}])
def test_no_rank_is_chosen_by_how_far_its_stand_in_got(monkeypatch, hurried):
    def gain_afresh(problem, *_):
        if (gain := hurried.get(problem.settings.rank)) is None:
            return counting.held_out(problem)
        return HeldOut((Estimate(gain, 0.0),), fit=gain, was_hurried=True)

    monkeypatch.setattr("elastic_cp.model.prediction.held_out.is_fitted_afresh", lambda problem: True)
    monkeypatch.setattr(counting, "gain_afresh", gain_afresh)
    estimated(monkeypatch, (0.3, 0.0), (0.3, 0.0))

    async def story(world):
        record = await finished(world, await users.submit(world, ranks=2, time_limit_s=100))
        assert record.rank == LOWER and record.best_ranks == [LOWER, HIGHER]
        assert all(record.finals[rank].predictive_interval is None for rank in hurried)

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
        assert record.finals[LOWER].predictive_interval and not record.finals[HIGHER].predictive_interval
        assert record.rank == LOWER

    play(story, World(0))


def test_a_job_that_ended_by_an_earlier_rule_keeps_its_rank(monkeypatch):
    estimated(monkeypatch, (0.3, 0.0), (0.6, 0.0))

    async def story(world):
        record = await finished(world, await users.submit(world, ranks=2))
        unmeasured = tuple(replace(each, predictive_interval=None) for each in record.manifests)
        released = replace(record, manifests=unmeasured)
        assert released.latest.rank == released.rank == HIGHER and released.best_ranks == [LOWER, HIGHER]

    play(story, World(0))
