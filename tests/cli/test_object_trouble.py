"""Clients of object storage under throttling, interrupts, new keys, threads and other clients."""

import gc
import math
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError

from elastic_cp import ElasticError, InputError, Result, Stalled, assign, objects
from elastic_cp.client.pages import report
from elastic_cp.client.results import remote
from elastic_cp.errors import STALL_TIMEOUT_S
from elastic_cp.protocol.access import drafts
from tests.cli.buckets import front, loopback_bucket, proxy
from tests.cli.running import TAP_MODES
from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import write_result


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@pytest.fixture(scope="module")
def job(bucket, cluster, taps_csv):
    (job := cluster.submit(taps_csv, 2, modes=TAP_MODES)).wait()
    return job


def before_each_request(monkeypatch, hook):
    ask = objects.ask
    monkeypatch.setattr(objects, "ask", lambda *given, **more: (hook(*given), ask(*given, **more))[1])


@pytest.mark.parametrize("moment", ["create_multipart_upload", "put_object", "upload_part"])
def test_a_writer_whose_export_ends_meanwhile_leaves_no_rows(bucket, monkeypatch, moment):
    def end_it(operation, url):
        if operation == moment:
            monkeypatch.undo()
            remote.discard(hidden)

    with remote._opened(f"s3://lake/ends/{moment}", "0" * 16) as (_, hidden):
        before_each_request(monkeypatch, end_it)
        with pytest.raises(OSError):
            drafts.write(hidden, "part", b"rows")
        assert not bucket.unfinished("ends") and not bucket.keys("ends")


def test_keys_that_may_not_abort_still_stop_a_draft(bucket, monkeypatch):
    def refuse(operation, url):
        if operation == "abort_multipart_upload":
            raise OSError("access denied")

    before_each_request(monkeypatch, refuse)
    with remote._opened("s3://lake/spoiled", "") as (_, hidden):
        draft = drafts.prepare(hidden, "part", b"rows")
    with pytest.raises(OSError):
        draft.complete("s3://lake/spoiled")
    assert not bucket.keys("spoiled")


def test_every_request_of_a_command_has_its_stall_timeout(bucket, job, tmp_path, monkeypatch):
    patiences = set()
    before_each_request(monkeypatch, lambda *_: patiences.add(objects._patience_s.get(STALL_TIMEOUT_S)))
    job.finish("s3://lake/patient", stall_timeout=77)
    local = write_result(tmp_path / "out", LABELS, matrices(), WEIGHTS)
    assign(local, out="s3://lake/assigned", stall_timeout=77)
    assign("s3://lake/patient", out=tmp_path / "assigned", stall_timeout=77)
    assert max(patiences) == 77


def test_after_an_interrupt_no_request_is_repeated(bucket):
    objects.get(url := bucket.put("busy", b""))
    has_begun, outcomes = threading.Event(), []

    def check():
        """The interrupt comes while a check is making a request of its own."""
        has_begun.set()
        objects.get(url)

    def request(number):
        if number == 0:
            has_begun.wait()
            raise KeyboardInterrupt
        try:
            objects.get(url)
        except Exception as error:
            outcomes.append(error)

    with (
        proxy("throttle", "", for_s=math.inf),
        objects.patience(30),
        objects.repeating_while(check),
        pytest.raises(KeyboardInterrupt),
    ):
        remote.each(request, range(2))
    assert len(outcomes) == 1 and not isinstance(outcomes[0], Stalled)


@pytest.mark.parametrize("status", [400, 403])
def test_renewed_keys_are_taken_up_by_the_request_that_finds_the_old_ones_expired(bucket, status):
    def expired(**_):
        answer = {"ResponseMetadata": {"HTTPStatusCode": status}, "Error": {"Code": "ExpiredToken"}}
        raise ClientError(answer, "GetObject")

    objects._client().get_object = expired
    try:
        assert objects.get(bucket.put("renewed", b"rows")) == b"rows"
    finally:
        objects._connect.cache_clear()


def test_threads_share_a_result_and_a_loop_keeps_it(bucket, job):
    rows = job.export(url := "s3://lake/threads").shape[0]
    for _ in range(3):
        with ThreadPoolExecutor(8) as pool:
            assert set(map(len, pool.map(Result(url).matrix, ["card"] * 16))) == {rows}
    parts, groups = Result(url).parts("card"), Result(url).groups("card")
    gc.collect()
    assert sum(len(part) for part, _ in parts) == rows == sum(len(p) for each in groups for p, _ in each)


@pytest.mark.parametrize("moment", ["rendering", "writing"])
def test_a_report_never_lands_in_a_replacement(bucket, job, monkeypatch, moment):
    result, render = job.export(url := f"s3://lake/reported/{moment}"), report.report_page

    def replace():
        monkeypatch.undo()
        job.export(url, overwrite=True, omit="station")

    def before_it_appears(operation, key):
        if key.endswith("/report.html") and operation.startswith(("put", "complete")):
            replace()

    if moment == "rendering":
        monkeypatch.setattr(report, "report_page", lambda *given: (render(*given), replace())[0])
    else:
        before_each_request(monkeypatch, before_it_appears)
    with pytest.raises(ElasticError):
        result.report()
    assert "report.html" not in bucket.keys(f"reported/{moment}") and Result(url).summary.omitted_modes


def test_a_report_after_a_failed_replacement_blocks_no_export(bucket, job, monkeypatch):
    def fail(operation, key):
        if operation.startswith("complete") and "/factors/" in key:
            raise OSError("the server is gone")

    job.export(url := "s3://lake/blocked")
    before_each_request(monkeypatch, fail)
    with pytest.raises(ElasticError):
        job.export(url, overwrite=True)
    monkeypatch.undo()
    assert "result.json" not in bucket.keys("blocked") and Result(url).report()
    job.export(url, overwrite=True)
    assert {key.split("/")[0] for key in bucket.keys("blocked")} == {"factors", "result.json", "sums"}


def test_keys_that_may_not_delete_are_refused_before_the_fit(bucket, monkeypatch):
    def refuse(operation, url):
        if operation == "delete_object":
            raise OSError("access denied")

    before_each_request(monkeypatch, refuse)
    with pytest.raises(InputError, match="access denied"):
        remote.check_writable("s3://lake/undeletable")


def test_an_answer_that_ends_within_its_headers_is_asked_for_again(bucket):
    def answer(request):
        status, headers, body = request.passed_on()
        is_cut[key] = not is_cut.get(key := (request.method, request.path))
        kept = {name: own for name, own in headers.items() if name.lower() == "etag"}
        return (status, kept, b"") if is_cut[key] else (status, headers, body)

    is_cut = {}
    objects.put(url := "s3://lake/cut/a.csv", b"rows")
    with front(answer):
        assert [own["Key"] for own in objects._below("s3://lake/cut")] == ["cut/a.csv"]
        assert objects.get(url) == b"rows"
        assert objects.ask("head_object", url)["ContentLength"] == 4
