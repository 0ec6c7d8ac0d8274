"""A member that its host has paused goes on, whatever becomes of the host's own process."""

import os
import subprocess
import sys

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
MEMBER = """
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT])
print(flush=True)
signal.sigwait([signal.SIGCONT])
"""


def test_a_member_goes_on_although_its_host_is_paused_too():
    with subprocess.Popen([sys.executable, "-c", MEMBER], stdout=subprocess.PIPE) as member:
        member.stdout.readline()
        with subprocess.Popen([sys.executable, "-c", HOST, str(member.pid)]) as host:
            try:
                assert os.WIFSTOPPED(os.waitpid(host.pid, os.WUNTRACED)[1])
                eventually(lambda: member.poll() == 0)
            finally:
                host.kill()
                member.kill()
