"""Against a model alone, the very counts that it was fitted to have no anomaly, however poor it is."""

import numpy as np
import pandas as pd
import pytest

from elastic_cp import anomalies
from tests.client.handmade import write_result

pytestmark = pytest.mark.filterwarnings("ignore::elastic_cp.CellsLeftOut")

LABELS = {"station": list(range(60)), "fare": list(range(4)), "hour-of-week": list(range(168))}


@pytest.mark.parametrize("by", [["station", "weekday"], ["station", "fare"], ["station", "fare", "weekday"]])
@pytest.mark.parametrize("hubs", [0, 10])
def test_the_product_of_the_margins_lists_only_a_closure(tmp_path, by, hubs):
    """Five stations lack a fare, and any hubs have little of their taps at the weekend."""
    random, is_hub = np.random.default_rng(0), np.arange(60)[:, None, None] < hubs
    fares = np.full((60, 4, 1), 0.25)
    fares[-5:, 0] = 0
    counts = random.poisson(fares * np.where(is_hub & (np.arange(168) < 120), 400, 20))
    margins = [counts.sum(axis=axes)[:, None] / counts.sum() for axes in ((1, 2), (0, 2), (0, 1))]
    result = write_result(tmp_path, LABELS, margins, [float(counts.sum())])
    rows = (
        pd.MultiIndex.from_product(LABELS.values(), names=LABELS).to_frame(False).assign(count=counts.ravel())
    )
    assert anomalies(result, rows, by) == []
    assert {each.labels["station"] for each in anomalies(result, rows[rows["station"] != 30], by)} == {30}
