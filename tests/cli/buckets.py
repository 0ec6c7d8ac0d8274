"""An S3 server of the tests' own, on loopback."""

import contextlib
import http.client
import http.server
import os
import re
import subprocess
import sys
import threading
import time
import urllib.parse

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

    def delete(self, key):
        self._client.delete_object(Bucket="lake", Key=key)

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
        """The keys of uploads that were neither completed nor aborted."""
        found = self._client.list_multipart_uploads(Bucket="lake", Prefix=prefix).get("Uploads", [])
        return [each["Key"] for each in found]


@contextlib.contextmanager
def loopback_bucket(folder):
    """Meanwhile this process, and those that it starts, know of no other server and no other keys."""
    settings = {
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
        command = [sys.executable, "-m", "moto.server", "--host", "127.0.0.1", "--port", "0"]
        server = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            said = eventually(
                lambda: re.search(r"Running on (http://[\d.:]+)\n", (folder / "log").read_text())
            )
            patch.setenv("AWS_ENDPOINT_URL", said[1])
            yield Bucket()
        finally:
            server.kill()
            server.wait()


class Request:
    def __init__(self, behind, method, path, headers, body):
        self._behind, self.method, self.path, self.headers, self.body = behind, method, path, headers, body
        self.query = dict(urllib.parse.parse_qsl(path.partition("?")[2], keep_blank_values=True))

    def passed_on(self):
        """The bucket's status, headers and body."""
        with contextlib.closing(http.client.HTTPConnection(self._behind)) as server:
            server.request(self.method, self.path, self.body, dict(self.headers))
            answer = server.getresponse()
            return answer.status, dict(answer.getheaders()), answer.read()


def refusal(status, code):
    body = f"<Error><Code>{code}</Code></Error>".encode()
    return status, {"Content-Length": len(body)}, body


@contextlib.contextmanager
def front(answer, tls=None):
    """A server before the bucket. `answer` gives a Request's status, headers and body, or None to hang up."""
    behind = os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def serve(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while self.headers.get("Transfer-Encoding") and (size := int(self.rfile.readline(), 16)):
                body += self.rfile.read(size + 2)[:-2]
            del self.headers["Transfer-Encoding"], self.headers["Expect"]
            self.close_connection = True
            if given := answer(Request(behind, self.command, self.path, self.headers, body)):
                status, headers, body = given
                self.send_response_only(status)
                for header in (headers | {"Connection": "close"}).items():
                    self.send_header(*header)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    with (
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server,
        pytest.MonkeyPatch.context() as patch,
    ):
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        patch.setenv("AWS_ENDPOINT_URL", f"http{'s' * bool(tls)}://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, args=[0.02]).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def proxy(trouble, start, *, for_s, only_those=False, tls=None):
    """From the first request whose first line matches `start`, it throttles or hangs up.

    Yields a list that gets the time of that request.
    """
    began = []

    def answer(request):
        if (matches := re.search(start, f"{request.method} {request.path} HTTP/1.1")) and not began:
            began.append(time.monotonic())
        if not began or (only_those and not matches) or time.monotonic() > began[0] + for_s:
            return request.passed_on()
        return refusal(503, "SlowDown") if trouble == "throttle" else None

    with front(answer, tls):
        yield began
