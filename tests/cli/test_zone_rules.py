"""A client's time zone rules go to the nodes with each job."""

import pandas as pd
import pytest

from elastic_cp import expected, fit
from elastic_cp.tensor.input import zones
from tests.tensor.test_zone_rules import OLD_RULES, ZONE

MODES = ["card", "time:hour"]


def taps(day):
    return pd.DataFrame({"card": range(20), "time": [f"2026-12-{day:02}T15:10:{n:02}Z" for n in range(20)]})


def busy_hours(result, beside=None, **options):
    table = expected(result, "hour", beside=beside, **options).to_pandas()
    return table[table["expected" if beside is None else "observed"] > 1].hour.tolist()


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_nodes_with_other_rules_than_the_clients_read_as_it_does(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(zones, "_installed", lambda _: OLD_RULES)
    result = fit(taps(7), 1, cluster=cluster, modes=MODES, timezone=ZONE)
    assert busy_hours(result) == busy_hours(result, taps(8), cluster=cluster) == [7]
    assert result.summary.reading().zone_rules is None
    dataset = cluster.dataset(tmp_path.name)
    dataset.add(taps(7), modes=MODES, timezone=ZONE)
    dataset.add(taps(8))
    assert busy_hours(fit(dataset, 1, cluster=cluster, modes=MODES)) == [7]
