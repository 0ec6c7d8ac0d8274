"""A member that its host has paused goes on, whatever becomes of the host's own process."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from tests.cluster.waiting import eventually

HOST = """
import asyncio, os, signal, sys, types
from elastic_cp.cluster.ledger import stuck_leader

def send_signal(number):
    os.kill(int(sys.argv[1]), number)
    os.kill(os.getpid(), signal.SIGSTOP)

stuck_leader.PAUSE_S = 0.5
asyncio.run(stuck_leader._pause(types.SimpleNamespace(pid=int(sys.argv[1]), send_signal=send_signal)))
"""


def is_paused(process):
    return Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[0] == "T"


def test_a_member_goes_on_although_its_host_is_paused_too():
    with (
        subprocess.Popen([sys.executable, "-c", "import signal; signal.pause()"]) as member,
        subprocess.Popen([sys.executable, "-c", HOST, str(member.pid)]) as host,
    ):
        try:
            assert os.WIFSTOPPED(os.waitpid(host.pid, os.WUNTRACED)[1])
            eventually(lambda: not is_paused(member))
        finally:
            for each in (host, member):
                each.send_signal(signal.SIGKILL)
