"""A dataset's fit that begins again goes by its command's words and the version that it then reads."""

import pyarrow as pa

from elastic_cp.protocol.access.label_files import with_lists
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.tensor.input.unknown.list_reader import read_list
from elastic_cp.tensor.source import InputOptions
from tests.simulation.inputs import MODES
from tests.simulation.scenarios import finished, request
from tests.simulation.stored_datasets import NAME
from tests.simulation.test_datasets import play, state_of


async def restarted_after(change, world, taps):
    job = await taps.fit()
    await world.when(request("OpenWindow"))
    await world.control.cancel(job)
    await finished(world, await change())
    await world.control.restart(job)
    return await finished(world, job, 300)


def test_it_has_none_of_the_earlier_versions_outages():
    async def story(world, taps):
        def declare(weight):
            listed = read_list(pa.table({MODES[1]: ["987654"], "weight": [weight]}), InputOptions())
            options = taps.feed.options | {"unknown": listed}
            return taps._submit(tuple(taps.feed.files)[:3], options, change=Change(dataset=NAME))

        await finished(world, await declare(0.5))
        record = await restarted_after(lambda: declare(0.25), world, taps)
        record = await with_lists(world.control, record, Patience(10))
        assert record.spec.options.unknown.rows().weights.tolist() == [0.25]

    play(story)


def test_it_is_listed_after_an_erasure_for_what_its_first_run_left_in_the_ledger():
    async def story(world, taps):
        rider = next(iter(taps.feed.files.values()))[0].rider
        record = await restarted_after(lambda: taps.erase([rider]), world, taps)
        assert (await state_of(world)).jobs_before_erasure == (record.id,)

    play(story)
