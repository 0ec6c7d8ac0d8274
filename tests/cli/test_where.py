"""Filters and service days are recorded, and every later command reads as the fit did."""

import pandas as pd
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, anomalies, assign, fit, verify
from tests.cli.running import TAP_MODES, run, taps, with_outage

WHERE = ["tapped_at:weekday=mon..fri", "station!=Exchange", "card!=C000300"]


def wanted(table):
    rows = table.to_pandas()
    is_workday = (rows.tapped_at - pd.Timedelta("08:00:00")).dt.day_of_week < 5
    return int((is_workday & (rows.station != "Exchange") & (rows.card != "C000300")).sum())


@pytest.fixture(scope="module")
def filtered(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("filtered")
    pq.write_table(taps(), folder / "taps.parquet")
    words = [word for each in WHERE for word in ("--where", each)]
    words += ["--day-starts", "8:00", "--since", "2025-03-03", "--until", "2025-03-09", "--rank", 2]
    words += ["--modes", ",".join(TAP_MODES), "--cluster", cluster.config.path, "--out", folder / "result"]
    run("fit", folder / "taps.parquet", *words)
    return folder / "result"


def test_later_commands_inherit_them(cluster, filtered, tmp_path):
    assert verify(filtered, filtered.parent / "taps.parquet").agrees
    assert fit(taps(1), warm_start=filtered, cluster=cluster).summary.total == wanted(taps(1))
    assert fit(taps(1), warm_start=filtered, cluster=cluster, where="").summary.total == len(taps(1))
    assigned = pq.read_table(assign(filtered, taps(1), out=tmp_path / "cards", cluster=cluster))
    assert sum(assigned["count"].to_pylist()) == pytest.approx(wanted(taps(1)), rel=1e-4)
    for on in (None, cluster):
        pq.write_table(with_outage(taps(1)), tmp_path / "next.parquet")
        found = anomalies(filtered, tmp_path / "next.parquet", ["station", "weekday"], cluster=on)
        assert found[0].labels == {"station": "Mill Lane", "weekday": 2}
        assert {each.labels["station"] for each in found} <= {"Mill Lane", None}


def test_only_public_labels_of_a_filter_are_shared(cluster, filtered, tmp_path):
    run("report", filtered, "--public", "station", "--out", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert "station!=Exchange" in page and "card!=..." in page and "runs from 08:00" in page
    assert "C000300" not in page and "Missing day" not in page
    run("strip", filtered, "--out", tmp_path / "unnamed")
    unnamed = (tmp_path / "unnamed/result.json").read_text()
    assert "C000300" not in unnamed and "Exchange" in unnamed  # Many riders use it.
    run("strip", filtered, "--public", "station", "--out", tmp_path / "stripped")
    assert "C000300" not in (tmp_path / "stripped/result.json").read_text()
    with pytest.raises(InputError, match="--where card, and its labels were stripped"):
        fit(taps(1), warm_start=tmp_path / "stripped", cluster=cluster)


@pytest.mark.parametrize(
    ("where", "complaint"), [("fare=pas", "no entry passes --where fare=pas"), ("fare!=pas", "fare 'pas'")]
)
def test_a_job_names_a_label_that_never_occurs(cluster, where, complaint):
    with pytest.raises(InputError, match=complaint):
        fit(taps(), 1, cluster=cluster, modes=TAP_MODES[:3], where=where)


def test_weeks_months_and_quarters_roll_on(cluster, tmp_path):
    weeks = [tmp_path / f"{week}.parquet" for week in range(6)]
    for week, path in enumerate(weeks):
        pq.write_table(taps(week, 200), path)
    modes = ["card", "station", "tapped_at:15min", "tapped_at:week", "tapped_at:month"]
    earlier = fit(weeks[:3], 3, tmp_path / "earlier", cluster=cluster, modes=modes, public=["week", "month"])
    later = fit(weeks[3:], out=tmp_path / "later", cluster=cluster, warm_start=earlier)
    assert later.shape[2:] == (96, 3, 2) and verify(later, weeks[3:]).agrees
    assert later.summary.changed_components == []
    assert anomalies(earlier, weeks[3:], ["station", "15min"]) == []
    run("report", tmp_path / "later")
    assert "08:15" in (tmp_path / "later/report.html").read_text()
    assigned = pq.read_table(assign(earlier, weeks[5], out=tmp_path / "cards", cluster=cluster))
    assert sum(assigned["count"].to_pylist()) == pytest.approx(6000, rel=1e-4)
