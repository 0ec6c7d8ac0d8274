"""What Linux says of real processes."""

import contextlib
import signal
import subprocess
import sys
import time

import pytest

from elastic_cp.cluster.processes.run_queue import ask_kernel

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux is asked")

SPINS, IDLES = "exec('while True: pass')", "select.epoll().poll()"
WAITS_FOR_A_LOCK = "threading.Event().wait()"


@contextlib.contextmanager
def process(loop, thread=IDLES):
    code = f"import select, threading; threading.Thread(target=lambda: {thread}).start(); print(flush=True)"
    with subprocess.Popen([sys.executable, "-S", "-c", f"{code}; {loop}"], stdout=subprocess.PIPE) as child:
        try:
            child.stdout.readline()
            yield child
        finally:
            child.kill()


def settles_at(child, *, waits):
    until, alike = time.monotonic() + 60, 0
    while alike < 10 and time.monotonic() < until:
        alike = alike + 1 if (ask_kernel("127.0.0.9:1", child.pid) is not None) == waits else 0
        time.sleep(0.01)
    return alike == 10


@pytest.mark.parametrize(
    ("loop", "thread", "waits"),
    [(WAITS_FOR_A_LOCK, SPINS, True), (IDLES, SPINS, False), (WAITS_FOR_A_LOCK, IDLES, False)],
)
def test_a_ready_thread_excuses_only_a_loop_that_waits_for_a_lock(loop, thread, waits):
    with process(loop, thread) as child:
        assert settles_at(child, waits=waits)


def test_a_ready_loop_has_no_excuse_on_another_host_or_once_it_is_paused_or_gone():
    with process(SPINS) as child:
        assert settles_at(child, waits=True)
        assert ask_kernel("10.0.0.2:1", child.pid, asker="10.0.0.1:1") is None
        child.send_signal(signal.SIGSTOP)
        assert settles_at(child, waits=False)
    assert settles_at(child, waits=False)
