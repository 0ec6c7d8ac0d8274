"""A result in pandas, xarray, matplotlib and a notebook's output."""

import io

import numpy as np
import pytest
from matplotlib import pyplot

from elastic_cp import InputError
from tests.client.commuters import LABELS, MARKUP, WEIGHTS, matrices
from tests.client.handmade import random_matrices, write_result


@pytest.fixture(autouse=True)
def without_windows():
    pyplot.switch_backend("agg")
    yield
    pyplot.close("all")


def test_a_frame_has_each_labels_row_in_sorted_order(result):
    for (mode, labels), rows in zip(LABELS.items(), matrices(), strict=True):
        frame = result.to_pandas(mode)
        assert (frame.index.name, list(frame.index), list(frame)) == (mode, sorted(labels), ["c0", "c1"])
        assert np.array_equal(frame.loc[labels], rows)


def test_a_dataset_multiplies_out_to_the_model(result):
    cell = {"rider": "secret-7", "station": "Stop 4", "hour-of-week": 133, "fare": "child"}
    model = result.to_xarray().sel(cell).to_array().prod("variable").sum("component")
    assert 0 < float(model) == pytest.approx(result.predict({mode: [cell[mode]] for mode in cell})[0])
    assert list(result.to_xarray("fare")) == ["weights", "fare_factor"]


def test_a_notebook_shows_public_labels_as_text_and_no_others(result):
    shown = result._repr_html_()
    assert "Weekday mornings" in shown and "Stop 4" in shown and "--public rider" in shown
    assert MARKUP not in shown and "&lt;script&gt;" in shown and "secret" not in shown


def test_a_figure_has_a_panel_for_each_component_and_public_mode(result):
    panels = result.plot().axes
    assert [each.get_xlabel() for each in panels] == ["top station", "hour-of-week", "fare"] * 2
    assert panels[3].get_title("left") == "c1 Weekend middays"
    assert (panels[3].get_yticklabels()[0].get_text(), panels[3].patches[0].get_width()) == ("Stop 4", 1)
    assert panels[4].images[0].get_array()[5, 13] == 1
    with pytest.raises(InputError, match="from 0 to 1"):
        result.plot(components=[2])


def test_a_private_mode_is_drawn_once_named_and_its_labels_are_no_formulas(tmp_path):
    labels = {"shop": [r"$\nonsense{$", "b", "c"], "day": ["2025-03-03", "2025-03-04", "2025-03-05"]}
    result = write_result(tmp_path, labels, random_matrices(labels, 2), WEIGHTS)
    with pytest.raises(InputError, match="name those to draw"):
        result.plot()
    figure = result.plot(list(labels), components=[1])
    figure.savefig(io.BytesIO())
    assert figure.axes[1].get_yticklabels()[0].get_text() == labels["shop"][0]
