"""Corrections, incomplete rows and a list of riders outlive killed nodes and an emptied disk (D1, D3, D4)."""

from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster, ElasticError
from tests.faults.testbed import Testbed as Bed
from tests.faults.testbed import until
from tests.simulation.checkers.changes import Contents
from tests.simulation.checkers.datasets import version_files
from tests.simulation.feeds import write_feed


def write(path, rows):
    pq.write_table(pa.Table.from_pylist([row._asdict() for row in rows]), path)
    return path


def untidy_feed(folder):
    """Every seventh tap lacks its fare, until a correction changes its count."""
    feed = write_feed(folder, 1, taps=3000, reverts=False)
    for path, rows in feed.files.items():
        rows[:] = [row if row.transaction % 7 or row.count == 9 else row._replace(fare=None) for row in rows]
        write(path, rows)
    return feed


def exported_sums(folder, mode):
    sums = Counter()
    for row in pq.read_table(folder / "sums" / "own").to_pylist():
        sums[row["%day"], row["%hour"], row[mode]] += row["%sum"]
    return sums


def true_sums(rows, mode):
    sums = Counter()
    for row in rows:
        if (label := getattr(row, mode)) is not None:
            sums[row.time.date(), row.time.hour, str(label)] += row.count
    return sums


def test_an_untidy_feed_outlives_faults(tmp_path):
    with Bed(tmp_path, 5, environment={"FAULTS_PACE_S": "0"}) as bed, Cluster(bed.path) as cluster:
        feed, dataset = untidy_feed(bed.data / "feed"), cluster.dataset("taps")
        paths = list(feed.files)
        riders = [row.rider for row in feed.files[paths[0]]]
        left_out, erased = riders[:2], riders[1:3]
        options = feed.options | {"drop_incomplete": True, "leave_out": {"rider": left_out}}

        def has_three_copies():
            disks = bed.files().values()
            files = version_files(dataset._record()).items()
            return all(sum(own.get(name) == file.checksum for own in disks) >= 3 for name, file in files)

        for nights, point in ((2, "Deliver"), (4, "Rewrite"), (6, "Confirm")):
            bed.set_trap(point, "kill")
            dataset.add(paths[:nights], **options)
            assert bed.trapped(point, "kill", 1)
        bed.mend()
        assert until(has_three_copies)
        with bed.emptied(bed.machines[4]):
            changed = dataset.erase({"rider": erased})
        rows = [row for *_, row in Contents().after(feed, paths, erased=left_out + erased).rows]
        assert (changed.version, changed.rows) == (4, len(rows))
        bed.mend()
        assert until(has_three_copies)

        with bed.down([bed.machines[3]]):
            counting = {row.transaction: row for row in rows}
            corrected = [row for row in feed.files[paths[0]] if counting.get(row.transaction, row) != row]
            with pytest.raises(ElasticError, match="--no-reverts"):
                dataset.add(write(bed.data / "feed" / "old-copy.parquet", corrected[:1]))
            for mode, incomplete in (("station", 0), ("fare", sum(row.fare is None for row in rows))):
                job = cluster.submit(dataset, 1, modes=["rider", mode, "time:date"])
                result = job.finish(tmp_path / mode)
                assert (result.summary.dataset.version, result.summary.incomplete_rows) == (4, incomplete)
                assert exported_sums(result.path, mode) == true_sums(rows, mode)
            assert incomplete
