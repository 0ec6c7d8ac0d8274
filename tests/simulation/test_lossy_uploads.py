"""An upload whose connection keeps breaking goes on from where it was."""

import asyncio

import pytest

from elastic_cp.protocol.access.uploading import Uploader
from elastic_cp.protocol.core import packing
from elastic_cp.protocol.core.ports import Unreachable
from tests.simulation.scenarios import holders, play
from tests.simulation.world import World

FILE_BYTES, BYTES_PER_S = 6 << 20, 125_000
NAME = "job/upload/0"


class Breaking:
    """A slow link, on which a connection carries up to a quarter of the file, or loses a reply."""

    def __init__(self, world):
        self.sent_bytes, self._left = 0, {}
        self._network, self._random = world.control.network, world.random("link")

    async def call(self, address, request):
        left = self._left.pop(address, None) or self._random.randrange(FILE_BYTES // 4)
        self.sent_bytes += (sent := min(left, len(request.data)))
        await asyncio.sleep(sent / BYTES_PER_S)
        if sent < left:
            answer = await self._network.call(address, request)
            if self._random.random() > 0.1:
                self._left[address] = left - sent
                return answer
        raise Unreachable("connection reset")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_a_file_arrives_whole_although_no_connection_carries_all_of_it(seed, restarts):
    async def story(world):
        link, content = Breaking(world), world.random("file").randbytes(FILE_BYTES)
        uploader = Uploader("job", link, world.control.nodes)
        sending = asyncio.create_task(uploader._send(NAME, packing.as_array(content)))
        await asyncio.sleep(20)
        for place in world.places * restarts:
            place.kill()
            place.start()
        stored = await sending
        assert {place.id for place in holders(world, NAME)} >= set(stored.holders) and len(
            stored.holders
        ) == 2
        for place in holders(world, NAME):
            assert bytes(place.platter.files.pop(NAME).data) == content
        assert link.sent_bytes < (1.9 if restarts else 1.4) * 2 * FILE_BYTES

    play(story, World(seed, 3))
