"""An S3 server of the tests' own, on loopback."""

import contextlib
import http.client
import http.server
import os
import re
import socket
import subprocess
import sys
import threading
import time

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.cluster.waiting import eventually


class Bucket:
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

    def keep_versions(self):
        self._client.put_bucket_versioning(Bucket="lake", VersioningConfiguration={"Status": "Enabled"})

    def versions(self, prefix):
        for each in self._client.list_object_versions(Bucket="lake", Prefix=prefix)["Versions"]:
            found = self._client.get_object(Bucket="lake", Key=each["Key"], VersionId=each["VersionId"])
            yield each["Key"], found["Body"].read()

    def unfinished(self, prefix):
        """The pieces of uploads that were neither completed nor aborted."""
        found = self._client.list_multipart_uploads(Bucket="lake", Prefix=prefix).get("Uploads", [])
        parts = [self._client.list_parts(Bucket="lake", Key=u["Key"], UploadId=u["UploadId"]) for u in found]
        return [piece for each in parts for piece in each.get("Parts", [])]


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


@contextlib.contextmanager
def proxy(trouble, start, *, for_s, only_those=False, tls=None):
    """Before the bucket. From the first request whose first line matches `start`, it throttles or hangs up.

    Yields a list that gets the time of that request.
    """
    behind, began = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://"), []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def pass_on(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while self.headers.get("Transfer-Encoding") and (size := int(self.rfile.readline(), 16)):
                body += self.rfile.read(size + 2)[:-2]
            del self.headers["Transfer-Encoding"], self.headers["Expect"]
            if (matches := re.search(start, self.requestline)) and not began:
                began.append(time.monotonic())
            self.close_connection = True
            if not began or (only_those and not matches) or time.monotonic() > began[0] + for_s:
                with contextlib.closing(http.client.HTTPConnection(behind)) as server:
                    server.request(self.command, self.path, body, dict(self.headers))
                    answer = server.getresponse()
                    self.answer(answer.status, answer.getheaders(), answer.read())
            elif trouble == "throttle":
                body = b"<Error><Code>SlowDown</Code></Error>"
                self.answer(503, [("Content-Length", len(body)), ("Connection", "close")], body)

        def answer(self, status, headers, body):
            self.send_response_only(status)
            for header in headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = pass_on

    with (
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as front,
        pytest.MonkeyPatch.context() as patch,
    ):
        if tls:
            front.socket = tls.wrap_socket(front.socket, server_side=True)
        patch.setenv("AWS_ENDPOINT_URL", f"http{'s' * bool(tls)}://127.0.0.1:{front.server_port}")
        threading.Thread(target=front.serve_forever).start()
        try:
            yield began
        finally:
            front.shutdown()
