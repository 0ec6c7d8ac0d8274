"""The bounds on an idle node's tasks leave no room for one that has leaked."""

from tests.simulation import users
from tests.simulation.checkers import rest
from tests.simulation.scenarios import finished, followers, scenario

OF_EVERY_NODE = [
    "Branch.run",
    "Election.run",
    "Event.wait",
    "Following._keep_beating",
    "Following.run",
    "Place._live",
    "Sweeper.run",
    "keep_greeting",
]
OF_THE_LEADER = [
    *OF_EVERY_NODE,
    "Election._hand_over",
    "Election._renew",
    "Leader._keep_roster",
    "Leader._rescan",
    "Leader._schedule",
    "Leader._tend",
    "Leader.run",
    "Root.run",
    "Upkeep._rescue_datasets",
    "Upkeep.repair",
]


def tasks_of(place):
    return sorted(task.get_coro().__qualname__ for task in place.process.tasks)


@scenario(machines=3)
async def test_an_idle_node_may_have_its_standing_tasks_and_no_other(world):
    await finished(world, await users.submit(world, exchanges=2))
    await users.until(world, lambda: not rest.leaked_tasks(world))
    assert tasks_of(world.leader) == sorted(OF_THE_LEADER)
    assert all(tasks_of(place) == OF_EVERY_NODE for place in followers(world))
    assert {"follower": len(OF_EVERY_NODE), "leader": len(OF_THE_LEADER)} == rest.IDLE_TASKS
