"""`verify` passes no figure that it has not confirmed."""

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp import Result, verify
from elastic_cp.client.verify.verification import judge
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.scoring.recompute import SecondSum
from tests.client.handmade import write_result
from tests.client.test_verification import case


@pytest.mark.parametrize("loss", ["poisson", "gaussian"])
@pytest.mark.parametrize("figure", ["total", "saturated_loss"])
def test_a_wrong_figure_is_caught(tmp_path, loss, figure):
    values = np.array([1.0, 2, 3, -4 if loss == "gaussian" else 4])
    data = {"a": [0, 0, 1, 1], "b": [0, 1, 0, 1], "value": values}
    summary = write_result(
        tmp_path, {"a": [0, 1], "b": [0, 1]}, [np.ones((2, 1), np.float32)] * 2, [1]
    ).summary
    summary = replace(summary, loss_name=loss, options=summary.options | {"loss": loss}, value="value")
    right = {
        "total": values.sum(),
        "saturated_loss": 0 if loss == "gaussian" else values @ (1 - np.log(values)),
    }
    for error in (0, 1):
        replace(summary, **{figure: float(right[figure] + error)}).write(tmp_path)
        complaints = verify(Result(tmp_path), data).disagreements
        assert any(figure.replace("_", " ") in each for each in complaints) == bool(error)


@pytest.mark.parametrize("sampling", ["model", "strata"])
@pytest.mark.parametrize(
    ("other", "is_confirmed"),
    [
        (SecondSum(50.5, 0.0, 0.0), True),
        (SecondSum(40.0, 0.0, 0.0), False),
        (SecondSum(50.0, 100.0, 0.0), False),
        (SecondSum(50.0, 0.0, 20.0), False),
    ],
)
def test_a_large_standard_error_excuses_nothing(tmp_path, sampling, other, is_confirmed):
    figures = {"loss": 50.0, "standard_error": 10.0, "null_loss": 100.0, "saturated_loss": 0.0, "fit": 0.5}
    summary = replace(case(tmp_path).summary, sampling=sampling, **figures)
    complaints = judge(summary, Score(50.0, 100.0), Baseline(100.0, 0.0), summary.nnz, other).disagreements
    assert ["too noisy" in each for each in complaints] == [True] * (not is_confirmed)
