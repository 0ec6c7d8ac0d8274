"""Kinds of bucket and of server that botocore's model of S3 describes, or that HTTP allows."""

import base64
import hashlib
import re

import botocore.session
import pytest
from botocore.retries import standard

from elastic_cp import InputError, Result, inspect, objects, verify
from elastic_cp.client.results import remote
from elastic_cp.protocol.access import drafts
from tests.cli.buckets import front, loopback_bucket, refusal
from tests.cli.running import MODES, TAP_MODES, run, taps
from tests.cli.test_object_storage import publish, published

BYTES = bytes(range(256)) * 4


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@pytest.fixture(autouse=True)
def unknown_buckets(monkeypatch):
    monkeypatch.setattr(objects, "_refusing_digests", set())


def test_a_bucket_with_object_lock_gets_a_digest_and_a_damaged_upload_is_sent_again(bucket):
    damaged = set()

    def locked(request):
        if request.method == "PUT":
            if request.path not in damaged and b"first" in request.body:
                damaged.add(request.path)
                request.body = request.body.upper()
            if "Content-MD5" not in request.headers:
                return refusal(400, "InvalidRequest")
            if base64.b64decode(request.headers["Content-MD5"]) != hashlib.md5(request.body).digest():
                return refusal(400, "BadDigest")
        return request.passed_on()

    with front(locked):
        publish("s3://lake/locked", "first", 2)
    assert damaged and published(bucket, "locked") == "first"


@pytest.mark.parametrize("status", [400, 501])
def test_a_directory_bucket_is_read_and_written(bucket, status):
    refused = []

    def directories(request):
        if not (request.query.get("prefix") or "/").endswith("/") or "Content-MD5" in request.headers:
            refused.append(request.method)
            return refusal(status, "NotImplemented")
        code, headers, body = request.passed_on()
        rows = re.findall(row := rb"(?s)<Contents>.*?</Contents>", body)
        return code, headers, re.sub(row, lambda _: rows.pop(), body)

    data, out = bucket.put("express/taps.parquet", taps()), f"s3://lake/express/{status}"
    with front(directories):
        assert inspect(data, modes=TAP_MODES).rows == len(taps())
        assert objects.is_object(bucket.put("express/empty", b"")) and not objects.is_object(out)
        for job in ("old", "new"):
            publish(out, job, 3)
        remote.put_report(f"{out}.html", "page")
        assert published(bucket, f"express/{status}") == "new"
    assert refused == ["PUT"] * (2 if status == 400 else 1)  # After a 400, keys are read again first.


def test_a_prefix_that_answers_a_head_is_no_object(bucket):
    bucket.put("folder/inside", b"")
    with front(lambda each: (200, {"Content-Length": 0}, b"") if each.method == "HEAD" else each.passed_on()):
        assert not objects.is_object("s3://lake/folder") and objects.is_object("s3://lake/folder/inside")


def ranges(change):
    """A server that sends the range which `change` makes of the first and the last byte, or all for None."""

    def answer(request):
        if asked := request.headers["Range"]:
            del request.headers["Range"]
            if sent := change(*map(int, re.findall(r"\d+", asked))):
                request.headers["Range"] = "bytes={}-{}".format(*sent)
        return request.passed_on()

    return front(answer)


