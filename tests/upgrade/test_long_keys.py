"""Long keys that a release stored in lists meet their corrections, also once their files are rewritten."""

import contextlib
import uuid
from collections import Counter

import pytest

from elastic_cp import Cluster, InputError, fit, verify
from tests.tensor.reading_support import save

pytestmark = [
    pytest.mark.parametrize("release", ["e85b66e"], indirect=True),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]
NAMES, TAPS = ["card", "device", "tap", "station", "time"], 90_000


def row(number, station, day):
    """One key in ten is short, and two cards share each text."""
    device, tap = (str(uuid.uuid5(uuid.NAMESPACE_OID, str(own))) for own in (-(number // 2 % 7), number // 2))
    key = ("gate", f"T{number}") if number % 10 == 0 else (device, tap)
    return f"c{number % 997}", *key, station, f"2025-03-{day:02} 08:{number % 60:02}:{number % 59:02}"


def test_stored_long_keys_are_corrected(release, tmp_path):
    (folder := tmp_path / "taps").mkdir()
    stations = {}

    def file(name, rows):
        stations.update((own[:3], own[3]) for own in rows)
        return save(folder / name, dict(zip(NAMES, zip(*rows, strict=True), strict=True)))

    first = file("a.csv", [row(at, f"S{at % 5}", 3 + at % 8) for at in range(TAPS)])
    release.run("cluster", "up", tmp_path / "cluster", "--nodes", 1)
    try:
        words = ["--modes", "card,station,time", "--key", "card,device,tap"]
        release.run("dataset", "add", "taps", first, *words, "--cluster", tmp_path / "cluster")
    finally:
        release.run("cluster", "down", tmp_path / "cluster")

    with Cluster.up(tmp_path / "cluster") as cluster, contextlib.ExitStack() as stack:
        stack.callback(cluster.down)
        dataset = cluster.dataset("taps")
        for name, step in [("b", 101), ("c", 3), ("d", 7), ("e", 11)]:
            rows = [row(at, name, 4) for at in range(0, TAPS + 500, step)]
            assert dataset.add(file(f"{name}.csv", rows), settled_before="2025-03-03").rows == len(stations)
            if name == "b":
                card, device, tap, *rest = row(1, "S1", 4)
                cells = zip(NAMES, (card, device, tap.upper(), *rest), strict=True)
                with pytest.raises(InputError, match=tap):
                    dataset.add(save(tmp_path / "upper.csv", {column: [cell] for column, cell in cells}))
        result = fit(dataset, 1, cluster=cluster, modes=["card", "station"])
        shares = result.matrix("station")[:, 0]
        found = dict(
            zip(result.labels("station").to_pylist(), shares * len(stations) / shares.sum(), strict=True)
        )
        assert found == pytest.approx(Counter(stations.values()), abs=0.4)
        assert verify(result, dataset, cluster=cluster).agrees
