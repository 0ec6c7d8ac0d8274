"""What is left of a working folder when its process is killed."""

import os
import signal
import subprocess
import sys
import time

import psutil

from elastic_cp.client import scratch as module
from elastic_cp.client.scratch import scratch
from tests.cluster.waiting import eventually

OWNER = """
import pathlib, sys
from elastic_cp.client.scratch import scratch, set_aside

with scratch(parent := pathlib.Path(sys.argv[1])) as folder:
    (folder / "cards").write_text("personal")
    (folder / "result").mkdir()
    set_aside(parent / "earlier", folder)
    print(flush=True)
    input()
"""


def working(parent):
    (parent / "earlier").write_text("result")
    command = [sys.executable, "-c", OWNER, parent]
    owner = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    owner.stdout.readline()
    return owner


def cut_power(owner):
    (janitor,) = psutil.Process(owner.pid).children()
    janitor.kill()
    owner.kill()
    owner.communicate()


def test_it_goes_when_its_whole_process_group_is_killed(tmp_path):
    with working(tmp_path) as owner:
        os.killpg(owner.pid, signal.SIGKILL)
    eventually(lambda: os.listdir(tmp_path) == ["earlier"])


def test_the_next_user_of_the_place_removes_it_after_a_power_cut_and_not_before(tmp_path):
    owner = working(tmp_path)
    with scratch(tmp_path):
        assert len(list(tmp_path.glob("*/cards"))) == 1
    cut_power(owner)
    with scratch(tmp_path):
        pass
    assert os.listdir(tmp_path) == ["earlier"] and (tmp_path / "earlier").read_text() == "result"


def test_another_host_waits_a_day(tmp_path, monkeypatch):
    cut_power(working(tmp_path))
    (left,) = tmp_path.iterdir()
    monkeypatch.setattr("socket.gethostname", lambda: "another")
    with scratch(tmp_path):
        assert left.exists()
    os.utime(left, (0, time.time() - module.FOREIGN_AGE_S - 1))
    with scratch(tmp_path):
        assert not left.exists()
