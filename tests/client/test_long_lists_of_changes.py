"""A warm report says how many labels changed, names numbers by their mode, and gives its caveats last."""

import numpy as np

from tests.client.test_report import warm_result, what_changed


def of_stations(stations, counts):
    labels = {"card": list("abc"), "station": stations}
    return labels, [np.full((3, 1), 1 / 3), counts[:, None] / counts.sum()], [float(counts.sum())]


def test_the_labels_after_the_largest_are_named_or_counted(tmp_path):
    now, before = np.r_[1000.0 + np.arange(30), np.full(200, 2000.0)], np.full(231, 2000.0)
    result = warm_result(tmp_path, *of_stations([*range(1, 231)], now), *of_stations([*range(231)], before))
    opening = what_changed(result)
    assert "27 more changed: station 4 (-50%)," in opening and "station 23 (-49%) and 7 by less." in opening
    assert opening.index("Vanished stations station 0") < opening.index("Counts were not compared")


def test_a_fall_at_every_station_is_said_once(tmp_path):
    now, before = 1000.0 + np.arange(30), np.full(31, 2000.0)
    result = warm_result(tmp_path, *of_stations([*range(1, 31)], now), *of_stations([*range(31)], before))
    opening = what_changed(result)
    assert "31,565 fewer taps (-51%)" in opening and "shared by most stations" in opening
    assert "Vanished stations station 0" in opening and "station 4 " not in opening
