"""An S3 server of the tests' own, on loopback."""

import contextlib
import os
import socket
import subprocess
import sys

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.cluster.waiting import eventually


class Bucket:
    """Seen through another client library than the product's."""

    def __init__(self):
        self._client = boto3.client("s3")
        self._client.create_bucket(Bucket="lake")

    def put(self, key, content):
        if isinstance(content, pa.Table):
            pq.write_table(content, sink := pa.BufferOutputStream(), row_group_size=4000)
            content = bytes(sink.getvalue())
        self._client.put_object(Bucket="lake", Key=key, Body=content)
        return f"s3://lake/{key}"

    def fetch(self, url, folder):
        prefix = url.removeprefix("s3://lake/")
        for key in self.keys(prefix):
            (folder / key).parent.mkdir(parents=True, exist_ok=True)
            self._client.download_file("lake", f"{prefix}/{key}", str(folder / key))

    def keys(self, prefix):
        found = self._client.list_objects_v2(Bucket="lake", Prefix=f"{prefix}/").get("Contents", [])
        return [each["Key"][len(prefix) + 1 :] for each in found if not each["Key"].endswith("/")]


@contextlib.contextmanager
def loopback_bucket(folder):
    """Meanwhile this process, and those that it starts, know of no other server and no other keys."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    settings = {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_REGION": "us-east-1",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }
    with pytest.MonkeyPatch.context() as patch, (folder / "log").open("w") as log:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        for name, value in settings.items():
            patch.setenv(name, value)
        command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port", str(port)]
        server = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            eventually(lambda: "Running on" in (folder / "log").read_text())
            yield Bucket()
        finally:
            server.kill()
            server.wait()
