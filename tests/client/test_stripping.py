import numpy as np
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.client.results.summary import Event, Origin, Spread
from tests.client.commuters import LABELS, WEIGHTS, matrices
from tests.client.handmade import even_matrices, write_result
from tests.client.test_report import Page, numbered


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


def test_omitting_a_mode_does_not_bring_back_the_private_ones(result, tmp_path):
    assert result.strip(tmp_path / "stripped", omit="fare").exported_modes == ("station", "hour-of-week")


def with_staff(folder, people="card", size=303, others=None, loss="poisson", **changes):
    """Three people make the second of three components, which alone has the depot."""
    labels = {people: numbered("P{}", size), "station": ["Mill", "Zoo", "Depot"], **(others or {})}
    cards, _, *rest = even_matrices(labels, 3)
    cards[:3, 1], cards[3:, 1] = 0.3, 0.1 / (size - 3)
    factors = [cards, np.eye(3, dtype=np.float32)[:, [0, 2, 1]], *rest]
    if loss == "gaussian":
        factors = [each / np.linalg.norm(each, axis=0) for each in factors]
    return write_result(folder / "whole", labels, factors, [3e3, 2e3, 1e3], loss=loss, **changes)


@pytest.mark.parametrize(
    "how",
    [
        {},
        {"size": 15},
        {"loss": "gaussian"},
        {"people": "uid"},
        {"people": "uid", "others": {"validator": list(range(400)), "direction": ["in", "out", "both"]}},
    ],
)
def test_a_component_of_a_handful_of_riders_is_left_out(tmp_path, how):
    result = with_staff(tmp_path, **how)
    assert "of it is 3 of the" in Page(result.report()).text
    stripped = result.strip(tmp_path / "stripped")
    assert stripped.factor("station").sort_by("label").to_pydict() == {
        "label": ["Depot", "Mill", "Zoo"],
        "c0": [0, 1, 0],
        "c1": [0, 0, 1],
    }
    summary = stripped.summary
    assert (summary.omitted_components, summary.weights) == ([1], [3e3, 1e3])
    text = Page(stripped.report()).text
    assert "lacks 1 of the fit's 3 components" in text and "3 of the" not in text
    assert stripped.strip(tmp_path / "again").summary == summary


@pytest.mark.parametrize("loss", ["poisson-log", "bernoulli-logit"])
def test_components_that_multiply_are_refused_until_all_are_asked_for(tmp_path, loss):
    result = with_staff(tmp_path, people="uid", loss="gaussian", loss_name=loss)
    with pytest.raises(InputError, match=r"labels of uid .* --all-components"):
        result.strip(tmp_path / "stripped")
    assert list(tmp_path.iterdir()) == [result.path]
    stripped = result.strip(tmp_path / "stripped", all_components=True)
    assert (stripped.exported_modes, stripped.summary.public) == (("station",), [])
    assert stripped.factor("station") == result.factor("station")
    assert result.strip(tmp_path / "of-nobody", public="uid").rank == 3


def test_a_mode_that_is_named_has_no_riders(tmp_path):
    result = with_staff(tmp_path, people="origin")
    assert result.strip(tmp_path / "stripped", public="origin", omit="origin").rank == 3


def test_a_result_of_a_handful_alone_is_refused(tmp_path):
    labels = {"card": numbered("P{}", 40), "station": ["a", "b", "c"]}
    factors = [np.eye(40, 2, dtype=np.float32), even_matrices(labels, 2)[1]]
    result = write_result(tmp_path / "whole", labels, factors, WEIGHTS)
    with pytest.raises(InputError, match=r"no component .* would be left.* --public card"):
        result.strip(tmp_path / "stripped")


def test_last_weeks_component_of_a_handful_is_not_copied(tmp_path):
    origin = Origin("", "a", 1, WEIGHTS, spread={"rider": Spread([25.0, 3.0])})
    result = write_result(tmp_path / "all", LABELS, matrices(), WEIGHTS, warm_start=origin)
    (result.path / "previous").mkdir()
    pq.write_table(result.factor("station"), result.path / "previous/station.parquet")
    stripped = result.strip(tmp_path / "stripped")
    assert (stripped.rank, stripped.previous_factor("station"), stripped.summary.warm_start) == (
        2,
        None,
        None,
    )
