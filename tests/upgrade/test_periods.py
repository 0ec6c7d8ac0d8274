"""A release's result of a named period and a named value, with the steps that the changelog gives."""

import pytest

from elastic_cp import InputError, anomalies
from tests.cli.running import run, run_json
from tests.cli.travellers import taps

WRITING = """
import elastic_cp

modes, week = ["card", "station", "time:hour-of-week"], dict(since="2025-03-03", until="2025-03-09")
elastic_cp.fit("taps.parquet", 3, "week-1", modes=modes, value="riders", nodes=1, **week)
"""


@pytest.mark.parametrize("release", ["6a687fa"], indirect=True)
def test_working_days_of_riders_go_on_with_closed_and_value_is(release, tmp_path):
    rows, earlier = taps(days=14, scale=0.3).assign(riders=1), tmp_path / "week-1"
    rows[rows["time"].dt.day_of_week < 5].to_parquet(path := tmp_path / "taps.parquet", index=False)
    release.python(f"import os; os.chdir({str(tmp_path)!r})\n{WRITING}")
    run("verify", earlier, path)
    with pytest.raises(InputError, match="say --value-is count"):
        anomalies(earlier, path, "station")
    with pytest.raises(InputError, match=r"say --closed 2025-03-15\.\.2025-03-16"):
        anomalies(earlier, path, "station", since="2025-03-10", until="2025-03-16", value_is="count")

    told = ["--since", "2025-03-10", "--until", "2025-03-16", "--closed", "sat,sun", "--value-is", "count"]
    moved = path.rename(tmp_path / "moved.parquet")
    assert run_json("anomalies", earlier, moved, "--by", "station,weekday", "--earlier", moved, *told) == []
    warm = run_json("fit", moved, "--warm-start", earlier, "--out", tmp_path / "week-2", *told)
    assert warm["options"]["value_is"] == "count" and warm["changes"] == []
    run("assign", earlier, moved, "--out", tmp_path / "cards", *told[:-2])