@pytest.mark.parametrize(
    "change", [lambda *_: None, lambda a, b: (a // 64 * 64, b | 63), lambda a, b: (a, min(b, a + 99))]
)
def test_a_range_is_right_if_the_server_sends_all_or_more_or_less(bucket, change):
    opened = objects.Object(bucket.put("ranges/bytes", BYTES))
    with ranges(change):
        for offset, count in ((0, 1), (70, 300), (1000, 100), (0, 1024)):
            assert opened.read_at(count, offset) == BYTES[offset : offset + count]


@pytest.mark.parametrize(
    ("status", "said", "size"),
    [(200, None, 10), (206, None, 1024), (206, "bytes 6-15/1024", 10), (206, "bytes 5-14/1024", 9)],
)
def test_bytes_that_cannot_be_placed_are_refused(bucket, status, said, size):
    opened = objects.Object(bucket.put("ranges/bytes", BYTES))
    headers = {"ETag": opened.tag.decode(), "Content-Length": size} | (
        {"Content-Range": said} if said else {}
    )
    with front(lambda _: (status, headers, BYTES[:size])), pytest.raises(OSError, match="other bytes"):
        opened.read_at(10, 5)


def test_where_range_is_ignored_a_small_object_is_fitted_and_a_large_one_refused(bucket, monkeypatch):
    data, out = bucket.put("whole/taps.parquet", taps()), "s3://lake/whole/out"
    with ranges(lambda *_: None):
        run("fit", data, *MODES, "--rank", 2, "--out", out)
        monkeypatch.setattr(objects, "_MOST_UNWANTED_BYTES", 1000)
        with pytest.raises(InputError, match="the server ignores Range"):
            inspect(data)
    assert verify(Result(out), data).agrees


def test_what_botocore_would_try_again_is_tried_again_and_nothing_else(bucket, monkeypatch):
    legacy = botocore.session.Session().get_component("data_loader").load_data("_retry")
    policies = [*legacy["definitions"].values(), *legacy["retry"]["s3"]["__default__"]["policies"].values()]
    cases = [each["applies_when"]["response"] for each in policies if "http_status_code" in str(each)]
    errors = [refusal(each["http_status_code"], each.get("service_error_code", "Other")) for each in cases]
    errors += [refusal(400, code) for code in standard.TransientRetryableChecker._TRANSIENT_ERROR_CODES]
    errors += [refusal(400, code) for code in standard.ThrottledRetryableChecker._THROTTLED_ERROR_CODES]
    errors += [(503, {"Content-Length": 4}, b"busy"), refusal(200, "InternalError")]
    bucket.put("again/a", b"")
    monkeypatch.setattr(objects, "_LONGEST_PAUSE_S", 0.0)
    waiting = [error for error in errors for _ in range(2)]
    with front(lambda request: waiting.pop() if waiting else request.passed_on()):
        assert objects.is_prefix("s3://lake/again") and not waiting and len(errors) > 25
        for status, code in ((400, "InvalidRequest"), (403, "AccessDenied"), (200, "NoSuchUpload")):
            waiting[:] = [refusal(status, code)] * 2
            with pytest.raises(OSError, match=code):
                objects.is_prefix("s3://lake/again")


@pytest.mark.parametrize("status", [None, 400, 412, 501])
def test_a_server_that_does_not_obey_conditions_takes_new_results_and_replaces_none(bucket, status):
    prefix, deletes = f"unconditional/{status}", []

    def without_conditions(request):
        if "If-Match" in request.headers and status:
            return refusal(status, "Refused")
        del request.headers["If-Match"]
        deletes.extend([request] * (request.method == "DELETE"))
        return request.passed_on()

    with front(without_conditions):
        remote.check_writable(url := f"s3://lake/{prefix}")
        publish(url, "old", 1)
        before = bucket.keys(prefix)
        for replacing in (remote.check_writable, lambda url: publish(url, "new", 1)):
            with pytest.raises(InputError, match=r"If-Match.*new prefix"):
                replacing(url)
    for late in deletes:
        late.passed_on()
    assert published(bucket, prefix) == "old" and bucket.keys(prefix) == before and "result.json" in before
    if status in (400, 501):
        assert objects.get(f"{url}/{remote.MARK}") == b""


def test_uploads_that_were_begun_and_never_noted_are_aborted(bucket):
    url, part = "s3://lake/unnoted", "factors/a/part-000000.parquet"
    with remote._opened(url, "1" * 16):
        others = drafts.begin(url, drafts.in_series(part, "1" * 16))
        with remote._opened(url, "0" * 16):
            drafts.begin(url, drafts.in_series(part, "0" * 16))
        assert bucket.unfinished("unnoted") == [f"unnoted/{others.name}"]
    drafts.begin(url, "result.json")
    publish(url, "next", 1)
    assert not bucket.unfinished("unnoted")


def test_keys_that_may_not_list_uploads_still_write_results(bucket):
    def limited(request):
        is_listing = request.method == "GET" and "uploads" in request.query
        return refusal(403, "AccessDenied") if is_listing else request.passed_on()

    with front(limited):
        publish("s3://lake/limited", "job", 1)
    assert published(bucket, "limited") == "job" and len(bucket.keys("limited")) == 3


def test_keys_that_reach_only_below_the_prefix_write_and_replace_its_result(bucket):
    def limited(request):
        key = request.query.get("prefix", request.path.removeprefix("/lake/"))
        return request.passed_on() if key.startswith("team/week/") else refusal(403, "AccessDenied")

    with front(limited):
        for job in ("first", "second"):
            remote.check_destination("s3://lake/team/week", overwrite=True)
            remote.check_writable("s3://lake/team/week")
            publish("s3://lake/team/week", job, 1)
        with pytest.raises(InputError, match=r"cannot write the result.*AccessDenied"):
            remote.check_destination("s3://lake/team/other", overwrite=True)
    assert published(bucket, "team/week") == "second"
