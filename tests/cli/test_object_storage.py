"""Input and results in S3, on a server of the tests' own on loopback."""

import contextlib
import gzip
import itertools
import json
import math
import os
import random
import ssl
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.csv
import pytest

from elastic_cp import Cluster, ElasticError, InputError, Result, Stalled, fit, inspect, objects, verify
from elastic_cp.client import scratch
from elastic_cp.client.api import export_folder
from elastic_cp.client.results import remote
from elastic_cp.client.results.mirror import Mirror
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.access import drafts
from elastic_cp.tensor.input.files import list_files, whole_content
from tests.cli.buckets import loopback_bucket, proxy
from tests.cli.running import MODES, TAP_MODES, run, run_json, taps
from tests.cli.sites import three_machines
from tests.cluster.waiting import eventually
from tests.tensor.reading_support import read

TABLE = b"a,b\nx,y\np,q\n"
READS = ("get", "head", "list")


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@pytest.fixture(scope="module")
def site(bucket, tmp_path_factory):
    with (
        three_machines(tmp_path_factory.mktemp("site"), "s3://lake/team/") as (path, _),
        Cluster(path) as cluster,
    ):
        yield cluster


@pytest.fixture
def through_client(monkeypatch):
    """The files of exports that nodes sent to this process instead of writing them."""
    paths, write = [], export_folder.write_part
    monkeypatch.setattr(export_folder, "write_part", lambda *given: (paths.append(given[0]), write(*given)))
    return paths


