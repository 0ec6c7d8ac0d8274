"""A release's fit of a bare log link, with the step that the changelog gives."""

import numpy as np
import pytest

from tests.cli.running import run, run_json
from tests.model.planted import full


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_a_tiny_ridge_fits_the_bare_loss_as_the_release_did(release, tmp_path):
    random, path = np.random.default_rng(0), tmp_path / "counts.tns"
    counts = random.poisson(np.exp(1.5 + full([random.uniform(-1, 1, (size, 1)) for size in (20, 6, 5)])))
    np.savetxt(path, np.column_stack([np.argwhere(counts) + 1, counts[counts > 0]]), "%d")
    fit = ["fit", path, "--loss", "poisson-log", "--rank", 2, "--nodes", 1, "--out"]
    old = release.run_json(*fit, tmp_path / "old")
    bare = run_json(*fit, tmp_path / "bare", "--ridge", "1e-30")
    held = run_json(*fit, tmp_path / "held", "--warm-start", tmp_path / "old")
    run("verify", tmp_path / "old", path)
    assert 5 * abs(bare["fit"] - old["fit"]) < old["fit"] - held["fit"] < 0.01
