"""A machine whose install lacks something does not join, since it would fail every job that it got."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

import elastic_cp
from tests.cli.running import COMMAND, run
from tests.cluster.subnets import loopback_subnet


@pytest.mark.parametrize(("lacking", "named"), [("_poisson*.so", "model/_poisson"), ("botocore", "botocore")])
def test_no_node_starts_without_a_part_that_only_a_job_would_load(lacking, named, tmp_path):
    install, subnet, path = tmp_path / "install", loopback_subnet(), tmp_path / "cluster.json"
    ignore = shutil.ignore_patterns("__pycache__", lacking)
    shutil.copytree(Path(elastic_cp.__file__).parent, install / "elastic_cp", ignore=ignore)
    if lacking == "botocore":
        (install / "botocore.py").touch()
    run("cluster", "init", path, "--ledger", f"{subnet}.1", "--data-folder", tmp_path)
    options = ["--cluster", path, "--data-dir", tmp_path / "m2", "--nodes", "1", "--address", f"{subnet}.2"]
    environment = os.environ | {"PYTHONPATH": str(install)}
    with subprocess.Popen(
        [*COMMAND, "node", *options], env=environment, stderr=subprocess.PIPE, text=True
    ) as machine:
        try:
            verdict = next(line for line in machine.stderr if "listening" in line or "not start" in line)
            assert named in verdict
            assert machine.wait() == 1
        finally:
            machine.terminate()
