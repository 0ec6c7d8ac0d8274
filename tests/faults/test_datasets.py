"""D1 to D4 on real machines with etcd: each change of a dataset meets a fault, while it is being fitted."""

from datetime import date

import pyarrow as pa
import pytest

from elastic_cp import Cluster, ElasticError, verify
from tests.faults.testbed import Testbed as Bed
from tests.faults.testbed import until
from tests.simulation.checkers.changes import Contents
from tests.simulation.checkers.datasets import version_files
from tests.simulation.feeds import write_feed

MODES = ["rider", "station", "time:date"]


class History:
    """What the user was told, beside what the plain rules make of the same changes."""

    def __init__(self, bed, cluster):
        self._bed, self._cluster, self.dataset = bed, cluster, cluster.dataset("taps")
        self.feed = write_feed(bed.data / "feed", 1, taps=20_000)
        self.versions, self._fits = [Contents()], []

    def add(self, nights):
        paths = list(self.feed.files)[:nights]
        self._confirm(self.dataset.add(paths, **self.feed.options), files=paths)

    def drop(self, before):
        self._confirm(self.dataset.drop(before), before=before)

    def erase(self, riders):
        self._confirm(self.dataset.erase({"rider": riders}), erased=riders)

    def begin_a_fit(self):
        self._fits.append((len(self.versions) - 1, self._cluster.submit(self.dataset, 1, modes=MODES)))

    def check_the_fits(self):
        while self._fits:
            least, job = self._fits.pop()
            result = job.finish(self._bed.folder / job.id)
            version = result.summary.dataset.version
            assert version >= least
            rows = pa.Table.from_pylist([row._asdict() for *_, row in self.versions[version].rows])
            assert verify(result, rows).disagreements == []

    def named(self):
        return version_files(self.dataset._record())

    def on_disks(self):
        return {name for files in self._bed.files().values() for name in files if name.startswith("dataset-")}

    def fewest_copies(self):
        disks = self._bed.files().values()
        return min(
            sum(own.get(name) == file.checksum for own in disks) for name, file in self.named().items()
        )

    def _confirm(self, changed, **change):
        assert self.fewest_copies() >= 2
        if (contents := self.versions[-1].after(self.feed, **change)) != self.versions[-1]:
            self.versions.append(contents)
        assert (changed.version, changed.rows) == (len(self.versions) - 1, len(contents.rows))


def test_a_dataset_outlives_a_fault_at_each_change(tmp_path):
    with Bed(tmp_path, 5, environment={"FAULTS_PACE_S": "0"}) as bed, Cluster(bed.path) as cluster:
        history = History(bed, cluster)
        for nights, points in ((2, ["Deliver", "Rewrite"]), (3, ["SaveCancelled"]), (4, ["Confirm"])):
            for point in points:
                bed.set_trap(point, "kill")
            history.add(nights)
            assert all(bed.trapped(point, "kill", 1) for point in points)
            history.begin_a_fit()
        history.check_the_fits()

        with bed.full_disks(bed.machines), pytest.raises(ElasticError, match="the dataset is unchanged"):
            history.add(5)
        assert until(lambda: history.fewest_copies() >= 3, 60)
        with bed.emptied(bed.machines[4]):
            history.drop(date(2025, 3, 5))
        assert until(lambda: history.fewest_copies() >= 3, 60)

        before = history.named().keys()
        with bed.down([bed.machines[3]]):
            history.begin_a_fit()
            history.erase([rows[0].rider for rows in history.feed.files.values()])
            history.check_the_fits()
            assert until(lambda: history.dataset.show().erasure.machines == ("m3",), 60)
        assert until(lambda: not history.dataset.show().erasure, 60)
        assert (replaced := before - history.named().keys()) and not replaced & history.on_disks()

        history.add(6)
        with bed.down(bed.machines):
            assert bed.corrupt(bed.machines[0], "dataset-*/*/*")
        bed.mend()
        history.begin_a_fit()
        history.check_the_fits()
        assert history.dataset.add(list(history.feed.files)).version == len(history.versions) - 1
        receipts = {name for name in history.on_disks() if name.split("/")[1] == "erasures"}
        assert len(receipts) == 1, "only that of its one erasure outlasts a dataset, for a restore"
        history.dataset.delete()
        assert until(lambda: history.on_disks() == receipts, 60)
