"""`verify` checks a result's standard error, and the sample of absent cells that it comes from."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp import Result, verify
from elastic_cp.client.verify.verification import judge
from elastic_cp.model.exchange import Baseline, Score
from tests.client.handmade import write_result
from tests.client.test_verification import case

SIDE = 210
"""Of a cube that is just too large to be summed exactly by a job."""


@pytest.mark.parametrize("reported", [0.0, 0.5, 2.0, -1.0, math.inf, math.nan])
def test_a_wrong_standard_error_is_caught(tmp_path, reported):
    summary = replace(case(tmp_path).summary, sampling="model", standard_error=1.0)
    figures = Score(summary.loss, 1.0), Baseline(summary.null_loss, summary.saturated_loss), summary.nnz
    assert judge(summary, *figures).agrees
    (complaint,) = judge(replace(summary, standard_error=reported), *figures).disagreements
    assert "standard error" in complaint


@pytest.mark.parametrize("peak", [0, 18])
def test_cells_that_the_sample_misses_are_found(tmp_path, peak):
    """The rates are low and uneven, but for one cell that shares no fibre with any entry."""
    labels, random = {mode: list(range(SIDE)) for mode in "abc"}, np.random.default_rng(0)
    rows = np.column_stack([random.uniform(0.9, 1.1, SIDE), np.arange(SIDE) == SIDE - 1]).astype(np.float32)
    cells = np.vstack([random.integers(SIDE - 1, size=(3000, 3)), (SIDE - 1) * np.eye(3, dtype=int)])
    summary = write_result(tmp_path, labels, [rows] * 3, [1, 1]).summary
    options = summary.options | {"loss": "poisson-log"}
    changes = {"loss_name": "poisson-log", "options": options, "sampling": "model", "weights": [-8, peak]}
    replace(summary, null_loss=0, value=None, **changes).write(tmp_path)
    found = verify(Result(tmp_path), dict(zip("abc", cells.T, strict=True)))
    assert any("without that sample" in each for each in found.disagreements) == bool(peak)
