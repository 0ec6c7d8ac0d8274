"""A node's log never holds the node up, and loses neither odd names nor last words."""

import os
import subprocess
import sys


def run(path, code):
    start = "import logging, os, sys; from elastic_cp.cluster.processes.node_log import log_to"
    program = f"{start}; log_to(sys.argv[1]); {code}; os._exit(0)"
    subprocess.run([sys.executable, "-c", program, path], check=True, timeout=120)


def test_a_log_that_takes_nothing_holds_up_no_caller(tmp_path):
    """A pipe that nobody reads blocks its writer as a frozen disk does."""
    os.mkfifo(path := tmp_path / "node.log")
    reader = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        run(path, "[logging.log(level, 'x' * 100) for level in (logging.INFO, logging.ERROR) * 15_000]")
    finally:
        os.close(reader)


def test_an_error_with_an_odd_name_is_written_before_the_process_ends(tmp_path):
    patient = "sys.modules[log_to.__module__].ERROR_WAIT_S = 100"
    run(tmp_path / "node.log", rf"{patient}; logging.info('first'); logging.error('caf\udce9')")
    first, last = (tmp_path / "node.log").read_text().splitlines()
    assert first.endswith(" INFO root: first") and last.endswith(r" ERROR root: caf\udce9")


def test_an_exception_is_logged_without_its_text(tmp_path):
    program = """
import asyncio, gc
sys.modules[log_to.__module__].ERROR_WAIT_S = 100
async def fail():
    try:
        {}["C" + "7"]
    except KeyError as error:
        raise ExceptionGroup("C" + "7", [ValueError("C" + "7"), OSError(28, "No space")]) from error
async def forget():
    asyncio.ensure_future(fail())
    await asyncio.sleep(0.01)
    gc.collect()
asyncio.run(forget())
"""
    run(tmp_path / "node.log", f"exec({program!r})")
    log = (tmp_path / "node.log").read_text()
    assert all(each in log for each in ("never retrieved", "in fail", "KeyError", "ValueError", "No space"))
    assert "C7" not in log
