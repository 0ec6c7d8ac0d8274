import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.results.summary import Event
from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import write_result


def test_nothing_of_a_person_is_left_and_the_rest_is_unchanged(tmp_path):
    events = [Event(0, "note", "failed: row 3: 'secret-1' is not a number")]
    result = write_result(tmp_path / "all", LABELS, matrices(), WEIGHTS, events=events)
    (result.path / "previous").mkdir()
    for mode in ("rider", "fare"):
        pq.write_table(result.factor(mode), result.path / f"previous/{mode}.parquet")
    result.report(show=["rider"])
    (result.path / "factors/fare/notes.txt").write_text("secret")

    stripped = result.strip(tmp_path / "stripped")
    files = [path for path in stripped.path.rglob("*") if path.is_file()]
    assert not [
        path for path in files if "rider" in str(path.relative_to(tmp_path)) or b"secret" in path.read_bytes()
    ]
    assert stripped.summary.omitted_modes == ["rider"] and stripped.previous_factor("fare")
    assert all(stripped.factor(mode) == result.factor(mode) for mode in stripped.exported_modes)
    assert stripped.strip(tmp_path / "less", omit="fare").exported_modes == ("station", "hour-of-week")


def test_what_cannot_be_meant_is_refused(result, tmp_path):
    for out, omit, cause in (
        (result.path, [], "--overwrite"),
        (tmp_path / "new", ["card"], "no mode 'card'"),
        (tmp_path / "new", list(LABELS), "would be left"),
    ):
        with pytest.raises(InputError, match=cause):
            result.strip(out, omit=omit)
    assert list(tmp_path.iterdir()) == [result.path]
