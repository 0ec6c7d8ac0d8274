"""Real nodes are killed at every stage of a load by key, and the tensor is still DuckDB's."""

import pytest

from elastic_cp import Cluster
from tests.faults import testbed
from tests.tensor.feeds import write_feed


@pytest.mark.parametrize(
    ("seed", "key", "points"),
    [
        (0, ["card", "transaction"], ("Shuffle", "Deliver", "CountLabels", "Offers")),
        (4, ["transaction"], ("Deliver", "GetSuperseded", "Build")),
    ],
)
def test_a_load_by_key_survives_kills(tmp_path, seed, key, points):
    with testbed.Testbed(tmp_path, 5) as bed, Cluster(bed.path) as cluster:
        (folder := bed.data / "feed").mkdir(parents=True)
        feed = write_feed(folder, seed, taps=20_000, key=key)
        for point in points:
            bed.set_trap(point, "kill")
        job = cluster.submit(folder, 1, grid=(4, 1, 1, 1), **feed.options)
        assert all(bed.trapped(point, "kill") for point in points)
        job.wait()
        summary = job.export(tmp_path / "result").summary
    assert (tuple(summary.shape), summary.nnz) == (feed.shape, len(feed.entries))
    assert summary.total == sum(feed.cells.values())
    assert (summary.superseded_rows, summary.dropped_rows) == (feed.superseded, feed.dropped)
