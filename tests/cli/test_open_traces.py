"""An open bug: what is left of a rider. See journal/bugs/erased-riders-leave-traces.md."""

import pandas as pd
import pytest

from elastic_cp import erase, fit
from tests.cli.running import TAP_MODES, taps

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="erased-riders-leave-traces")


def test_an_erased_riders_taps_leave_a_results_sums(cluster, tmp_path):
    rows, gone = taps().to_pandas(), "C000007"
    erase(result := fit(rows, 1, tmp_path / "result", cluster=cluster, modes=TAP_MODES), {"card": [gone]})
    totals = {pd.read_parquet(path)["%sum"].sum() for path in result.path.glob("sums/own/*.parquet")}
    assert totals <= {(rows.card != gone).sum()}
