"""Delta and Iceberg tables, frames and object storage bear what plain files do."""

import gzip
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from elastic_cp import InputError, anomalies, fit, objects
from elastic_cp.client import delta_files, snapshots, tables
from tests.cli.buckets import front, loopback_bucket, proxy
from tests.cli.running import MODES, TAP_MODES, start
from tests.cli.test_lakes import CURRENT, read, rows, write_delta, write_iceberg

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")


@pytest.fixture(scope="module")
def lakes(tmp_path_factory):
    with loopback_bucket(folder := tmp_path_factory.mktemp("s3")):
        server = os.environ["AWS_ENDPOINT_URL"]
        write_delta("s3://lake/delta", aws_endpoint_url=server, aws_allow_http="true")
        settings = {"s3.endpoint": server, "s3.region": "us-east-1", "warehouse": "s3://lake/iceberg"}
        settings |= {"s3.access-key-id": "test", "s3.secret-access-key": "test"}
        yield {
            "delta": "delta:s3://lake/delta",
            "iceberg": write_iceberg(folder, **settings).metadata_location,
        }


@pytest.mark.parametrize(
    ("kind", "trouble"), [("delta", "throttle"), ("delta", "drop"), ("iceberg", "throttle")]
)
def test_an_outage_is_waited_out(lakes, kind, trouble):
    with proxy(trouble, r"GET .*\.parquet", for_s=8) as began:
        assert Counter(read(lakes[kind])) == Counter(rows(CURRENT)) and began


@pytest.mark.parametrize("trouble", ["throttle", "drop"])
def test_so_is_one_that_begins_after_the_footers_are_read(lakes, trouble, monkeypatch):
    monkeypatch.setattr(delta_files._Files, "has_other_case", lambda *_: False)
    test_an_outage_is_waited_out(lakes, "delta", trouble)


