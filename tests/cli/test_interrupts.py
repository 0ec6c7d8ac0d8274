"""An interrupt ends a command with its own status, and names the job that it leaves."""

import json
import os
import pty
import signal
import subprocess
import sys

import pytest

from tests.cli.running import COMMAND, ENDLESS, MODES, TAP_MODES

INTERRUPTED = """
import signal
from elastic_cp.cli import main
from elastic_cp.client.api.cluster import Cluster

def submit(*given, submit=Cluster.submit, **options):
    submit(*given, **options)
    signal.raise_signal(signal.SIGTERM)

Cluster.submit = submit
main()
"""


@pytest.mark.parametrize("command", [["fit", "--out", "out"], ["submit"]], ids=["fit", "submit"])
def test_a_job_is_named_even_before_its_first_status(cluster, taps_csv, tmp_path, command):
    arguments = [*command, taps_csv, *MODES, "--rank", "2", "--cluster", cluster.config.path]
    done = subprocess.run(
        [sys.executable, "-c", INTERRUPTED, *arguments], capture_output=True, text=True, cwd=tmp_path
    )
    assert done.returncode == 143 and f"elastic-cp wait {cluster.jobs()[-1].job}" in done.stderr


def test_a_terminal_that_closes_ends_the_command_with_129(cluster, taps_csv):
    job = cluster.submit(taps_csv, 2, modes=TAP_MODES, **ENDLESS)
    terminal, own = pty.openpty()

    def on_the_terminal():
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        os.login_tty(own)

    command = [*COMMAND, "wait", job.id, "--cluster", cluster.config.path]
    waiting, seen = subprocess.Popen(command, preexec_fn=on_the_terminal), b""
    os.close(own)
    while b"modes:" not in seen:
        seen += os.read(terminal, 4096)
    os.close(terminal)
    assert waiting.wait() == 129
    job.delete()


@pytest.mark.parametrize("redirection", ["2>&-", "2>/dev/full"])
def test_progress_that_cannot_be_shown_costs_no_fit(cluster, taps_csv, tmp_path, redirection):
    command = [*COMMAND, "fit", taps_csv, *MODES, "--rank", "2", "--cluster", cluster.config.path, "--json"]
    shell = ["sh", "-c", f'exec "$@" --out out {redirection}', "sh"]
    done = subprocess.run([*shell, *command], stdout=subprocess.PIPE, cwd=tmp_path, check=True)
    assert json.loads(done.stdout) == json.loads((tmp_path / "out/result.json").read_text())
