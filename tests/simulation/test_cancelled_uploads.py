"""Files that arrive after a cancellation's own sweep go within seconds too."""

import asyncio

import pytest

from elastic_cp.protocol.access.uploader import Uploader
from tests.simulation.test_datasets import play


def test_nodes_that_have_swept_a_cancelled_add_sweep_it_again_when_its_upload_ends():
    async def story(world, taps):
        send, names, files = Uploader.send_input, [], list(taps.feed.files)

        async def cancel_halfway(uploader, job, index, file):
            if index == len(files) // 2:
                await world.control.cancel(job)
                await asyncio.sleep(5)
            names.append((upload := await send(uploader, job, index, file)).name)
            return upload

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Uploader, "send_input", cancel_halfway)
            job = await taps.add(files, upload=True)
        await asyncio.sleep(5)
        assert (world.records[job].state, len(names)) == ("cancelled", len(files))
        assert not [name for name in names for place in world.places if name in place.platter.files]

    play(story)
