"""Each build of the loops over cells agrees with NumPy. By itself, a processor only ever runs its widest."""

import ctypes
import math
from types import SimpleNamespace

import numpy as np
import pytest

from elastic_cp import libraries
from elastic_cp.model.losses import loss_named
from elastic_cp.model.solvers.cells import Cells, each_alone
from elastic_cp.model.solvers.pool import Pool

LANES = {"portable": 4, "avx2": 8, "avx512": 16}


@pytest.fixture(params=LANES, autouse=True)
def build(request, monkeypatch):
    if LANES[request.param] > libraries.load("model", "poisson").poisson_most_lanes():
        pytest.skip("the processor lacks these vectors")
    library = libraries.load("model", "cells")
    run, rates = (ctypes.CFUNCTYPE(None, ctypes.c_void_p) * 2).in_dll(library, f"kernel_{request.param}")
    if request.param == "avx512":
        run = library.run_cells  # It leaves the rows that do not fill its vectors to AVX2.
    monkeypatch.setattr(libraries, "load", lambda *_: SimpleNamespace(run_cells=run, pool_rates=rates))


def assert_near(found, wanted, tolerance=2e-5):
    np.testing.assert_allclose(found, wanted, rtol=0, atol=tolerance * np.abs(wanted).max())


@pytest.mark.parametrize("modes", [1, 2, 3, 7])
def test_the_loops_over_cells(modes):
    random, counts = np.random.default_rng(modes), [0, 1, 37, 0, 5]
    indices = random.integers(6, size=(sum(counts), modes), dtype=np.uint32)
    cells, in_slice = Cells(np.cumsum([0, *counts]), indices), np.eye(5).repeat(counts, axis=0)
    weights = random.standard_normal(len(indices), np.float32)
    for rank in (1, 9, 17, 32, 48, 64, 128, 256):
        rows, *others = (random.standard_normal((n, rank), np.float32) for n in (5, *[6] * modes))
        own, parts = in_slice @ rows, [x[at].astype(float) for x, at in zip(others, indices.T, strict=True)]
        m, weighed = (own * math.prod(parts)).sum(axis=1), weights[:, None] * math.prod(parts)
        assert_near(cells.predict(rows, others), m)
        assert_near(cells.predict(rows, others, exactly=True), m, 1e-13)
        assert_near(cells.sum_into_slices(weights, others), in_slice.T @ weighed)
        assert_near(cells.times_hessians(weights, rows, others), in_slice.T @ (m[:, None] * weighed))
        for at, part, sums in zip(
            indices.T, parts, cells.sum_into_others(weights, rows, others), strict=True
        ):
            assert_near(sums, np.eye(6)[at].T @ (own * weighed / part))


@pytest.mark.parametrize(
    ("name", "spread"), [("poisson-log", 1.4), ("bernoulli-logit", 1), ("bernoulli-logit", 4)]
)
@pytest.mark.parametrize("masked", [False, True])
def test_the_fused_loop(monkeypatch, name, spread, masked):
    """Where a rule decides the ones, the log of the odds goes beyond the exponential's range."""
    random, loss = np.random.default_rng(0), loss_named(name)
    for slices in (1, 3, 8, 9, 16, 17, 24, 25, 32, 33, 47, 64, 65, 131):
        count, rank = random.integers(1, 140), random.choice([1, 8, 9, 40, 256])
        rows, products = (
            random.normal(0, spread / rank**0.25, (n, rank)).astype("f4") for n in (slices, count)
        )
        pool = Pool.of_all(each_alone(np.arange(count, dtype=np.uint32)[:, None]), [products], loss)
        observed = random.choice(np.float32([0, 0.3, 1] if masked else [1]), (slices, count))
        monkeypatch.setattr(pool, "_masked", masked)
        monkeypatch.setattr(pool, "_observed", observed.__getitem__)
        m = rows.astype(float) @ products.T
        costs, slopes = (observed * each(np.zeros(1), m) for each in (loss.value, loss.derivative))
        for side, gradient in (pool.by_slice, slopes @ products), (pool.by_cell, slopes.T @ rows):
            found = side(rows, np.arange(slices))
            np.testing.assert_allclose(found[0], costs.sum(axis=1), rtol=2e-5, atol=1e-12)
            assert_near(found[1], gradient)
