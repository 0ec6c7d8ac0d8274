"""Warm starts notice a component that becomes another pattern by small steps."""

import numpy as np

import elastic_cp


def week(moved):
    """The first twenty riders move from one station to another. No component uses the last station alone."""
    riders, stations = np.repeat(np.eye(2), 20, axis=0), [[1 - moved, 0], [moved, 0], [0, 0.5], [0.01, 0.01]]
    cells = np.round(1000 * riders @ np.transpose(stations)).astype(int)
    card, station = np.nonzero(cells)
    return {"card": card, "station": np.array(list("abcd"))[station], "count": cells[card, station]}


def test_a_drift_is_listed_once_and_survives_sharing(cluster, tmp_path):
    result, changed = elastic_cp.fit(week(0.05), 2, cluster=cluster), []
    for moved in (0.15, 0.3, 0.45, 0.5):
        leave_out = {"station": ["d"]} if moved == 0.45 else None
        result = elastic_cp.fit(
            week(moved),
            out=tmp_path / "r",
            overwrite=True,
            warm_start=result,
            cluster=cluster,
            leave_out=leave_out,
        )
        assert min(result.summary.similarities) > 0.95
        changed.append(result.summary.changed_components)
        if moved == 0.45:
            assert sorted(result.first_factor("station")["label"].to_pylist()) == ["a", "b", "c"]
            shared = result.strip(tmp_path / "shared")
            assert "has drifted" in shared.report().read_text() and shared.first_factor("station") is None
    assert changed == [[], [], [0], []]
