"""A read that ends late doubles the patience for the next hang, which must not be waited for twice."""

from elastic_cp.protocol.listing import reads
from tests.simulation import users
from tests.simulation.scenarios import request, stalled
from tests.simulation.test_rare_meetings import guards, within
from tests.simulation.world import narrow_tree


@guards(
    reads.WatchedReads, "refuse_if_hung", lambda *_: None, shows_as="waited for twice", limits=narrow_tree(2)
)
async def test_a_hang_that_follows_a_mended_one_is_waited_for_once(world):
    mend = world.mounts.hang([place.machine for place in world.places])
    job, mends = await users.submit(world), []
    await stalled(world, job, "hangs on")
    mend()
    await world.when(
        lambda seen: request("SurveyPiece")(seen) and seen.detail.caller.place is not world.leader,
        lambda seen: mends.append(world.mounts.hang([seen.place.machine])),
    )
    patience_s = 2 * reads.FIRST_PATIENCE_S
    await within(world, patience_s + 15, lambda: world.records[job].ended, "the hang was waited for twice")
    mends[0]()
