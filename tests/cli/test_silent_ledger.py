"""A ledger without a majority can neither take nor show a stall, so a client that waits says so itself."""

import asyncio

import pytest

from elastic_cp import Stalled
from elastic_cp.client.api import job as job_module
from tests.cli.running import ENDLESS, TAP_MODES


class Outage:
    """The client's reads and calls hang from its first sight of the running job, until `is_over`."""

    def __init__(self, job, monkeypatch):
        self.seen, self.is_over, registry = [], False, job._control.ledger_registry

        def after_it(call):
            async def held(*arguments):
                while "running" in self.seen and not self.is_over:
                    await asyncio.sleep(0.05)
                return await call(*arguments)

            return held

        for port, name in ((registry._ledger, "read"), (job._control.network, "call")):
            monkeypatch.setattr(port, name, after_it(getattr(port, name)))
        monkeypatch.setattr(registry, "_patience_s", 200)


@pytest.fixture
def job(cluster, taps_csv, monkeypatch):
    yield (job := cluster.submit(taps_csv, 2, modes=TAP_MODES, **ENDLESS))
    monkeypatch.undo()
    job.delete()


def test_the_silence_is_told_within_five_seconds():
    assert job_module._TELL_EVERY_S + job_module._SILENCE_S < 5


def test_a_wait_shows_the_stall_and_keeps_to_its_timeout(job, monkeypatch):
    outage = Outage(job, monkeypatch)
    with pytest.raises(Stalled, match="no answer from the ledger"):
        job.wait(stall_timeout=6, on_status=lambda status: outage.seen.append(status.state))
    assert outage.seen[-1] == "stalled"


def test_a_wait_goes_on_when_the_ledger_is_back(job, monkeypatch):
    outage = Outage(job, monkeypatch)

    def on_status(status):
        outage.seen.append(status.state)
        if outage.is_over and status.state == "running":
            raise KeyboardInterrupt
        outage.is_over |= "ledger" in (status.reason or "")

    with pytest.raises(KeyboardInterrupt):
        job.wait(on_status=on_status)
