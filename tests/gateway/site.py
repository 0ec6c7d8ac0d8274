"""A cluster with a dataset, a gateway before it, and a token of each kind."""

import base64
import contextlib
import http.client
import json
import os
import re
import subprocess
import zlib
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq

from elastic_cp import Cluster
from tests.cli.running import COMMAND, taps

CARD = re.compile(rb"C000\d\d\d")
"""Every card of the dataset."""
TOKENS = {
    "viewer": ("viewer", False),
    "analyst": ("analyst", False),
    "other": ("analyst", False),
    "private-viewer": ("viewer", True),
    "private-analyst": ("analyst", True),
    "operator": ("operator", False),
}
COLUMNS = ["card", "station", "tapped_at", "fare", "device"]
LONELY_STATION = "Hermit Hill"


def week(number):
    """Each card has a device of its own name. One card alone uses LONELY_STATION."""
    rows = taps(number).to_pydict()
    pairs = zip(rows["card"], rows["station"], strict=True)
    rows["station"] = [LONELY_STATION if card == "C000300" else station for card, station in pairs]
    return pa.table(rows | {"device": [f"of {card}" for card in rows["card"]]})


class Gateway:
    def __init__(self, cluster, folder, *options):
        self.audit, self.log = folder / "audit.jsonl", folder / "gateway.log"
        self.temporary = folder / "temporary"
        self.temporary.mkdir(parents=True, exist_ok=True)
        words = ["serve", "--cluster", cluster, "--port", 0, "--audit", self.audit, *options]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                [*COMMAND, *map(str, words)],
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                env=os.environ | {"TMPDIR": str(self.temporary)},
            )
        self.address = self.process.stdout.readline().removeprefix("gateway: ").strip()
        assert self.address, self.log.read_text()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.communicate()

    def entries(self):
        *whole, _being_written = self.audit.read_bytes().split(b"\n")
        return [json.loads(line) for line in whole]

    def request(self, method, path, token=None, body=None, **headers):
        """Returns the response, with its whole `body`."""
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        with contextlib.closing(http.client.HTTPConnection(self.address.removeprefix("http://"))) as link:
            link.request(method, path, body, {name.replace("_", "-"): own for name, own in headers.items()})
            response = link.getresponse()
            response.body = response.read()
        return response


@dataclass
class Site:
    folder: Path
    cluster: Cluster
    gateway: Gateway
    tokens: dict[str, str]

    def of(self, name, address=None):
        with mock.patch.dict(os.environ, ELASTIC_CP_TOKEN=self.tokens[name]):
            return Cluster(address or self.gateway.address)

    def environment(self, name):
        return os.environ | {"ELASTIC_CP_TOKEN": self.tokens[name]}

    def run(self, name, *words, status=0, cwd=None):
        command = [*COMMAND, *map(str, words), "--cluster", self.gateway.address]
        done = subprocess.run(command, capture_output=True, text=True, env=self.environment(name), cwd=cwd)
        assert "Traceback" not in done.stderr and done.returncode == status, done.stderr
        return done

    def call(self, name, call, of="", files=None, **arguments):
        """As a client of one's own making would. Returns the response, with its `last` event."""
        listed = [{"name": own, "size": len(content)} for own, content in (files or {}).items()]
        line = json.dumps({"of": of, "arguments": arguments, "files": listed}).encode() + b"\n"
        body = b"".join([line, *(files or {}).values()])
        response = self.gateway.request("POST", f"/v1/{call}", self.tokens.get(name, name), body)
        lines = (own for own in response.body.split(b"\n") if own.startswith((b'{"error"', b'{"reply"')))
        response.last = json.loads(next(lines))
        response.refusal = response.last.get("error", {}).get("kind")
        return response


@contextlib.contextmanager
def running_site(folder):
    (folder / "taps").mkdir()
    for number in range(4):
        pq.write_table(week(number), folder / "taps" / f"week-{number}.parquet")
    with Cluster.up(folder / "cluster", 2) as cluster:
        try:
            with Gateway(folder / "cluster", folder) as gateway:
                cluster.dataset("taps").add(folder / "taps", modes=COLUMNS, no_key=True)
                tokens = {
                    name: cluster.add_token(name, role, private_labels=is_private)
                    for name, (role, is_private) in TOKENS.items()
                }
                yield Site(folder, cluster, gateway, tokens)
        finally:
            cluster.down()


def unpacked(content):
    """With whatever it has in base64 over zlib, as a result's tables of labels."""
    found = [content]
    for packed in re.findall(rb"e[A-Za-z0-9+/]{11,}=*", content):
        with contextlib.suppress(ValueError, zlib.error):
            found.append(zlib.decompress(base64.b64decode(packed)))
    return b"\n".join(found)


def text_under(folder):
    """Of every file, with Parquet decoded."""
    found = []
    for path in filter(Path.is_file, folder.rglob("*")):
        found += [bytes(path), unpacked(path.read_bytes())]
        if path.suffix == ".parquet":
            found.append(repr(pq.read_table(path).to_pydict()).encode())
    return b"\n".join(found)
