"""A release dropped a dataset's incomplete rows for good. Its other rows stay, and its days are marked."""

import contextlib

import pytest

from elastic_cp import Cluster, fit
from elastic_cp.tensor.days.calendar import day_of
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.parametrize("release", ["e85b66e", "fe49e0b7"], indirect=True)


def test_its_rows_open_whole_beside_new_incomplete_ones(release, tmp_path):
    weeks = [week(number, cards=200) for number in range(3)]
    for number, taps in enumerate(weeks):
        taps["fare"] = taps.fare.mask((taps.index % 5 == 0) & (number > 0))
        taps.to_parquet(tmp_path / f"{number}.parquet")
    release.run("cluster", "up", folder := tmp_path / "cluster", "--nodes", 2)
    try:
        files, options = (
            [tmp_path / "0.parquet", tmp_path / "1.parquet"],
            ["--modes", "card,station,time,fare"],
        )
        release.run("dataset", "add", "taps", *files, *options, "--drop-incomplete", "--cluster", folder)
    finally:
        release.run("cluster", "down", folder)

    with Cluster.up(folder) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset, old_rows = cluster.dataset("taps"), len(weeks[0]) + weeks[1].fare.count()
        # The earlier of the two releases did not note which days had any.
        uncounted = tuple(day_of(at(day).date()) for day in range(7 * (release.commit == "fe49e0b7"), 14))

        def fitted(modes, **options):
            own = fit(dataset, 1, cluster=cluster, modes=modes, **options).summary
            return own.total, own.incomplete_rows, own.incomplete.uncounted_days

        assert fitted(MODES[:3]) == (old_rows, None, uncounted)
        dataset.add(tmp_path / "2.parquet")
        assert fitted(MODES[:3]) == (old_rows + len(weeks[2]), None, uncounted)
        assert fitted(MODES, **period(14)) == (weeks[2].fare.count(), weeks[2].fare.isna().sum(), ())
        dataset.drop(at(14).date(), yes=True)
        assert fitted(MODES[:3]) == (len(weeks[2]), 0, ())
