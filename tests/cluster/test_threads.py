import asyncio
import os
import sys
import threading

import pytest

from elastic_cp.cluster.processes.threads import ThreadPools


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux gives each thread a priority")
def test_long_work_is_niced_and_does_not_hold_up_quick_work():
    threads, release, normal = ThreadPools(), threading.Event(), os.nice(0)

    async def scenario():
        long = asyncio.gather(*(threads.compute(lambda: release.wait() and os.nice(0)) for _ in range(70)))
        await asyncio.sleep(0)
        assert await threads.quick(lambda: os.nice(0)) == normal
        release.set()
        assert set(await long) == {min(normal + 10, 19)} and os.nice(0) == normal

    asyncio.run(scenario())
