"""Keys that may not delete are refused before they write, since their drafts would stay."""

import pytest

from elastic_cp import InputError, Result, assign
from tests.cli.running import TAP_MODES
from tests.cli.test_object_trouble import before_each_request, bucket  # noqa: F401


@pytest.mark.parametrize("command", ["assign", "strip", "export"])
def test_nothing_is_left_in_the_bucket(command, bucket, cluster, taps_csv, tmp_path, monkeypatch):  # noqa: F811
    def refuse(operation, url):
        if operation == "delete_object":
            raise OSError("access denied")

    job = cluster.submit(taps_csv, 2, modes=TAP_MODES)
    result: Result = job.finish(tmp_path / "result")
    write = {"assign": lambda out: assign(result, out=out), "strip": result.strip, "export": job.export}
    before_each_request(monkeypatch, refuse)
    with pytest.raises(InputError, match="access denied"):
        write[command](f"s3://lake/{command}")
    assert not bucket.keys(command) and not bucket.unfinished(command)
