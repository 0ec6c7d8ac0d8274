"""Training under the other losses than Poisson, where the shared rows are about as many as the slices."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.tensors import tagging
from elastic_cp.model.problem import Settings
from elastic_cp.model.solvers import cells
from elastic_cp.model.training import groups
from tests.model.inprocess import Job, Partitioned


def tensor_in(blocks):
    drawn = tagging(100_000, 0, {"user": 2000, "item": 1500, "tag": 1000})
    coords = np.column_stack([np.unique(each, return_inverse=True)[1] for each in drawn.modes.values()])
    return Partitioned(coords, drawn.values, coords.max(axis=0) + 1, (blocks, 1, 1))


@pytest.mark.parametrize("blocks", [1, 4])
def test_the_progress_of_squares_is_that_of_every_slice(monkeypatch, blocks):
    """A few slices hold most of what there is to explain, so no sample stands for the rest."""
    monkeypatch.setitem(groups.LEAST_ESTIMATED, True, 10_000)
    job = Job(tensor_in(blocks), Settings(rank=4, loss="gaussian"), entry_s=1e-6, searchers=1).run(3000)
    seen = job.controller._progress_estimates
    assert job.has_rested
    assert (seen.null - seen.rounds[-1].loss) / seen._deviance == pytest.approx(job.fit(), rel=1e-3)


@pytest.mark.parametrize("loss", ["gaussian", "huber", "negative-binomial", "beta"])
def test_a_replica_on_several_threads_takes_the_steps_of_one(monkeypatch, loss):
    monkeypatch.setattr(cells, "LEAST_THREAD_CELLS", 100)
    tensor, asked, request = tensor_in(1), [], cells._Request
    monkeypatch.setattr(cells, "_Request", lambda *fields: asked.append(made := request(*fields)) or made)
    problem, fits = tensor.problem(Settings(rank=4, loss=loss)), []
    for threads in (1, 3):
        monkeypatch.setattr(tensor, "problem", lambda *_, own=threads, **__: replace(problem, threads=own))
        fits.append(Job(tensor, problem.settings, entry_s=1e-6, searchers=0).run(4).fit())
        assert max(each.threads for each in asked) == threads
    assert fits[1] == pytest.approx(fits[0], rel=0.02)
