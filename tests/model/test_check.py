"""A doubtful fit's result is a center from which passes of `sync` were tried, and taken back."""

import numpy as np
import pytest

from elastic_cp.model import check, groups
from elastic_cp.model.exchange import Plan, Probe, Report, Verdict
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Settings
from elastic_cp.model.stages import FORMAT, Memory, Stage
from tests.model.inprocess import Job
from tests.model.planted import full, partitioned, planted

DOUBTFUL = pytest.mark.parametrize(
    ("loss", "method", "grid"),
    [
        ("gaussian", "average", (2, 1, 1)),
        ("gaussian", "sync", (2, 2, 1)),
        ("huber", "sync", (2, 1, 1)),
        ("gamma", "tied", (2, 1, 1)),
    ],
)


def at_its_candidate(loss, method, grid, **settings):
    _, data = planted(loss, (60, 12, 10), 2)
    job = Job(partitioned(data, grid), Settings(rank=2, loss=loss, method=method, **settings), entry_s=1e-5)
    while not job.controller.plan.mark:
        assert job.verdict is Verdict.CONTINUE
        job.step()
    return job


def assert_same_shared_rows(job, factors):
    for now, then in zip(job.factors()[1:], factors[1:], strict=True):
        np.testing.assert_array_equal(now, then)


@DOUBTFUL
@pytest.mark.parametrize("stops", [False, True])
def test_the_result_is_the_candidate_and_no_center_of_its_trial_is_saved(loss, method, grid, stops):
    job, steps = at_its_candidate(loss, method, grid), 0
    while not job.controller.plan.undo:
        if job.controller.plan.mark:
            candidate, center, steps = job.factors(), job.center, 0
        assert job.saved[0] is center
        if stops and steps == 5:
            job.controller.stop()
        job.step()
        steps += 1
    assert steps == 6 if stops else steps > 100
    assert job.saved[0] is center
    assert job.run().verdict is (Verdict.STOPPED if stops else Verdict.CONVERGED)
    assert_same_shared_rows(job, candidate)


@DOUBTFUL
@pytest.mark.parametrize("until", ["mark", "undo", "final"])
def test_only_a_whole_trial_counts_after_a_recovery(loss, method, grid, until):
    job = at_its_candidate(loss, method, grid)
    while not getattr(job.controller.plan, until):
        job.step()
    job.restore()
    restored_at = job.exchanges
    assert job.run().verdict is Verdict.CONVERGED
    assert job.exchanges == restored_at + 1 if until == "final" else job.exchanges > restored_at + 100


@DOUBTFUL
@pytest.mark.parametrize("every", [10, 50])
def test_recoveries_that_cut_every_trial_short_end_the_job_as_stopped(loss, method, grid, every, monkeypatch):
    monkeypatch.setattr(check, "MOST_PASSES", 120)
    job = at_its_candidate(loss, method, grid)
    for step in range(1, 300):
        if job.verdict is Verdict.CONTINUE:
            job.step()
        if step % every == 0:
            job.restore()
    assert job.verdict is Verdict.STOPPED


def test_a_small_batch_does_not_shorten_the_passes():
    small, whole = (at_its_candidate("huber", "sync", (2, 1, 1), batch=batch) for batch in (100, None))
    assert small.controller.plan == whole.controller.plan


@pytest.mark.parametrize(("grid", "verdict"), [((2, 1, 1), Verdict.CONVERGED), ((1, 2, 1), Verdict.STOPPED)])
def test_a_log_link_that_shares_its_slices_on_sparse_data_is_never_called_converged(
    grid, verdict, monkeypatch
):
    monkeypatch.setattr("elastic_cp.model.progress.Progress.settled", lambda *_: True)
    monkeypatch.setattr("elastic_cp.model.progress.Progress.lost", lambda _: False)
    data = np.random.default_rng(0).random((200, 40, 30)) < 0.02
    job = Job(partitioned(1.0 * data, grid), Settings(rank=2, loss="bernoulli-logit"), entry_s=1e-5)
    assert job.run().verdict is verdict


def test_a_group_that_gains_fails_a_candidate_although_the_whole_loss_is_flat():
    subject, marks = check.Check(1, Plan(as_sync=True), Memory(FORMAT, Stage.CHECK)), []
    while not subject.done:
        marks += [subject.passes] * subject.plan.mark
        explained = np.array([[1.0, 1e-6 if subject.passes < 100 else 1.2e-6]])
        subject.record({0: Report(probe=Probe(0.0, 1.0), explained=explained)})
    assert subject.converged and len(marks) == 2 and marks[1] > 100


@pytest.mark.parametrize("loss", ["huber", "poisson", "poisson-log", "gamma"])
@pytest.mark.parametrize("grid", [(2, 1, 1), (2, 2, 1)])
def test_the_groups_share_out_the_gain_at_the_nonzeros(loss, grid):
    truth, data = planted(loss, (60, 12, 10), 2)
    tensor = partitioned(data, grid)
    problem, sums = tensor.problem(Settings(rank=2, loss=loss)), 0
    for index, (block, layers) in enumerate(zip(tensor.blocks, tensor.layers, strict=True)):
        rows = [truth[mode][tensor.rows[mode][layer]] for mode, layer in enumerate(layers)]
        sums += groups.Groups(problem, index, block, tensor.block_margins(index)).at_nonzeros(rows)
    formula, total = loss_named(loss), np.abs(data).sum()
    mean = total * full([margin[:, None] / total for margin in tensor.margins])
    null = np.zeros_like(mean) if formula.signed else formula.model_for(mean)
    gains = (formula.value(data, null) - formula.value(data, full(truth)))[data != 0]
    assert sums.sum(axis=1) == pytest.approx([gains.sum()] * 2, rel=1e-4)


def test_slices_of_one_pattern_share_groups_wherever_their_hashes_put_them():
    slices = 8 * groups.GROUPS
    tensor = partitioned(np.ones((slices, 2, 2)), (1, 1, 1))
    watch = groups.Groups(
        tensor.problem(Settings(rank=64, loss="gaussian")), 0, tensor.blocks[0], tensor.block_margins(0)
    )
    pattern = np.random.default_rng(0).integers(64, size=slices)
    rows = np.eye(64)[pattern] + 0.01
    before, after = (watch.sums(1 + gain * (pattern == 5), rows) for gain in (0, 0.3))
    assert (after / before).max() == pytest.approx(1.3)
