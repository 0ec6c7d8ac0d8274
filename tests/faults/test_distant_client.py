"""A client behind slow sockets sees no stall on a sound cluster, and a true one in time."""

import contextlib
import functools
import queue
import socket
import threading
import time

import psutil
import pyarrow.parquet as pq
import pytest

from elastic_cp import Cluster
from elastic_cp.cluster.ledger import https
from elastic_cp.cluster.network import sockets
from tests.cli.running import ENDLESS, TAP_MODES, taps
from tests.cluster.machines import Machines

TRIP_S = 0.3
LIMIT_S = 5 + 2 * TRIP_S


def in_background(work, *arguments):
    def quietly():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, sink, first_wait_s=0.0):
    def deliver():
        with sink:
            for due_at, data in iter(on_the_way.get, None):
                time.sleep(max(0.0, due_at - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    on_the_way = queue.SimpleQueue()
    in_background(deliver)
    time.sleep(first_wait_s)
    try:
        while data := source.recv(1 << 16):
            on_the_way.put((time.monotonic() + TRIP_S / 2, data))
    finally:
        on_the_way.put(None)


@contextlib.contextmanager
def delayed_sockets():
    """This process then reaches every address through a relay. Connecting takes a round trip too."""
    split = sockets.split_address

    def accept(listener, address):
        while True:
            near, _ = listener.accept()
            far = socket.create_connection(split(address))
            in_background(carry, near, far, TRIP_S)
            in_background(carry, far, near)

    @functools.cache
    def relay_to(address):
        listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
        cleanup.callback(listener.shutdown, socket.SHUT_RDWR)
        in_background(accept, listener, address)
        return listener.getsockname()

    with contextlib.ExitStack() as cleanup, pytest.MonkeyPatch.context() as patch:
        patch.setattr(https, "split_address", relay_to)
        patch.setattr("elastic_cp.cluster.network.transport.sockets", _With(sockets, split_address=relay_to))
        yield


class _With:
    def __init__(self, module, **changed):
        vars(self).update(vars(module) | changed)


class Shown(Exception):
    pass


def test_a_waiting_client_and_a_new_one(tmp_path):
    pq.write_table(taps(), path := tmp_path / "taps.parquet")
    (work := tmp_path / "cluster").mkdir()
    seen, told = [], []

    def on_status(status):
        seen.append(status.state)
        if status.state == "stalled":
            raise Shown
        if seen.count("running") == 20:
            for node in nodes:
                node.suspend()
            told.append(time.monotonic())

    with Machines(work) as machines:
        with Cluster(machines.path) as near:
            job = near.submit(path, 2, modes=TAP_MODES, upload=True, **ENDLESS).id
            nodes = [psutil.Process(node.pid) for node in near.nodes()]
        with delayed_sockets():
            with Cluster(machines.path, on_stall=seen.append) as far, pytest.raises(Shown):
                far.job(job).wait(on_status=on_status)
            assert told and time.monotonic() - told.pop() < LIMIT_S
            assert set(seen[:-1]) <= {"queued", "loading", "running"}

            began = time.monotonic()
            with Cluster(machines.path, on_stall=lambda _: told.append(time.monotonic())) as far:
                assert far.job(job).status().state == "stalled"
                assert min([*told, time.monotonic()]) - began < LIMIT_S
