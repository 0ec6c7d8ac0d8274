"""A warm start parts components that are one, as an earlier release could leave them."""

import pyarrow.parquet as pq
import pytest

from elastic_cp import fit
from tests.cli.test_warm_against_fresh import RANK, table


@pytest.mark.parametrize(("loss", "absent"), [("gamma", None), ("poisson", "unknown")])
def test_where_there_is_no_search(cluster, tmp_path, loss, absent):
    data = table(loss, 0, 0, 26)
    options = {
        "cluster": cluster,
        "loss": loss,
        "absent": absent,
        "modes": ["station", "day"],
        "value": "value",
    }
    fresh = fit(data, RANK, tmp_path / "earlier", **options).summary
    for path in tmp_path.glob("earlier/factors/*/*.parquet"):
        rows = pq.read_table(path)
        pq.write_table(rows.select([0, *[1] * RANK]).rename_columns(rows.column_names), path)
    warm = fit(data, RANK, warm_start=tmp_path / "earlier", **options).summary
    assert warm.fit > 0.97 * fresh.fit
