"""Restarts of the ledger that lose nothing."""

import asyncio
import contextlib
import itertools
from unittest import mock

import pytest

from elastic_cp.cluster.ledger import lineages, operator_commands, restart_rules
from elastic_cp.cluster.ledger.bootstrap import Standing
from elastic_cp.cluster.ledger.etcd_log import Position
from elastic_cp.cluster.setup import init
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.rollback import Rollback
from tests.simulation.test_a_year_at_full_size import SCHEMA


@pytest.mark.parametrize("hosts", [3, 5, 7])
def test_hosts_that_all_answer_start_unasked_while_most_have_their_logs(hosts):
    for ends in itertools.combinations_with_replacement([None, 7, 8, 9], hosts):
        reports = {
            str(at): lineages.Report(
                Standing(1, ""), end and Position(2, end), False, seats=hosts * bool(end)
            )
            for at, end in enumerate(ends)
        }
        if 2 * ends.count(None) < hosts:
            can_elect = 2 * sum(restart_rules.may_vote(name, reports) for name in reports) > hosts
            resumes = sum(restart_rules.goes_on_unasked(name, reports, hosts) for name in reports)
            assert can_elect + resumes == 1, ends


@pytest.mark.parametrize("lose_history", [False, True])
def test_only_a_resume_that_may_lose_history_says_that_datasets_went_back(
    tmp_path, monkeypatch, lose_history
):
    registry = mock.AsyncMock(**{"rollback.return_value": Rollback()})
    record = DatasetRecord(name="taps", id="1", version=2, schema=SCHEMA)
    registry.readable_datasets.return_value = {"taps": record}, {}
    monkeypatch.setattr(operator_commands, "_until_serving", mock.AsyncMock(return_value=True))
    monkeypatch.setattr(operator_commands, "connect", lambda _: contextlib.nullcontext((None, None)))
    monkeypatch.setattr(operator_commands, "Registry", lambda *_: registry)
    config = init(tmp_path / "cluster.json", ["alpha"], ())
    asyncio.run(operator_commands.resume_ledger(config, lose_history=lose_history))
    changed = [call.args[0](record) for call in registry.update_datasets.await_args_list]
    assert [each.restored_in for each in changed] == [2] * lose_history