@pytest.mark.skipif(not shutil.which("openssl"), reason="it makes its certificates with openssl")
@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_the_sites_own_authority_is_trusted(lakes, kind, tmp_path, monkeypatch):
    (tmp_path / "names").write_text("subjectAltName=IP:127.0.0.1")
    for command in (
        "req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=authority",
        "req -newkey rsa:2048 -nodes -keyout own.key -out own.csr -subj /CN=server",
        "x509 -req -in own.csr -CA ca.pem -CAkey ca.key -CAcreateserial -out own.pem -extfile names",
    ):
        subprocess.run(["openssl", *command.split()], check=True, capture_output=True, cwd=tmp_path)
    (tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(
        tmp_path / "own.pem", tmp_path / "own.key"
    )
    monkeypatch.setenv("AWS_CA_BUNDLE", str(tmp_path / "ca.pem"))
    with front(lambda request: request.passed_on(), tls), objects.patience(20):
        assert Counter(read(lakes[kind])) == Counter(rows(CURRENT))


@pytest.mark.parametrize("kind", ["delta", "iceberg"])
def test_a_signal_ends_the_wait_for_a_tables_file(lakes, kind):
    has_asked, has_ended = threading.Event(), threading.Event()

    def answer(request):
        if request.method != "GET" or ".parquet" not in request.path:
            return request.passed_on()
        has_asked.set()
        has_ended.wait()

    with front(answer):
        command = start("inspect", lakes[kind], *MODES)
        try:
            assert has_asked.wait(120)
            command.send_signal(signal.SIGTERM)
            assert command.wait(25) == 143
        finally:
            has_ended.set()
            command.kill()
            command.communicate()


def test_so_does_one_that_reaches_another_thread(lakes):
    has_ended, is_late, once = threading.Event(), threading.Event(), threading.Lock()

    def answer(request):
        if request.method != "GET" or ".parquet" not in request.path:
            return request.passed_on()
        if once.acquire(blocking=False):
            has_ended.wait(0.5)  # Until the main thread sleeps.
            signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
        if not has_ended.wait(25):
            is_late.set()
            has_ended.set()
        return request.passed_on()

    before = signal.signal(signal.SIGUSR1, lambda *_: sys.exit())
    with front(answer):
        try:
            with pytest.raises(SystemExit):
                read(lakes["iceberg"])
        finally:
            has_ended.set()
            signal.signal(signal.SIGUSR1, before)
    assert not is_late.is_set()


ABANDONING = """
import os, sys, threading, weakref
from concurrent.futures import CancelledError, Future
from elastic_cp import __main__, cli
from elastic_cp.client.interrupts import interruptibly

class Witness:
    def __del__(self, write=os.write):
        write(1, b"shut down")

def command():
    sys.witness = Witness()
    weakref.finalize(sys.witness, print, "cleaned up")
    (ended := Future()).set_result(None)
    try:
        interruptibly(threading.Event().wait, ended)
    except CancelledError:
        sys.exit(143)

cli.main = command
__main__.main()
"""


def test_python_is_not_shut_down_under_an_abandoned_call():
    ended = subprocess.run([sys.executable, "-c", ABANDONING], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout, ended.stderr) == (143, "cleaned up\n", "")


def test_a_program_lets_an_abandoned_call_return_before_python_shuts_down():
    program = ABANDONING.replace("cli.main = command\n__main__.main()", "command()").replace(
        "threading.Event().wait",
        "lambda: (threading.main_thread().join(), __import__('time').sleep(0.2), print('returned'))",
    )
    ended = subprocess.run([sys.executable, "-uc", program], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout, ended.stderr) == (143, "cleaned up\nreturned\nshut down", "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a program waits for such a call only briefly")
def test_nor_is_a_programs_python_shut_down_under_a_call_that_lasts():
    program = ABANDONING.replace("cli.main = command\n__main__.main()", "command()")
    ended = subprocess.run([sys.executable, "-uc", program], capture_output=True, text=True)
    assert (ended.returncode, ended.stdout) == (143, "cleaned up\n")


def test_an_outage_at_the_very_first_request_is_waited_out(lakes, monkeypatch):
    monkeypatch.setattr(objects, "has_answered", False)
    with proxy("drop", "", for_s=2):
        assert objects.is_prefix("s3://lake/delta")


@pytest.mark.parametrize(("hint", "name", "pack"), [("1\r\n", "v1", bytes), ("1", "v1.gz", gzip.compress)])
def test_an_iceberg_folders_hint_as_it_is_written(tmp_path, hint, name, pack):
    current = Path(write_iceberg(tmp_path).metadata_location)
    current.with_name(f"{name}.metadata.json").write_bytes(pack(current.read_bytes()))
    current.with_name("version-hint.text").write_text(hint)
    assert Counter(read(current.parents[1])) == Counter(rows(CURRENT))


def test_a_delta_table_in_another_order_is_still_the_results_input(cluster, tmp_path, monkeypatch):
    write_delta(tmp_path)
    result, batches = fit(tmp_path, 2, cluster=cluster, modes=TAP_MODES), snapshots.current_rows
    monkeypatch.setattr(
        snapshots,
        "current_rows",
        lambda *table: (half for own in batches(*table) for half in (own[9:], own[:9])),
    )
    assert anomalies(result, CURRENT, ["station"], earlier=tmp_path) == []


@pytest.mark.parametrize("form", [lambda table: table, lambda table: table.to_reader(100)])
def test_a_wide_frame_is_cut_into_files_that_can_be_sent(monkeypatch, form):
    monkeypatch.setattr(tables, "_BYTES_A_FILE", 100_000)
    monkeypatch.setattr(tables, "_ROWS_A_GROUP", 100)
    table = pa.table({"card": [np.random.default_rng(row).bytes(200) for row in range(2000)]})
    with tables.as_paths(form(table)) as (folder,):
        assert max(path.stat().st_size for path in Path(folder).iterdir()) < 150_000


def test_a_bad_cell_in_lazy_input_is_bad_input():
    def batches():
        yield pa.record_batch({"card": [1]})
        raise pa.ArrowInvalid("'many' is no number")

    reader = pa.RecordBatchReader.from_batches(pa.schema({"card": pa.int64()}), batches())
    with pytest.raises(InputError, match="'many' is no number"), tables.as_paths(reader):
        pass
