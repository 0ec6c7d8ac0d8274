"""Under `--exact-labels` cells keep their padding. Lists lose theirs, and still name those cells."""

import pytest

from elastic_cp import erase, fit
from tests.cli.dataset_support import changed, day, write
from tests.cli.test_add_verdicts import FITTED, add, dataset, taps  # noqa: F401

# ruff: noqa: F811

ROWS = changed(taps(0) + taps(1), card=lambda own: own[:8].ljust(12), station=lambda own: own.ljust(12))
CARD = ROWS[0]["card"]
LEFT = sum(row["card"] != CARD for row in ROWS)


@pytest.fixture
def listed(tmp_path):
    (path := tmp_path / "cards").write_text(f"{CARD}\n")
    return path


def test_filters_match_padded_cells(cluster, tmp_path, listed):
    path = write(tmp_path / "a.csv", ROWS)
    for option in ({"leave_out": {"card": listed}}, {"where": f"card!=@{listed}"}):
        assert fit(path, 1, cluster=cluster, modes=FITTED, exact_labels=True, **option).summary.total == LEFT


def test_an_outage_matches_padded_cells(cluster, tmp_path):
    outages = write(tmp_path / "out.csv", [{"station": "Ash".ljust(12), "start": day(0), "end": day(1)}])
    path, dark = write(tmp_path / "a.csv", ROWS), sum(row["station"] == "Ash" for row in taps(0))
    result = fit(path, 1, cluster=cluster, modes=FITTED, exact_labels=True, unknown=outages)
    assert result.summary.total == len(ROWS) - dark


def test_erasures_match_padded_cells(add, dataset, cluster, tmp_path, listed):
    add("a.csv", ROWS[:200], exact_labels=True)
    fit(dataset, 1, cluster=cluster, modes=FITTED, out=tmp_path / "result")
    assert erase(tmp_path / "result", {"card": listed}).rows == {"card": 1}
    assert dataset.erase({"card": listed}).labels_absent == 0
    assert add("b.csv", ROWS[200:]).rows == LEFT
