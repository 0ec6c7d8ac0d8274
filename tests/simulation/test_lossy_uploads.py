"""An upload whose connection keeps breaking goes on from where it was."""

import asyncio
import itertools

import pytest

from elastic_cp.errors import Stalled
from elastic_cp.protocol.access.uploader import Uploader
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.core.tasks import now
from tests.simulation.scenarios import holders, play
from tests.simulation.world import World

FILE_BYTES, BYTES_PER_S = 6 << 20, 125_000
OUTAGE_S = 5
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
        sending = asyncio.create_task(uploader._send(NAME, stored_format.as_array(content)))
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


class Outages:
    """A slow link to one machine's node, which loses what it has at each of these shares of the file."""

    def __init__(self, world, shares):
        self._network, self._shares = world.control.network, iter(shares)
        self._share, self._address, self._back_at = next(self._shares), None, 0.0

    async def call(self, address, request):
        if address != (flaky := self._address or address):
            return await self._network.call(address, request)
        self._address = flaky
        if now() < self._back_at:
            raise Unreachable("connection refused", gone=True)
        await asyncio.sleep(len(request.data) / BYTES_PER_S)
        if (end := request.offset + len(request.data)) > self._share * FILE_BYTES:
            self._share, self._back_at = next(self._shares, 1), now() + OUTAGE_S
            raise Unreachable("connection refused", gone=True)
        await self._network.call(address, request)
        return end


def send_through_outages(shares):
    async def story(world):
        await world.control.until_assembled()
        uploader = Uploader("job", Outages(world, shares), world.control.nodes, stall_timeout_s=20)
        async with asyncio.timeout(3600):
            await uploader._send(NAME, stored_format.as_array(bytes(FILE_BYTES)))
        assert [len(place.platter.files.pop(NAME).data) for place in world.places] == [FILE_BYTES] * 2

    play(story, World(0, 2))


@pytest.mark.parametrize("shares", [[0.1, 0.7], [0.9, 0.6], [tenth / 10 for tenth in range(1, 10)]])
def test_short_outages_of_one_upload_are_not_one_long_stall(shares):
    send_through_outages(shares)


def test_an_upload_that_never_gets_further_ends():
    with pytest.raises(Stalled):
        send_through_outages(itertools.repeat(0.5))
