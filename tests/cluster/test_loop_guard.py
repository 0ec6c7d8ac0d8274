"""A node ends itself if its event loop hangs, but not if it was only paused."""

import signal
import subprocess
import sys
import time

PROGRAM = """
import asyncio, sys, threading
from elastic_cp.cluster.processes import loop_guard

loop_guard.LOOK_EVERY_S = 0.5

def deadlock():
    threading.Event().wait()

async def main():
    loop_guard.guard_running_loop()
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.readline)
    deadlock()

asyncio.run(main())
"""


def test_a_hung_loop_ends_the_process_with_its_stack_and_a_pause_does_not():
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([sys.executable, "-c", PROGRAM], text=True, **pipes) as node:
        assert node.stdout.readline() == "ready\n"
        node.send_signal(signal.SIGSTOP)
        time.sleep(5)
        node.send_signal(signal.SIGCONT)
        time.sleep(1)
        _, said = node.communicate("\n", timeout=120)
    assert node.returncode == 1 and "in deadlock" in said
