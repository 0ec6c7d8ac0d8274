"""What the last release left in a bucket. It used another client library, and another way to publish."""

import math

import pytest

from elastic_cp import Result, verify
from elastic_cp.tensor.input.files import list_files
from tests.cli.buckets import loopback_bucket, proxy
from tests.cli.running import MODES, run_json, taps


@pytest.mark.parametrize("release", ["3c045e6"], indirect=True)
def test_its_results_open_and_are_replaced_even_if_their_export_failed(release, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with loopback_bucket(tmp_path) as bucket:
        data, out = bucket.put("taps.parquet", taps()), "s3://lake/fit"
        command = ("fit", data, *MODES, "--rank", 2, "--out", out, "--overwrite")
        earlier = release.run_json(*command)["job"]
        assert verify(Result(out), data).agrees
        with proxy("outage", "PUT /lake/fit/factors/", for_s=math.inf, only_those=True):
            release.run(*command, "--stall-timeout", 1, status=4)
        assert "result.json" not in bucket.keys("fit")
        assert Result(out).summary.job != earlier and verify(Result(out), data).agrees
        assert run_json(*command)["job"] == Result(out).summary.job and verify(Result(out), data).agrees
        assert {key.split("/")[0] for key in bucket.keys("fit")} == {"factors", "result.json", "sums"}

        # A stored job knows its objects by this number.
        listing = f"from {list_files.__module__} import *; print(list_files([{data!r}], None)[0].mtime_ns)"
        assert int(release.python(listing)) == list_files([data], None)[0].mtime_ns
