"""A local cluster keeps no copies of blocks, so one that is brought up again reads the input again."""

import os

import pytest

from elastic_cp import Cluster, InputError
from tests.cli.running import ENDLESS
from tests.cluster.waiting import eventually

LINES = [f"{10_000 + row % 997},{row % 89:02d},{row % 7},{1 + row % 3}\n" for row in range(30_000)]
UNSAMPLED = 13_000
"""A line that the file's fingerprint does not cover."""


def write(path, lines):
    path.write_text("".join(["rider,stop,day,count\n", *lines]))
    os.utime(path, ns=(0, 0))


def swapped_stops(a, b):
    """Two lines of one count trade their stops, which keeps every label, total and margin."""
    lines = list(LINES)
    lines[a], lines[b] = (LINES[i][:6] + LINES[j][6:8] + LINES[i][8:] for i, j in ((a, b), (b, a)))
    return lines


def swapped_lines(a, b):
    lines = list(LINES)
    lines[a], lines[b] = LINES[b], LINES[a]
    return lines


@pytest.mark.parametrize("edit", [swapped_stops, swapped_lines])
def test_a_job_goes_on_only_with_the_tensor_that_it_loaded(tmp_path, edit):
    write(path := tmp_path / "taps.csv", LINES)
    with Cluster.up(tmp_path / "cluster", 2) as cluster:
        try:
            job = cluster.submit(path, 2, **ENDLESS)
            eventually(lambda: job.status().state == "running")
        finally:
            cluster.down()
    write(path, edit(UNSAMPLED, UNSAMPLED + 3))
    with Cluster.up(tmp_path / "cluster") as cluster:
        try:
            job = cluster.job(job.id)
            eventually(lambda: any(event.kind == "failure" for event in job.logs()))
            eventually(lambda: job.status().state in ("running", "failed"))
            assert job.status().state == ("failed" if edit is swapped_stops else "running")
            if edit is swapped_stops:
                with pytest.raises(InputError, match="the input has changed since it was first read"):
                    job.wait()
        finally:
            cluster.down()
