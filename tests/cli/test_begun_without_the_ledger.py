"""`wait` and `export` keep to their own timeout, also if the ledger is away when they begin."""

import asyncio

import pytest
from typer.testing import CliRunner

from elastic_cp import Stalled
from elastic_cp.cli import app
from elastic_cp.cluster.ledger.sqlite_ledger import SqliteLedger
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import Registry
from tests.cli.running import TAP_MODES


def invoke(command, job, cluster, folder, timeout_s):
    options = ["--cluster", cluster.config.path, "--out", folder / "out", "--stall-timeout", timeout_s]
    return CliRunner().invoke(app, [command, job, *map(str, options)])


@pytest.mark.parametrize("command", ["wait", "export"])
def test_an_outage_that_outlasts_one_call_is_waited_out(command, cluster, taps_csv, tmp_path, monkeypatch):
    (job := cluster.submit(taps_csv, 2, modes=TAP_MODES)).wait()
    read, failures = Registry.job, [LedgerUnavailable("no majority")] * 2

    async def read_later(registry, job):
        if failures:
            raise failures.pop()
        return await read(registry, job)

    monkeypatch.setattr(Registry, "job", read_later)
    invoke(command, job.id, cluster, tmp_path, 600)
    assert (tmp_path / "out/result.json").exists() and not failures


@pytest.mark.parametrize("command", ["wait", "export"])
def test_one_that_outlasts_the_timeout_ends_as_a_stall(command, cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(SqliteLedger, "read", lambda *_: asyncio.Future())
    assert isinstance(invoke(command, "any", cluster, tmp_path, 1).exception, Stalled)
