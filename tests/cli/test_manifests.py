"""A manifest is heeded wherever the input lies."""

import pytest

import elastic_cp
from elastic_cp.client.api import verification_routes
from tests.cli.buckets import loopback_bucket
from tests.cli.own_disks import OWN, Site
from tests.tensor.test_manifests import export, write_manifest

NAMES = ["a.csv", "more/b.parquet"]


@pytest.fixture(scope="module", autouse=True)
def bucket(tmp_path_factory):
    """It starts before the cluster, whose nodes then know of it."""
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@pytest.mark.parametrize("place", ["disk", "upload", "s3"])
def test_a_job_is_refused_for_a_missing_a_cut_or_a_changed_file(bucket, cluster, tmp_path, place):
    def fit(name, change):
        export(folder := tmp_path / name, NAMES)
        change(folder / "a.csv")
        for path in folder.rglob("*.*") if place == "s3" else ():
            bucket.put(str(path.relative_to(tmp_path)), path.read_bytes())
        data = f"s3://lake/{name}" if place == "s3" else folder
        return elastic_cp.fit(data, 1, cluster=cluster, upload=place == "upload")

    assert fit("whole", str).summary.total == 100
    for cause, change in {
        "missing": lambda path: path.unlink(),
        "bytes": lambda path: path.write_text(path.read_text()[:-4]),
        "sha256": lambda path: path.write_text(path.read_text().replace("9,", "8,", 1)),
    }.items():
        with pytest.raises(elastic_cp.InputError, match=rf"a\.csv: .*_manifest\.json .*{cause}"):
            fit(cause, change)


def test_machines_that_each_have_some_of_the_files(tmp_path):
    """The first machine has one file, and the others a copy each of the second."""

    def total():
        return elastic_cp.fit(OWN / "week", 1, cluster=site.cluster).summary.total

    site = Site(tmp_path, 3)
    first, second, third = weeks = [disk / "week" for disk in site.disks]
    for week in weeks:
        entries, own = export(week, NAMES), week != first
        (week / NAMES[not own]).unlink()
        write_manifest(week, entries[own])
    (third / "_manifest.json").unlink()
    with site.running():
        elastic_cp.declare_folders(site.machines.path, local_folders={OWN: ["m0", "m1", "m2"]})
        assert total() == 100
        write_manifest(second, entries[1], {"path": "a.csv", "rows": 51})
        with pytest.raises(elastic_cp.InputError, match=r"a\.csv: .* as 51, but the file has 50"):
            total()
        write_manifest(second, entries[1])
        (first / "a.csv").unlink()
        with pytest.raises(elastic_cp.InputError, match=r"a\.csv: .* missing"):
            total()


@pytest.mark.parametrize("is_on_nodes", [False, True])
def test_verify_heeds_a_manifest(cluster, tmp_path, monkeypatch, is_on_nodes):
    monkeypatch.setattr(verification_routes, "_are_all_here", lambda *_: not is_on_nodes)
    entries = export(folder := tmp_path / "week", NAMES)
    result = elastic_cp.fit(folder, 1, cluster=cluster)
    assert elastic_cp.verify(result, folder, cluster=cluster).agrees
    write_manifest(folder, *entries, {"path": "c.csv"})
    with pytest.raises(elastic_cp.InputError, match=r"c\.csv: .*_manifest\.json .*missing"):
        elastic_cp.verify(result, folder, cluster=cluster)
