"""A local cluster is gone when `fit` ends, so `logs` cannot tell why the job stopped."""

import numpy as np

from tests.cli.running import run
from tests.model.planted import full


def test_fit_says_why_its_rest_is_not_called_converged(tmp_path):
    random, path = np.random.default_rng(0), tmp_path / "counts.tns"
    means = 3000 * full([random.dirichlet([0.3] * size, 3).T for size in (60, 12, 8)])
    means[:, 0] = 1e6
    counts = random.poisson(means)
    np.savetxt(path, np.column_stack([np.argwhere(counts) + 1, counts[counts > 0]]), "%d")
    done = run("fit", path, "--rank", 4, "--nodes", 1, "--out", tmp_path / "result", status=3)
    assert "note: a few labels hold nearly all counts" in done.stdout
