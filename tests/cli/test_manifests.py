"""A manifest is heeded wherever the input lies."""

import json
from collections import namedtuple

import pytest
import uvloop

import elastic_cp
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.listing import manifests
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.source import InputOptions
from tests.cli.buckets import loopback_bucket
from tests.tensor.test_manifests import export

Node = namedtuple("Node", "id machine host zone")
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


def test_machines_manifests_are_taken_together_and_each_copy_is_measured(tmp_path):
    entries, asked = export(tmp_path, NAMES), {}
    own = [(f"{tmp_path}/_manifest.json", json.dumps({"files": [entry]}).encode()) for entry in entries]
    first, second = local_files([str(tmp_path)])
    sources = [Source(first, {"m0": 0}), Source(second, {"m1": 0, "m2": 0})]

    async def call(node, request):
        asked[node.machine] = [source.file for source, _ in request.files]

    def readers(source):
        return [Node(name, name, name, "") for name in source.machines]

    def check(sources):
        uvloop.run(manifests.check([str(tmp_path)], sources, own, InputOptions(), readers, call))

    check(sources)
    assert asked == {"m0": [first], "m1": [second], "m2": [second]}
    with pytest.raises(elastic_cp.InputError, match=r"b\.parquet: .* missing"):
        check(sources[:1])
