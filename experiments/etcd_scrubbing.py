"""What it takes to get a replaced value out of one etcd member's files.

    python experiments/etcd_scrubbing.py FOLDER PORT

It uses PORT and the next. See journal/bugs/an-erased-card-stays-in-the-ledgers-log.md.
"""

import base64
import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

LABEL = b"card != C00007"
folder, port = Path(sys.argv[1]), int(sys.argv[2])
url, peer = (f"http://127.0.0.1:{own}" for own in (port, port + 1))


def post(path, **body):
    with urllib.request.urlopen(f"{url}/v3/{path}", json.dumps(body).encode(), 120) as answer:
        return json.load(answer)


def put(value):
    return post("kv/put", key="aw==", value=base64.b64encode(value).decode())["header"]["revision"]


def step(name, work):
    began = time.monotonic()
    work()
    seconds = time.monotonic() - began
    holders = [path.suffix or path.name for path in folder.rglob("*.*") if LABEL in path.read_bytes()]
    holders += ["db"] * (LABEL in (folder / "member/snap/db").read_bytes())
    print(f"{name}: {seconds:.1f} s, still in {holders or 'nothing'}", flush=True)


flags = {"data-dir": folder, "listen-client-urls": url, "advertise-client-urls": url}
flags |= {"listen-peer-urls": peer, "initial-advertise-peer-urls": peer, "initial-cluster": f"default={peer}"}
flags |= {"snapshot-count": 5000, "max-wals": 1, "logger": "zap", "log-level": "error"}
with subprocess.Popen(["etcd", *(f"--{name}={value}" for name, value in flags.items())]) as member:
    try:
        time.sleep(5)
        step("replace", lambda: [put(os.urandom(20_000) + LABEL), put(b"")])
        step("compact", lambda: post("kv/compaction", revision=put(b""), physical=True))
        step("defragment", lambda: post("maintenance/defragment"))
        step("write 70 MB", lambda: [put(os.urandom(1_000_000)) for _ in range(70)])
        step("write 5,001 entries", lambda: [put(b"") for _ in range(5001)])
        step("wait for the purge", lambda: time.sleep(35))
    finally:
        member.terminate()
