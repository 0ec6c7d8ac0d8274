"""A request to object storage may be carried out at any later time, and an export may be paused anywhere."""

import contextlib
import contextvars
import itertools
import json
import threading

import pytest
from botocore.exceptions import ClientError

from elastic_cp import ElasticError, objects
from elastic_cp.client.results import layout, remote
from elastic_cp.protocol.access import drafts
from tests.cli.buckets import loopback_bucket
from tests.cli.test_object_storage import READS, is_visible, publish, published

REPORT = "Made by elastic-cp 0</p></main></body></html>"


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


@contextlib.contextmanager
def before_each_write(hook):
    """`hook` gets the key and a function that sends the same request. It runs alone, and is not hooked."""
    client, is_hooked, alone = objects._client(), contextvars.ContextVar("hooked"), threading.Lock()

    class Hooked:
        def __getattr__(self, operation):
            def request(**parameters):
                def send():
                    with contextlib.suppress(ClientError):
                        getattr(client, operation)(**parameters)

                if is_hooked.get(False) and not operation.startswith(READS):
                    with alone:
                        contextvars.Context().run(hook, operation, parameters["Key"], send)
                return getattr(client, operation)(**parameters)

            return request

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(objects, "_client", Hooked)
        is_hooked.set(True)
        yield


def publish_cold(url):
    with remote.staged(url, overwrite=True) as folder:
        (folder / "result/factors/a").mkdir(parents=True)
        (folder / "result/factors/a/part-000000.parquet").write_text("cold")
        (folder / "result/result.json").write_text('{"software_version": "0", "job": "cold", "modes": ["a"]}')


def seen(prefix):
    listed = objects.ask("list_objects_v2", "s3://lake", Prefix=f"{prefix}/").get("Contents", ())
    return {each["Key"]: each["ETag"] for each in listed if ".partial/" not in each["Key"]}


def test_no_request_that_lands_after_its_repetition_changes_anything(bucket):
    """The same bytes come back under the same names, which no comparison of contents could tell apart."""
    url, sent = "s3://lake/again", []

    def warm():
        publish(url, "warm", 1)

    def report():
        remote.put_report(f"{url}/report.html", REPORT)

    def land_all(requests):
        before = seen("again")
        for key, send in requests:
            send()
            assert seen("again") == before, key

    def hook(operation, key, send):
        if key.endswith("/result.json") and operation.startswith(("put", "complete")):
            land_all(each[1:] for each in sent if is_visible(*each[:2]))  # While there is no result.json.
        sent.append((operation, key, send))

    for step in (warm, report, lambda: publish_cold(url), warm, warm, report):
        with before_each_write(hook):
            step()
        land_all(each[1:] for each in sent if is_visible(*each[:2]))
    land_all(each[1:] for each in sent)
    warm()
    assert published(bucket, "again") == "warm" and len(bucket.keys("again")) == 3


@pytest.mark.parametrize("fault", ["pause", "death"])
def test_an_export_that_was_overtaken_at_any_step_changes_nothing(bucket, monkeypatch, fault):
    """It wakes and goes on, or it has died and only its last request is still on its way."""
    monkeypatch.setattr(remote, "_CLAIM_LASTS_S", 0.0)
    for step in itertools.count():
        prefix, steps, after = f"{fault}/{step}", itertools.count(), []
        publish(url := f"s3://lake/{prefix}", "old", 1)

        def hook(operation, key, send, step=step, prefix=prefix, steps=steps, after=after):
            if not after and is_visible(operation, key) and next(steps) == step:
                publish(f"s3://lake/{prefix}", "later", 1)
                after.append(seen(prefix))
                if fault == "death":
                    send()
            if after and fault == "death":
                raise OSError("the client has died")

        with before_each_write(hook), contextlib.suppress(ElasticError):
            publish(url, "paused", 1)
        if not after:
            break
        assert [seen(prefix)] == after and published(bucket, prefix) == "later"
        assert not bucket.unfinished(f"{prefix}/")
    assert step >= 8


def test_a_result_is_not_published_without_a_part_that_a_node_wrote(bucket):
    publish(url := "s3://lake/wanted", "old", 1)
    with pytest.raises(ElasticError, match="is not there"), remote.staged(url, overwrite=True) as folder:
        (folder / layout.WANTED).write_text(json.dumps(["factors/a/part-000000.parquet"]))
        (folder / "result/result.json").write_text('{"software_version": "0", "job": "new", "modes": ["a"]}')
    assert published(bucket, "wanted") == "old"


def test_no_late_request_opens_an_export_again(bucket):
    """A node that woke then would send its rows to an upload that nobody aborts."""
    sent = []
    with before_each_write(lambda _, key, send: sent.append((key, send))):
        publish("s3://lake/ended", "ended", 1)
    openings = [(key, send) for key, send in sent if key.endswith(f"/{drafts.OPEN}")]
    assert openings
    for key, send in openings:
        send()
        assert not objects.is_object(f"s3://lake/{key}")
