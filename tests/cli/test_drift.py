"""`track` notices a component that becomes another pattern by small steps."""

import numpy as np

import elastic_cp


def week(moved):
    """The first twenty riders move from one station to another. No component uses the last station alone."""
    riders, stations = np.repeat(np.eye(2), 20, axis=0), [[1 - moved, 0], [moved, 0], [0, 0.5], [0.01, 0.01]]
    cells = np.round(1000 * riders @ np.transpose(stations)).astype(int)
    card, station = np.nonzero(cells)
    return {"card": card, "station": np.array(list("abcd"))[station], "count": cells[card, station]}


def test_steps_that_no_warm_start_lists_add_up_to_a_drift(cluster, tmp_path):
    results = [elastic_cp.fit(week(0.05), 2, cluster=cluster)]
    for moved in (0.1, 0.15, 0.2, 0.25):
        results.append(elastic_cp.fit(week(moved), warm_start=results[-1], cluster=cluster))
        assert min(results[-1].summary.similarities) > 0.95 and not results[-1].summary.changed_components
    for last in (results[-1], results[-1].strip(tmp_path / "shared")):
        assert elastic_cp.track([results[0], last])["drifted"].to_pylist() == [False, True, False, False]