def test_two_weeks_from_objects_to_objects(bucket, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    bucket.put("taps/1/a.parquet", taps(0))
    pyarrow.csv.write_csv(taps(1), sink := pa.BufferOutputStream())
    bucket.put("taps/2/a.csv.gz", gzip.compress(sink.getvalue()))
    first, second, options = "s3://lake/fits/1", "s3://lake/fits/2", (*MODES, "--rank", 3)
    run("fit", "s3://lake/taps/1/", *options, "--out", first)
    summary = run_json("fit", "s3://lake/taps/2/*.gz", *options, "--out", second, "--warm-start", first)
    assert summary["warm_start"]["path"] == first
    assert sum(summary["weights"]) == pytest.approx(len(taps(1)), rel=1e-3)
    run("verify", second, "s3://lake/taps/2")
    assert run("report", second).stdout.strip() == f"{second}/report.html"
    run("assign", first, "s3://lake/taps/2", "--out", "s3://lake/riders")
    assert "_SUCCESS" in bucket.keys("riders")
    assert inspect("s3://lake/riders", modes=["label", "component"]).rows == len(taps(1)["card"].unique())
    assert run_json("anomalies", first, "s3://lake/taps/1", "--by", "station") == []
    run("strip", second, "--out", "s3://lake/fits/shared")
    assert Result("s3://lake/fits/shared").exported_modes == ("station", "hour-of-week", "fare")
    assert {key.split("/")[0] for key in bucket.keys("fits/2")} == {
        *("factors", "previous", "report.html", "result.json", "sums")
    }
    assert "is a URL" in run("fit", first, *options, "--out", "x", "--work-dir", first, status=2).stderr
    assert not list(tmp_path.iterdir())


def test_nodes_read_and_write_under_their_prefix_and_nowhere_else(bucket, site, through_client):
    for prefix, allowed in (("team", True), ("team-b", False)):
        data, out = bucket.put(f"{prefix}/taps.parquet", taps()), f"s3://lake/{prefix}/out"
        job = site.submit(data, 3, modes=TAP_MODES)
        assert verify(job.finish(out), data).agrees
        assert (not job._record().uploads, not through_client) == (allowed, allowed)
    with pytest.raises(InputError, match="outside the data folders"):
        site.submit(data, 3, modes=TAP_MODES, upload=False).wait()


@pytest.mark.parametrize("url", ["s3://lake/team/../x", "s3://lake//team", "s3://", "s3://me:pw@lake/team"])
def test_a_url_is_a_bucket_and_a_plain_key(bucket, url):
    with pytest.raises(InputError, match="write s3://bucket/prefix"):
        list_files([url], ["s3://lake/team"])


def test_objects_are_listed_as_files_are(bucket):
    names = ["day=1/a.csv", "day=2/a.csv", "day=2/_SUCCESS", "_temporary/b.csv", "README.md"]
    for name in names:
        bucket.put(f"tree/{name}", TABLE)
    bucket.put("tree2/a.csv", TABLE)
    both = [(*cells, day, 1) for day in "12" for cells in ("xy", "pq")]
    for pattern in ("tree", "tree/day=*", "tree/**/*.csv"):
        assert read(f"s3://lake/{pattern}").rows == both
    assert read("s3://lake/tree/day=1/a.csv").rows == [("x", "y", 1), ("p", "q", 1)]
    for absent in ("s3://lake/tre", "s3://no-such-bucket/x"):
        with pytest.raises(InputError, match=absent):
            inspect(absent)
    (file,) = list_files(["s3://lake/tree2"], None)
    bucket.put("tree2/a.csv", TABLE.replace(b"x", b"z"))
    with pytest.raises(InputError, match="changed"):
        whole_content(file)
    bucket.put("tree/_delta_log/0.json", b"{}")
    for pattern in ("tree", "tree/day=1", "tree/day=1/a.csv", "t*ee"):
        with pytest.raises(InputError, match="Delta"):
            read(f"s3://lake/{pattern}")


def test_many_small_objects(bucket, site):
    for number in range(100):
        bucket.put(f"team/small/{number}.csv", f"a,b\n{number % 7},x{number}\n".encode())
    result = fit("s3://lake/team/small", 1, cluster=site, modes=["a", "b"])
    assert result.shape == (7, 100)


def publish(url, job, parts, overwrite=True):
    """A stand-in for a warm result, each of whose files names its job."""
    with remote.staged(url, overwrite) as folder:
        (folder / "result/previous").mkdir()
        (folder / "result/previous/a.parquet").write_text(job)
        (folder / "result/factors/a").mkdir(parents=True)
        for part in range(parts):
            (folder / f"result/factors/a/part-{part:06d}.parquet").write_text(job)
        summary = f'{{"software_version": "{parts}", "job": "{job}", "modes": ["a"]}}'
        (folder / "result/result.json").write_text(summary)


def published(bucket, prefix):
    """The job whose result a reader gets, which must be whole, or None."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            Mirror(f"s3://lake/{prefix}", Path(folder)).fetch("factors/a")
        except InputError:
            return None
        summary = json.loads(Path(folder, "result.json").read_text())
        whole = [summary["job"]] * (int(summary["software_version"]) + 1)
        assert [path.read_text() for path in Path(folder).rglob("*.parquet")] == whole
    keys = [key for key in bucket.keys(prefix) if not key.startswith(".")]
    if "result.json" in keys:  # What another program sees.
        assert [
            objects.get(f"s3://lake/{prefix}/{key}").decode() for key in keys if key != "result.json"
        ] == whole
    return summary["job"]


def is_visible(operation, key):
    """Whether the request may change what readers find."""
    return ".partial/" not in key and operation.startswith(("put", "delete", "complete"))


def publish_until_the_server_goes(url, job, parts, writes, counts=lambda operation, key: True):
    ask, left, gone = objects.ask, iter(range(writes)), []

    def fallible(operation, url, **parameters):
        if not operation.startswith(READS) and (
            gone or (counts(operation, url) and next(left, None) is None)
        ):
            gone.append(True)
            raise OSError("the server is gone")
        return ask(operation, url, **parameters)

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(ElasticError):
        patch.setattr(objects, "ask", fallible)
        publish(url, job, parts)
        return True
    return False


def test_a_result_is_whole_wherever_its_export_fails(bucket):
    seen = []
    for writes in range(100):
        publish("s3://lake/whole", "old", 3)
        has_succeeded = publish_until_the_server_goes("s3://lake/whole", "new", 2, writes)
        seen.append(published(bucket, "whole"))
        if has_succeeded:
            break
    assert [job for job, _ in itertools.groupby(seen)] == ["old", "new"]
    publish("s3://lake/whole", "new", 2)
    assert len(bucket.keys("whole")) == 4 and not bucket.unfinished("whole")


def test_a_result_is_whole_after_any_run_of_failed_exports(bucket):
    draw, latest = random.Random(0), None
    for job in map(str, range(12)):
        has_succeeded = publish_until_the_server_goes("s3://lake/run", job, 1, draw.randrange(10), is_visible)
        earlier, latest = latest, published(bucket, "run")
        assert latest == job or (latest == earlier and not has_succeeded)
    publish("s3://lake/run", "last", 1)
    assert latest and len(bucket.keys("run")) == 3


def test_a_bucket_with_versions_holds_no_second_copy_of_a_part(bucket, site, through_client):
    bucket.keep_versions()
    data = bucket.put("team/versions/taps.parquet", taps())
    job, out = site.submit(data, 2, modes=TAP_MODES), "s3://lake/team/versions/out"
    for _ in range(2):
        assert verify(job.finish(out, overwrite=True), data).agrees
    tables = [key for key, content in bucket.versions("team/versions/out") if b"PAR1" in content]
    assert len(tables) == len(set(tables)) == 2 * (len(bucket.keys("team/versions/out")) - 1)
    assert all(key.split("/")[3] in ("factors", "sums") for key in tables)
    assert not through_client and not bucket.unfinished("team/versions")


def test_a_writer_that_wakes_after_its_export_changes_nothing(bucket, monkeypatch):
    with remote.staged("s3://lake/late", False) as folder:
        hidden = remote.hidden_prefix("s3://lake/late", folder)
        opening = objects.get(f"{hidden}/{drafts.OPEN}")
        drafts.write(hidden, "part", b"rows")
    with monkeypatch.context() as patch:
        patch.setattr(objects, "get", lambda url: opening)
        drafts.write(hidden, "part", b"late")
    assert objects.get("s3://lake/late/part") == b"rows"


def test_a_part_is_sent_in_pieces_and_may_be_completed_twice(bucket, monkeypatch):
    monkeypatch.setattr(drafts, "_PIECE_BYTES", 5 << 20)
    complete, rows = drafts.Draft.complete, random.Random(0).randbytes(11 << 20)
    monkeypatch.setattr(drafts.Draft, "complete", lambda *given: (complete(*given), complete(*given)))
    with remote.staged("s3://lake/pieces", False) as folder:
        (folder / "result/part").write_bytes(rows)
    assert objects.get("s3://lake/pieces/part") == rows


def test_the_claim_of_another_machine_with_the_same_name_holds(bucket, tmp_path, monkeypatch):
    (boot := tmp_path / "boot").write_text("another")
    with monkeypatch.context() as elsewhere:
        elsewhere.setattr(scratch, "_BOOT", boot)
        elsewhere.setattr(remote, "discard", lambda hidden: None)
        with remote._opened("s3://lake/twins", "0") as (_, hidden):
            remote._claim("s3://lake/twins", hidden)
    with pytest.raises(ElasticError, match="another export is writing"):
        publish("s3://lake/twins", "here", 1)
    monkeypatch.setattr(scratch, "_BOOT", boot)
    publish("s3://lake/twins", "there", 1)
    assert len(bucket.keys("twins")) == 3


def test_of_racing_exports_at_most_one_is_published(bucket):
    for seed in range(5):
        won = []

        def export(job, seed=seed, won=won):
            try:
                publish(f"s3://lake/race/{seed}", job, random.Random(f"{seed}{job}").randint(1, 4), False)
                won.append(job)
            except ElasticError:
                pass

        threads = [threading.Thread(target=export, args=[job]) for job in "abc"]
        for step in (threading.Thread.start, threading.Thread.join):
            list(map(step, threads))
        assert (won or [None]) == [published(bucket, f"race/{seed}")]


def test_nothing_else_is_replaced(bucket):
    publish("s3://lake/kept", "old", 1)
    with pytest.raises(InputError, match="already holds a result"):
        publish("s3://lake/kept", "new", 1, overwrite=False)
    with pytest.raises(InputError, match="is a whole bucket"):
        publish("s3://lake", "new", 1)
    for url in ("s3://lake/kept/result.json", "s3://lake/kept/factors/a/part-000007.parquet"):
        with pytest.raises(InputError, match="report"):
            remote.put_report(url, "page")
    with pytest.raises(InputError, match="is a prefix"):
        remote.put_report("s3://lake/kept", "page")
    bucket.put("kept/factors/mine.txt", b"mine")
    with pytest.raises(InputError, match=r"holds factors/mine\.txt"):
        publish("s3://lake/kept", "new", 1)
    assert len(bucket.keys("kept")) == 4


@pytest.mark.parametrize("has_result", [False, True])
@pytest.mark.parametrize(
    "name", ["previous/taps-2024.parquet", "factors/b/part-000000.parquet", "factors/a/part-000000.parquet"]
)
def test_an_object_that_is_only_named_like_a_part_is_never_deleted(bucket, name, has_result):
    prefix = f"alike/{name.replace('/', '-')}{has_result}"
    if has_result:
        publish(f"s3://lake/{prefix}", "old", 1)
    bucket.put(f"{prefix}/{name}", b"mine")
    with pytest.raises(InputError, match=f"holds {name}"):
        publish(f"s3://lake/{prefix}", "new", 1)
    assert name in bucket.keys(prefix)


def test_an_export_leaves_one_inside_its_prefix_alone(bucket):
    with remote.staged("s3://lake/outer/inner", False) as folder:
        drafts.write(remote.hidden_prefix("s3://lake/outer/inner", folder), "part", b"rows")
        with pytest.raises(InputError, match="holds inner/"):
            publish("s3://lake/outer", "outer", 1)
    assert bucket.keys("outer") == ["inner/_SUCCESS", "inner/part"]


def test_an_export_whose_parts_were_deleted_fails(bucket):
    with pytest.raises(ElasticError, match="deleted the parts"), remote.staged("s3://lake/gone", False) as at:
        remote.discard(remote.hidden_prefix("s3://lake/gone", at))


@pytest.mark.parametrize("trouble", ["throttle", "outage"])
@pytest.mark.parametrize("start", ["GET /lake/rough/taps", r"PUT \S+/factors/", r"POST \S+uploadId"])
def test_a_fit_waits_out_a_server_in_trouble(bucket, trouble, start):
    data, out = bucket.put("rough/taps.parquet", taps()), f"s3://lake/calm/{trouble}-{start.split()[0]}"
    # The longer outlasts a node's patience with a part, and the time after which a read counts as hung.
    with proxy(trouble, start, for_s=25 if trouble == "outage" and "POST" not in start else 6) as troubled:
        run("fit", data, *MODES, "--rank", 2, "--out", out)
    assert troubled and verify(Result(out), data).agrees


@pytest.mark.parametrize("trouble", ["throttle", "outage"])
def test_a_request_is_repeated_for_all_its_patience_and_no_longer(bucket, trouble, monkeypatch):
    url, pauses = bucket.put("patient/a.csv", TABLE), []
    objects.get(url)
    monkeypatch.setattr(objects, "time", SimpleNamespace(monotonic=lambda: sum(pauses), sleep=pauses.append))
    with proxy(trouble, "", for_s=math.inf), objects.patience(60), pytest.raises(Stalled):
        objects.get(url)
    assert 60 < sum(pauses) <= 64


def test_a_fit_that_cannot_be_written_is_kept_and_blocks_no_later_export(bucket, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    data, out = bucket.put("lost/taps.parquet", taps()), "s3://lake/lost-fit"
    command = ("fit", data, *MODES, "--rank", 2, "--out", out, "--overwrite")
    earlier = run_json(*command)["job"]
    with proxy("outage", r"DELETE \S+/factors/", for_s=math.inf):
        complaint = run(*command, "--stall-timeout", 3, status=4).stderr
    kept = Result(complaint.rpartition("is kept in ")[2].strip())
    assert verify(kept, data).agrees and Result(out).summary.job == kept.summary.job != earlier
    assert verify(Result(out), data).agrees
    assert run_json(*command)["job"] == Result(out).summary.job
    assert not [key for key in bucket.keys("lost-fit") if key.startswith(".")]


def test_the_authority_in_aws_ca_bundle_is_trusted(bucket, tmp_path, monkeypatch):
    data, keys = bucket.put("tls/taps.csv", TABLE), init(tmp_path / "cluster.json", ["127.0.0.1"], []).keys
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys.certificate, keys.private_key)
    with proxy("outage", "never", for_s=0, tls=tls):
        assert "CERTIFICATE_VERIFY_FAILED" in run("inspect", data, status=2).stderr
        monkeypatch.setenv("AWS_CA_BUNDLE", str(keys.authority))
        assert run_json("inspect", data)["rows"] == 2


def test_a_key_with_two_slashes_is_named(bucket):
    bucket.put("slashes/a.csv", TABLE)
    bucket.put("slashes//b.csv", TABLE + b"r,s\n")
    said = run("inspect", "s3://lake/slashes", status=2).stderr
    bucket.delete("slashes//b.csv")  # Other tests list the whole bucket.
    assert "slashes//b.csv" in said


def test_a_reader_notices_a_replacement(bucket, tmp_path):
    publish("s3://lake/read", "old", 1)
    mirror = Mirror("s3://lake/read", tmp_path)
    publish("s3://lake/read", "new", 1)
    with pytest.raises(InputError, match="overwritten after it was opened"):
        mirror.fetch("factors/a")


def test_a_killed_export_leaves_nothing(bucket):
    program = (
        "import os; from elastic_cp.client.results import remote\n"
        "with remote.staged('s3://lake/killed', False) as folder:\n"
        "    remote.drafts.write(remote.hidden_prefix('s3://lake/killed', folder), 'part', b'rows')\n"
        "    os.kill(os.getpid(), 9)"
    )
    assert subprocess.run([sys.executable, "-c", program]).returncode == -9
    eventually(lambda: not bucket.keys("killed"))
    assert not bucket.unfinished("killed")


def test_an_export_that_is_killed_in_an_outage_leaves_nothing(bucket):
    program = (
        "import os; from elastic_cp.client.results import remote\n"
        "with remote.staged('s3://lake/away', False) as folder:\n"
        "    remote.drafts.write(remote.hidden_prefix('s3://lake/away', folder), 'part', b'rows')\n"
        "    os.kill(os.getpid(), 9)"
    )
    with proxy("outage", r"DELETE \S+/open ", for_s=3) as troubled:
        assert subprocess.run([sys.executable, "-c", program]).returncode == -9
        eventually(lambda: troubled and not bucket.keys("away"))
    assert not bucket.unfinished("away")


@pytest.mark.parametrize("successor", [None, b"", TABLE.upper()])
def test_an_object_that_goes_while_it_is_read_is_not_waited_for(bucket, successor):
    opened = objects.Object(url := bucket.put("going/a.csv", TABLE))
    objects.delete(url) if successor is None else objects.put(url, successor)
    with objects.patience(0), pytest.raises(OSError, match=r"going/a\.csv"):
        opened.read()


def test_a_forked_process_makes_a_client_of_its_own(bucket, monkeypatch):
    clients = [objects._client() for _ in range(2)]
    monkeypatch.setattr(os, "getpid", lambda: 0)
    assert clients[0] is clients[1] is not objects._client()


def test_a_job_that_is_deleted_during_its_export_gives_no_result_without_inputs(bucket, site, tmp_path):
    job = site.submit(bucket.put("team/deleted/taps.parquet", taps()), 2, modes=TAP_MODES)
    job.wait()
    inputs = site._control.inputs

    async def after_deletion(record):
        await site._control.delete(job.id)
        return await inputs(record)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(InputError, match="deleted"):
        patch.setattr(site._control, "inputs", after_deletion)
        job.export(tmp_path / "out")
    assert not list(tmp_path.iterdir())


def test_a_cold_fit_of_two_weeks_tells_its_changes_where_nodes_write_the_objects(bucket, site):
    data = bucket.put("team/fortnight/taps.parquet", pa.concat_tables([taps(), taps(1)]))
    result = site.submit(data, 3, modes=TAP_MODES).finish("s3://lake/team/fortnight/out")
    assert len(result.summary.changes) == 3 and result.sums("own").over().item() == result.summary.total
