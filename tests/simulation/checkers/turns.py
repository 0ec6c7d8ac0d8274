"""Some job of a dataset can always go on, or a status names what the operator must do."""

import asyncio

from tests.simulation import users
from tests.simulation.checkers import Violation

PATIENCE_S = 90


def unfinished(world):
    return {job.id for job in world.records.values() if not (job.ended or job.deleted or job.uploading)}


async def follow_advice(world, remedies):
    """Until every job has ended. `remedies` has, by the words that ask for it, what the operator does."""
    while waiting := unfinished(world):
        if await _any_ends(world, waiting):
            continue
        said = []
        for job in sorted(waiting):
            progress = await users.progress(world, job)
            said += (
                progress and progress.failure,
                world.records[job].state == "stalled" and world.records[job].reason,
            )
        remedy = next((own for words, own in remedies.items() if words in " ".join(filter(None, said))), None)
        if remedy is None:
            raise Violation(f"turns: no job ends, and no stall says what to do: {_states(world)}")
        if (job := await remedy()) and not await _any_ends(world, {job}):
            raise Violation(f"turns: what the operator was told to do does not end: {_states(world)}")


async def _any_ends(world, jobs):
    for _ in range(PATIENCE_S):
        await asyncio.sleep(1)
        if jobs - unfinished(world):
            return True
    return False


def _states(world):
    return [(world.records[job].state, world.records[job].reason) for job in sorted(unfinished(world))]
