"""`fit --cluster` keeps to its own timeout, also if the ledger is away when it begins."""

import pytest

from elastic_cp import Stalled
from elastic_cp.cli import run
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.registry import Registry
from tests.cli.running import TAP_MODES


def fit(taps_csv, cluster, folder, timeout_s):
    options = ["--cluster", cluster.config.path, "--out", folder / "out", "--stall-timeout", timeout_s]
    modes = ["--modes", ",".join(TAP_MODES)]
    run(["fit", *map(str, [taps_csv, "--rank", 2, *modes, *options])])


def test_a_fit_waits_out_an_outage_before_it_submits(cluster, taps_csv, tmp_path, monkeypatch):
    failures = [LedgerUnavailable("no majority")] * 2

    def later(call):
        async def unless_away(*arguments):
            if failures:
                raise failures.pop()
            return await call(*arguments)

        return unless_away

    for name in ("lease", "create_job"):
        monkeypatch.setattr(Registry, name, later(getattr(Registry, name)))
    fit(taps_csv, cluster, tmp_path, 600)
    assert (tmp_path / "out/result.json").exists() and not failures


def test_a_fit_that_never_reaches_the_ledger_ends_as_a_stall(cluster, taps_csv, tmp_path, monkeypatch):
    async def away(*_):
        raise LedgerUnavailable("no majority")

    for name in ("lease", "create_job"):
        monkeypatch.setattr(Registry, name, away)
    with pytest.raises(Stalled):
        fit(taps_csv, cluster, tmp_path, 1)
