"""A client whose machine differs from the gateway's: in its files, its zones' rules, or its system."""

import contextlib
import shutil

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import tzdata

import elastic_cp
from elastic_cp import InputError
from elastic_cp.client.remote import parcel
from elastic_cp.tensor.input import search, zones
from tests.cli.running import TAP_MODES
from tests.gateway.site import week

MODES = ["card", "station"]


def total(site, data, out, **more):
    result = elastic_cp.fit(data, 1, out, cluster=site.of("operator"), modes=MODES, **more)
    return round(float(sum(result.weights)))


def test_of_a_data_folder_an_operator_fits_all_though_the_client_has_a_part(site, tmp_path, monkeypatch):
    folder, real = shutil.copytree(site.folder / "taps", tmp_path / "taps"), search.Search.expand
    mirror = lambda *own: (path for path in real(*own) if "week-3" not in path)  # noqa: E731
    monkeypatch.setattr(search.Search, "expand", mirror)
    counts = [len(week(number)) for number in range(4)]
    assert total(site, folder, tmp_path / "all") == sum(counts)
    assert total(site, folder, tmp_path / "part", upload=True) == sum(counts[:3])

    pq.write_table(week(5), tmp_path / "other.parquet")
    send = parcel.Parcel.__init__

    def with_another(self, *own):
        send(self, *own)
        if self.files:
            self.files[f"input{folder}/week-5.parquet"] = tmp_path / "other.parquet"

    monkeypatch.setattr(parcel.Parcel, "__init__", with_another)
    with pytest.raises(InputError, match=r"week-5.*week-3.*--no-upload"):
        total(site, folder, tmp_path / "neither")


def test_a_mirror_with_every_name_and_a_shorter_file_is_refused(site, tmp_path, monkeypatch):
    folder, send = shutil.copytree(site.folder / "taps", tmp_path / "taps"), parcel.Parcel.__init__
    pq.write_table(week(3)[:100], tmp_path / "short.parquet")

    def half_synced(self, *own):
        send(self, *own)
        if self.files:
            self.files[f"input{folder}/week-3.parquet"] = tmp_path / "short.parquet"

    monkeypatch.setattr(parcel.Parcel, "__init__", half_synced)
    with pytest.raises(InputError, match=r"week-3.parquet differs.*--no-upload"):
        total(site, folder, tmp_path / "neither")


def test_only_a_zone_whose_rules_differ_at_the_gateway_is_refused(site, tmp_path, monkeypatch):
    real = zones._installed
    monkeypatch.setattr(tzdata, "__version__", "2099.1")
    monkeypatch.setattr(zones, "_installed", lambda name: real(name.replace("Edmonton", "Phoenix")))

    def fit(zone, part=":hour", **more):
        times = week(0)["tapped_at"].cast(pa.timestamp("s", zone))
        pq.write_table(pa.table({"card": week(0)["card"], "time": times}), path := tmp_path / "taps.parquet")
        site.of("analyst").submit(path, 1, modes=["card", f"time{part}"], **more).wait()
        return path

    with pytest.raises(InputError, match=r"America/Edmonton.*other rules"):
        fit("UTC", timezone="America/Edmonton")
    with pytest.raises(elastic_cp.ElasticError, match="other rules"):
        fit("America/Edmonton", part="")
    path = fit("UTC", timezone="Europe/London")
    with monkeypatch.context() as patch:
        patch.setattr(zones, "_installed", real)
        site.cluster.dataset("zoned").add(
            path, modes=["card", "time"], no_key=True, timezone="America/Edmonton"
        )
    with pytest.raises(InputError, match="other rules"):
        site.of("operator").dataset("zoned").add(path)
    site.of("operator").submit("dataset:zoned", 1, modes=["card", "time:hour"]).wait()


@pytest.mark.parametrize("patterns", [["*.csv"], ["[a-m]*.csv"], ["a*.csv", "m*.csv"]])
def test_on_windows_a_glob_minds_no_case(site, tmp_path, monkeypatch, patterns):
    monkeypatch.setattr(parcel, "ON_WINDOWS", True, raising=False)
    for number, name in enumerate(("march.csv", "APRIL.CSV")):
        pyarrow.csv.write_csv(week(number), tmp_path / name)
    assert total(site, [tmp_path / own for own in patterns], tmp_path / "out") == len(week(0)) + len(week(1))


@pytest.mark.parametrize("typed", ["/srv/taps", "\\srv\\taps"])
@pytest.mark.parametrize("upload", [False, None])
def test_on_windows_the_clusters_paths_get_no_drive(monkeypatch, typed, upload):
    monkeypatch.setattr(parcel, "ON_WINDOWS", True, raising=False)
    monkeypatch.setattr(parcel.objects, "absolute", lambda _: "C:\\srv\\taps")
    given = {"data": typed, "upload": upload, "moved": {typed: "D:\\taps"}}
    sent = parcel.Parcel(given, True, contextlib.ExitStack()).arguments
    assert sent["data"].paths == list(sent["moved"]) == ["/srv/taps"]


@pytest.mark.parametrize("day", [pd.Timestamp("2025-03-10"), np.datetime64("2025-03-10", "ns")])
def test_a_date_may_be_that_of_pandas_or_numpy(site, day):
    theirs, ours = (
        own.dataset("taps").drop(day, dry_run=True) for own in (site.of("operator"), site.cluster)
    )
    assert theirs.dropped == ours.dropped > 0
    job = site.of("analyst").submit("dataset:taps", 1, modes=TAP_MODES, since=day)
    assert str(job.wait().since) == "2025-03-10"


def test_a_question_that_the_gateway_reads_itself_is_refused_for_such_a_zone(site, tmp_path, monkeypatch):
    def written(number, zone):
        rows = week(number).select(["card", "station"])
        times = [f"{own:%Y-%m-%d %H:%M:%S} {zone}" for own in week(number)["tapped_at"].to_pylist()]
        pq.write_table(rows.append_column("time", pa.array(times)), path := tmp_path / f"{number}.parquet")
        return path

    cluster, modes = site.of("private-analyst"), [*MODES, "time:hour"]
    data = written(0, "Europe/London")
    reading = {"timezone": "Europe/London", "time_format": "%Y-%m-%d %H:%M:%S %Z"}
    result = elastic_cp.fit(data, 1, tmp_path / "out", cluster=cluster, modes=modes, **reading)
    real = zones._installed
    monkeypatch.setattr(tzdata, "__version__", "2099.1")
    monkeypatch.setattr(zones, "_installed", lambda name: real(name.replace("Edmonton", "Phoenix")))
    elastic_cp.anomalies(result, written(1, "Europe/London"), ["station"], cluster=cluster)
    with pytest.raises(InputError, match="other rules"):
        elastic_cp.anomalies(result, written(1, "America/Edmonton"), ["station"], cluster=cluster)
