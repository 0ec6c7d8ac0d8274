"""What a release stored by a guess does no more harm."""

import contextlib

import pytest

from elastic_cp import Cluster, InputError, fit
from tests.cli.test_dated_by import ISSUED_FIRST, SECOND_WEEK, by_day, taps
from tests.tensor.reading_support import save

pytestmark = pytest.mark.parametrize("release", ["e85b66e"], indirect=True)


def test_its_first_dated_column_its_digests_and_its_open_outage(release, tmp_path):
    def run(*words):
        release.run(*words, "--cluster", tmp_path / "cluster")

    others = [str(number) for number in range(100_000, 120_000)]
    (cards := tmp_path / "cards.txt").write_text("".join(f"00{card}\n" for card in others))
    (outages := tmp_path / "outages.csv").write_text("station,start,end\nS1,2025-03-04,\n")
    save(first := tmp_path / "a.csv", taps(range(14)))
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 2)
    try:
        run(
            "dataset",
            "add",
            "taps",
            first,
            "--modes",
            ",".join(ISSUED_FIRST),
            "--exact-labels",
            "--unknown",
            outages,
        )
        run("dataset", "erase", "taps", "--labels", f"card={cards}")
        run(
            "fit",
            "dataset:taps",
            "--modes",
            "card,station,time:weekday",
            "--rank",
            1,
            "--out",
            tmp_path / "old",
        )
    finally:
        release.run("cluster", "down", tmp_path / "cluster")

    with Cluster.up(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset = cluster.dataset("taps")
        with pytest.raises(InputError, match="--dated-by time"):
            dataset.drop(SECOND_WEEK)
        rows = {name: own[:1] * 20_001 for name, own in taps([14]).items()}
        save(later := tmp_path / "b.csv", rows | {"card": ["00100000", *others]})
        ended = [{"station": "S1", "start": "2025-03-04", "end": "2025-03-05"}]
        assert dataset.add(later, dated_by="time", drop_before=SECOND_WEEK, unknown=ended).erased == 1
        assert dataset.show().rows_by_day == by_day(range(7, 14)) | by_day([14], 20_000)
        assert (
            fit(dataset, cluster=cluster, warm_start=tmp_path / "old", until="2025-03-16").summary.total
            == 140
        )
