"""A release's dataset is read by today's rules, while its results keep theirs."""

import contextlib

import pytest

from elastic_cp import Cluster, InputError, anomalies, fit, verify
from elastic_cp.tensor.source import READER_EDITION
from tests.cli.test_dataset_options import week
from tests.tensor.reading_support import save

pytestmark = [
    pytest.mark.parametrize("release", ["e85b66e"], indirect=True),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]


def test_later_adds_are_checked_as_fits_are(release, tmp_path):
    def file(number, price):
        rows = week(number)
        more = {"day": [time[:10] for time in rows["time"]], "price": [price] * len(rows["time"])}
        save(path := tmp_path / f"{number}.csv", rows | more)
        return path

    (outages := tmp_path / "outages.csv").write_text("station,start,end\n72,2025-03-04,2025-03-05\n")
    there, old = ["--cluster", tmp_path / "cluster"], tmp_path / "old"
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 1)
    try:
        words = ["--modes", "card,station,day,time", "--where", "price=2.50", "--unknown", outages]
        release.run("dataset", "add", "taps", file(0, "2.50"), *words, *there)
        release.run("fit", "dataset:taps", "--rank", 1, "--out", old, *there)
    finally:
        release.run("cluster", "down", tmp_path / "cluster")

    with Cluster.up(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset = cluster.dataset("taps")
        assert verify(old, dataset, cluster=cluster).agrees
        assert not anomalies(old, dataset, ["station"], cluster=cluster)
        with pytest.raises(InputError, match="2,50"):
            dataset.add(file(1, '"2,50"'))
        for _ in range(2):
            result = fit(dataset, 1, cluster=cluster, modes=["card", "station", "time:hour"])
            assert result.summary.options["reader_edition"] == READER_EDITION
            assert result.summary.reading().spelling_edition == 6
            assert dataset.add(file(1, "2.50")).rows == 336
