"""A late block drops its period when the fit has come to rest."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.protocol.core.tasks import Scope
from elastic_cp.protocol.epochs.periods import Periods
from elastic_cp.protocol.train import worker
from elastic_cp.protocol.train.messages import Work
from elastic_cp.protocol.train.steps import Steps


@pytest.mark.parametrize(
    ("hurried", "brief", "proposed"),
    [(1, False, [None, None, "rows"]), (0, False, ["rows", None, "rows"]), (1, True, ["rows", None, "rows"])],
)
def test_only_the_hurried_period_and_one_without_passes_propose_nothing(
    hurried, brief, proposed, monkeypatch
):
    plans, exchanged = iter([Plan(passes=0), Plan(refit=True), None]), []

    problem = SimpleNamespace(slice_mode=0)
    order = Work(None, problem, 0, 0, {}, Plan(brief=brief), {}, (), 0, None, ())

    class Link:
        sequence, work = 0, order

        def inherit_momentum(self, _):
            pass

        async def first_rows(self):
            return ["rows"], {}

        async def start_from(self, *_):
            pass

        async def exchange(self, proposals, report, **_):
            self.sequence += 1
            exchanged.extend(each and each.rows for each in proposals)
            return next(plans), ["rows"]

    async def compute(function):
        await working.hurry(SimpleNamespace(block=0, sequence=hurried))
        return function()

    async def replica(*_):
        return SimpleNamespace(
            momentum=None, train=lambda plan, factors, stopped: ([Proposal(*factors)], Report())
        )

    blocks = {0: SimpleNamespace(block=SimpleNamespace(indices=None))}
    threads = SimpleNamespace(compute=compute)
    working = worker.Working(
        SimpleNamespace(
            scope=Scope(),
            threads=threads,
            periods=Periods(),
            blocks=blocks,
            subsets_of=mock.AsyncMock(),
            continued={},
        )
    )
    monkeypatch.setattr(worker, "Link", lambda *_: Link())
    monkeypatch.setattr(working, "_replica", replica)
    asyncio.run(working.work(order))
    assert exchanged == proposed


def test_a_block_that_is_away_is_not_hurried():
    """Its next exchange is its last refit, which it would drop."""
    steps = Steps.__new__(Steps)
    steps._view, steps.sequences, steps._away = SimpleNamespace(epoch=None, blocks="abc"), [5, 5, 4], {2}
    assert [(node, each.block, each.sequence) for node, each in steps._hurries([0])] == [("b", 1, 6)]
