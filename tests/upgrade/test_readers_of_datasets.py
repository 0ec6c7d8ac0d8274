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
            result = fit(dataset, 1, cluster=cluster, modes=["card", "station", "time:hour-of-week"])
            assert result.summary.options["reader_edition"] == READER_EDITION
            assert result.summary.reading().spelling_edition == 6
            assert dataset.add(file(1, "2.50")).rows == 336


@pytest.mark.parametrize(("clock", "value", "is_sound"), [("06", "1.200", False), ("6", "3,5", True)])
def test_a_later_file_is_compared_with_the_releases(release, tmp_path, clock, value, is_sound):
    def file(day, clock, value):
        lines = (
            f'C{at},S{at % 3},2025-03-0{own},{clock}:{at:02}:04,"{value}"\n'
            for own in {3, day}
            for at in range(60)
        )
        (path := tmp_path / f"{day}.csv").write_text("card,station,date,time,count\n" + "".join(lines))
        return path

    words = [
        "--modes",
        "card,station,date+time",
        "--key",
        "card,date,time",
        "--cluster",
        tmp_path / "cluster",
    ]
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 1)
    try:
        release.run("dataset", "add", "taps", file(3, "06", "3,5"), *words)
    finally:
        release.run("cluster", "down", tmp_path / "cluster")
    with Cluster.up(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        with contextlib.suppress(InputError):
            cluster.dataset("taps").add(file(4, clock, value))
        assert cluster.dataset("taps").show().rows == (120 if is_sound else 60)
        if not is_sound:
            with pytest.raises(InputError, match="say --thousands"):
                cluster.dataset("taps").add(file(4, clock, value))
            words = {"thousands": ".", "settled_before": "2025-03-03", "yes": True}
            cluster.dataset("taps").add(file(4, clock, value), **words)
            cluster.dataset("taps").add(file(5, clock, value))
            assert fit(cluster.dataset("taps"), 1, cluster=cluster).summary.total == 180 * 1200


@pytest.mark.parametrize(("stored", "later"), [(["6"], "06"), (["06"], "6"), (["6", "07"], "07")])
def test_the_hours_of_a_key_may_be_spelled_otherwise_than_the_release_stored_them(
    release, tmp_path, stored, later
):
    def write(number, hours):
        lines = (
            f"C{at},S{(at + number) % 3},2025-03-03,{hour}:{at:02}:04\n"
            for hour in [*hours, 12]
            for at in range(60)
        )
        (files / f"{number}.csv").write_text("card,station,date,time\n" + "".join(lines))

    (files := tmp_path / "in").mkdir()
    write(0, stored)
    words = ["--modes", "card,station,date+time", "--key", "card,date,time"]
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 1)
    try:
        release.run("dataset", "add", "taps", files, *words, "--cluster", tmp_path / "cluster")
    finally:
        release.run("cluster", "down", tmp_path / "cluster")
    with Cluster.up(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset = cluster.dataset("taps")
        for number, hour in enumerate([later, stored[0], later], 1):
            write(number, [hour])
            assert dataset.add(files, reverts=True).rows == 60 * (len(stored) + 1)
        result = fit(dataset, 1, cluster=cluster, modes=["card", "station", "date+time:hour"])
        assert verify(result, files).agrees
        write(4, ["06", "7"])
        with pytest.raises(InputError, match="the same ids") if stored[1:] else contextlib.nullcontext():
            assert dataset.add(files).rows == 180
        (files / "5.csv").write_text("card,station,date,time\nC0,S0,2025-03-03,12:00:04 PM\n")
        with pytest.raises(InputError, match="the same ids"):
            dataset.add(files / "5.csv")


def test_a_late_mark_of_thousands_is_held_against_the_releases_values(release, tmp_path):
    def file(day):
        lines = (f"C{at},S{at % 3},2025-03-0{day} 06:{at:02}:04,1.200\n" for at in range(60))
        (path := tmp_path / f"{day}.csv").write_text("card,station,time,count\n" + "".join(lines))
        return path

    release.run("cluster", "up", folder := tmp_path / "cluster", "--nodes", 1)
    try:
        release.run("dataset", "add", "taps", file(3), "--modes", "card,station,time", "--cluster", folder)
    finally:
        release.run("cluster", "down", folder)
    with Cluster.up(folder) as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        with pytest.raises(InputError, match="--thousands"):
            cluster.dataset("taps").add(file(4), thousands=".")
