"""The check of a warm export's order tells the earlier result's from any other."""

import pytest

from elastic_cp.model.search import component_numbers
from tests.simulation import users
from tests.simulation.scenarios import finished, play
from tests.simulation.test_checkers import assert_caught
from tests.simulation.world import World

MISTAKES = {
    "reversed": lambda order: order[::-1],
    "reversed but for the marks": lambda order: (*order[-2::-1], order[-1]),
    "two swapped": lambda order: (order[1], order[0], *order[2:]),
    "as in the center": lambda order: tuple(sorted(order)),
}


async def warm_job(world):
    await finished(world, await users.submit(world, warm=True))


def test_a_warm_export_is_in_the_earlier_order():
    play(warm_job, World(0))


@pytest.mark.parametrize("mistake", MISTAKES)
def test_any_other_order_is_caught(plant, mistake):
    @plant(component_numbers, "kept_order")
    def wrong(kept_order, *arguments):
        return MISTAKES[mistake](kept_order(*arguments))

    assert_caught("not exported in the earlier result's order", warm_job)
