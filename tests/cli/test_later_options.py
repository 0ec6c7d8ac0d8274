"""The options of commands that read more input for a result."""

import shutil

import pyarrow.parquet as pq
import pytest

import elastic_cp
from tests.cli.running import run, taps

MODES = ["card", "station", "tapped_at:hour"]


def test_later_commands_refuse_a_copied_file_until_they_are_told_themselves(cluster, tmp_path):
    for week in (0, 1):
        (tmp_path / f"week-{week}").mkdir()
        pq.write_table(taps(week), path := tmp_path / f"week-{week}/taps.parquet")
        shutil.copy(path, path.with_name("taps (1).parquet"))
    options = {"modes": MODES, "allow_overlap": True, "cluster": cluster}
    result, later = elastic_cp.fit(tmp_path / "week-0", 2, tmp_path / "fit", **options), tmp_path / "week-1"
    assert elastic_cp.verify(result, tmp_path / "week-0").agrees
    for ask in (
        lambda **said: elastic_cp.expected(result, by=["station"], beside=later, **said),
        lambda **said: elastic_cp.anomalies(result, later, by=["station"], **said),
        lambda **said: elastic_cp.assign(result, later, summary=True, cluster=cluster, **said),
    ):
        with pytest.raises(elastic_cp.InputError, match="--allow-overlap"):
            ask()
        ask(allow_overlap=True)
    run(
        "expected",
        result.path,
        "--by",
        "station",
        "--beside",
        later,
        "--allow-overlap",
        "--out",
        tmp_path / "sums.parquet",
    )
    assert sum(pq.read_table(tmp_path / "sums.parquet")["observed"].to_pylist()) == 2 * len(taps(1))


def test_a_score_that_needs_a_second_fit_reads_its_lists_once(cluster):
    modes = ["card", "station", "tapped_at:hour-of-week"]
    result, later = elastic_cp.fit(taps(0), 2, modes=modes, cluster=cluster), taps(1)
    cards, middle = (
        later["card"].unique().to_pylist()[::2],
        later["tapped_at"].sort()[len(later) // 2].as_py(),
    )
    options = {"closed": [middle.date()], "cluster": cluster}
    totals = [
        elastic_cp.score(result, later, leave_out={"card": own}, **options).total
        for own in (cards, iter(cards))
    ]
    assert totals[0] == totals[1] < len(later)
