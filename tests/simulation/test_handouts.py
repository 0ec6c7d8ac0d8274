"""What grows with a dataset's history leaves the leader once, and costs it no work for each node."""

import random
import sys
import tracemalloc
from collections import Counter

import numpy as np
import pytest

from elastic_cp.protocol.changes import compaction
from elastic_cp.protocol.core import codec, tree_calls
from elastic_cp.protocol.core.datasets import TileFile
from elastic_cp.protocol.core.ports import Epoch, Member
from elastic_cp.protocol.core.records import JobRecord, Source, Upload
from elastic_cp.protocol.core.stored import Named, Stored
from elastic_cp.protocol.epochs import allocation, handouts
from elastic_cp.tensor.source import InputFile
from elastic_cp.tensor.stored.rows import bounds
from tests.simulation.__main__ import run_seed
from tests.simulation.scenarios import finished, followers, request
from tests.simulation.test_datasets import play
from tests.simulation.world import World

ERASED, HASH_BYTES = 5000, 32
"""Each label has two hashes, which do not compress."""
STRANGERS = range(10**7, 10**7 + ERASED)


def lines_run(work):
    count = 0

    def trace(*_):
        nonlocal count
        count += 1
        return trace

    earlier = sys.gettrace()
    sys.settrace(trace)
    try:
        work()
    finally:
        sys.settrace(earlier)
    return count


def test_no_node_sends_the_erased_labels_more_than_a_few_times():
    async def story(world, taps):
        def count(seen):
            if seen.what == "request" and seen.name not in ("Put", "SaveNotes"):
                copies[seen.detail.caller.place] += len(seen.detail.body) // (ERASED * HASH_BYTES)
                ranges.update([seen.place] * (seen.name == "Rewrite"))

        await finished(world, await taps.erase(STRANGERS))
        copies, ranges = Counter(), set()
        world.watchers.append(count)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(allocation, "ROWS_PER_SMALLEST_BLOCK", 1)
            assert (await finished(world, await taps.add(list(taps.feed.files)))).state == "converged"
        assert len(ranges) > 4 * handouts.FAN_OUT and 0 < max(copies.values()) <= 1 + handouts.FAN_OUT

    play(story, World(0, 6, 4))


def test_an_erasure_outlives_a_node_that_was_to_pass_its_labels_on():
    async def story(world, taps):
        riders = [row.rider for row in next(iter(taps.feed.files.values()))[:3]]
        job, lost = await taps.erase([*riders, *STRANGERS]), followers(world)[0]
        await world.when(request("PassOn", at=lost), lambda _: lost.kill())
        assert (await finished(world, job)).changed.erased
        lost.start()

    play(story, World(0, 8))


@pytest.mark.parametrize("seed", range(8))
def test_random_faults_break_no_promise_if_every_value_is_passed_on(monkeypatch, seed):
    monkeypatch.setattr(handouts, "ENCLOSED_BYTES", 0)
    assert run_seed(seed, datasets=True)[-1] is None


def test_requests_that_are_made_of_the_same_objects_are_encoded_once(monkeypatch):
    encoded, fields = [], (Epoch("job", 1), 1, np.zeros(8, np.uint8), [])
    monkeypatch.setattr(codec, "dumps", encoded.append)
    tree_calls._encoded([((str(node),), handouts.PassOn(*fields)) for node in range(100)])
    assert len(encoded) == 1


def test_finding_readers_does_not_cost_files_times_nodes():
    common = {"incarnation": "", "pid": 1, "data_dir": "", "memory_bytes": 1}
    nodes = [
        Member(id=f"n{at}", address=f"n{at}:1", machine=f"m{at // 8}", host=f"m{at // 8}", **common)
        for at in range(512)
    ]
    file = InputFile(path="", size=1, mtime_ns=0, fingerprint="", pieces=1, rows=1)
    holders = [tuple(nodes[(at + step) % 512].id for step in (0, 8, 16)) for at in range(8 * 512)]
    sources = [Source(file, upload=Upload(file, "", Stored(1, 1, own))) for own in holders]
    claim, shares = allocation.Claim(JobRecord(id="job", submitted_at=0, spec=None), sources), []
    lines = lines_run(lambda: shares.append(allocation._around(nodes[:4], nodes, claim, set())))
    members = {node.id for node in shares[0].members}
    assert all(members.intersection(own) for own in holders)
    assert lines < 30 * (len(sources) + len(nodes))


def tile_file(name, low, high, rows):
    return TileFile(Named(name, Stored(1, 1, ())), 0, 0, low, high, 4, 10, rows)


@pytest.mark.parametrize("seed", range(20))
def test_a_file_is_merged_with_the_smaller_ones_beside_it_once_they_have_an_eighth_of_its_rows(seed):
    def rows_beside(small, large):
        shared = min(small.high, large.high) - max(small.low, large.low)
        return max(0, shared) * small.rows / (small.high - small.low)

    draw = random.Random(seed)
    cuts = [(draw.randrange(count), count) for count in draw.choices([1, 4, 7, 30], k=25)]
    files = [
        tile_file(str(at), *bounds(*cut), round(20 ** draw.uniform(0, 9))) for at, cut in enumerate(cuts)
    ]
    files.sort(key=lambda own: own.rows)
    wanted = set()
    for at, file in enumerate(files):
        if compaction.MERGED_RATIO * sum(rows_beside(own, file) for own in files[:at]) >= file.rows:
            wanted |= {file, *(own for own in files[:at] if rows_beside(own, file))}
    assert Counter(compaction.due(files)) == Counter(wanted)


def test_choosing_them_does_not_square_a_weeks_files():
    files = [tile_file(str(at), *bounds(at % 1024, 1024), 100) for at in range(2048)]
    tracemalloc.start()
    try:
        assert len(set(compaction.due(files))) == len(files)
        assert tracemalloc.get_traced_memory()[1] < 1000 * len(files)
    finally:
        tracemalloc.stop()
