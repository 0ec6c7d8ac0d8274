"""A fit with a key is verified here, and on nodes whose rows correct each other's."""

import shutil

import pytest

import elastic_cp
from tests.cli.on_nodes import verify_on_nodes

MODES = ["card", "station", "time:hour-of-week", "fare"]


@pytest.mark.parametrize(
    ("format", "options"),
    [
        ("parquet", {"key": ["transaction"]}),
        ("csv.gz", {"key": ["card", "transaction"], "since": "2025-03-04", "until": "2025-03-07"}),
    ],
)
def test_a_feed_with_late_repeated_and_corrected_rows(cluster, tmp_path, format, options):
    trouble = {"late": 0.05, "repeated": 0.05, "corrected": 0.1}
    feed = elastic_cp.generate_raw(tmp_path / "feed", 600, 12, format=format, **trouble)
    result = elastic_cp.fit(feed.folder, 2, cluster=cluster, modes=MODES, **options)
    assert result.summary.superseded_rows == feed.repeated + feed.corrected
    assert result.summary.total + result.summary.dropped_rows == feed.taps
    assert (whole := elastic_cp.verify(result, feed.folder, memory_bytes=100_000)).agrees

    found = verify_on_nodes(result, feed.folder, cluster)
    assert found.agrees and found.loss == pytest.approx(whole.loss, rel=1e-12)

    clean = elastic_cp.generate_raw(tmp_path / "clean", 600, 12, format=format)
    (only,) = elastic_cp.verify(result, clean.folder).disagreements
    assert "number of superseded rows" in only


def test_the_jobs_order_decides_among_small_files_that_have_moved(cluster, tmp_path):
    """Each file corrects half of the one before, whose stop is a label that the result lacks."""
    (tmp_path / "taps").mkdir()
    moved = [tmp_path / f"{99 - number}.csv" for number in range(40)]
    for number, path in enumerate(moved):
        taps = range(10 * number, min(10 * number + 20, 400))
        rows = (f"{tap},{tap % 35},{tap % 5 if tap // 10 == number else 'wrong'}\n" for tap in taps)
        path.write_text("".join(["tap,card,stop\n", *rows]))
        shutil.copy(path, tmp_path / f"taps/{number:02}.csv")
    result = elastic_cp.fit(tmp_path / "taps", 1, tmp_path / "out", cluster=cluster, key=["tap"])
    assert result.summary.total == 400 and elastic_cp.verify(result, moved).agrees
    assert verify_on_nodes(result, moved, cluster).agrees
