"""`wait` and `export` keep to their own timeout, also if the ledger is away when they begin."""

import asyncio

import pytest

from elastic_cp import Stalled
from elastic_cp.cli import run
from elastic_cp.cluster.ledger.sqlite_ledger import SqliteLedger
from elastic_cp.protocol.access.patience import Patience
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import Registry
from tests.cli.running import TAP_MODES


def invoke(command, job, cluster, folder, timeout_s):
    options = ["--cluster", cluster.config.path, "--out", folder / "out", "--stall-timeout", timeout_s]
    run([command, job, *map(str, options)])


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
    with pytest.raises(Stalled):
        invoke(command, "any", cluster, tmp_path, 1)


@pytest.mark.parametrize("command", ["wait", "export"])
def test_the_stall_says_what_failed_and_what_the_hosts_wait_for(command, cluster, tmp_path, monkeypatch):
    async def refuse(*_):
        raise LedgerUnavailable("its certificate fails")

    async def advise(*_):
        asked.append(None)
        return ["run cluster resume"]

    asked = []
    monkeypatch.setattr(SqliteLedger, "read", refuse)
    monkeypatch.setattr("elastic_cp.client.api.observer._why_waiting", advise)
    # The time runs out once there has been a chance to ask, or else after a while.
    has_run_out = property(lambda patience: len(asked) > 1 or patience.waited_s > 20)
    monkeypatch.setattr(Patience, "has_run_out", has_run_out)
    with pytest.raises(Stalled) as stall:
        invoke(command, "any", cluster, tmp_path, 1)
    said = str(stall.value)
    assert "its certificate fails" in said and "run cluster resume" in said
