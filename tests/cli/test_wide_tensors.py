"""Whole fits of a tensor whose blocks touch few of the shared rows, and whose warm start is in pieces."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import fit, verify
from elastic_cp.tensor import earlier_pieces

GRID = (6, 1, 1)
RANK, USERS, ITEMS = 32, 60_000, 200_000
OPTIONS = {"modes": ["user", "item", "hour"], "public": ["item"]}


def write(path, seed, spelled="i{}"):
    """Eight patterns, whose items follow Zipf's law."""
    random, rows = np.random.default_rng(seed), 150_000
    user = random.integers(USERS, size=rows)
    item = (ITEMS / 8) ** random.random(rows) ** 0.7 // 1 * 8 + user % 8
    items = [spelled.format(int(each)) for each in item]
    pq.write_table(pa.table({"user": user, "item": items, "hour": user % 8 * 3 + item // 8 % 3}), path)
    return path


@pytest.fixture(scope="module")
def earlier(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("wide")
    data = write(folder / "taps.parquet", 0)
    return (
        data,
        folder / "result",
        fit(data, RANK, folder / "result", cluster=cluster, grid=GRID, **OPTIONS).summary,
    )


def test_a_fit_exchanges_only_touched_rows_and_its_score_is_right(earlier):
    data, folder, summary = earlier
    whole_bytes = 2 * 4 * RANK * summary.shape[1] * 6 * summary.global_exchanges
    assert summary.bytes_exchanged < 0.75 * whole_bytes
    assert summary.converged and verify(folder, data).agrees


@pytest.mark.parametrize(("spelled", "fix"), [("i{}", None), ("I{}", None), ("i{}", ["item"])])
def test_a_warm_start_in_pieces_is_the_same(cluster, earlier, tmp_path, monkeypatch, spelled, fix):
    data, found = write(tmp_path / "taps.parquet", 0, spelled), []
    monkeypatch.setattr(earlier_pieces, "PIECE_ROWS", 3000)
    for most in (10**9, 1000):
        monkeypatch.setattr(earlier_pieces, "MOST_UNCUT_ROWS", most)
        job = cluster.submit(
            data, RANK, warm_start=earlier[1], fix=fix, grid=None if fix else GRID, **OPTIONS
        )
        found.append(job.finish(tmp_path / str(most)).summary)
    whole, cut = found
    assert cut.fit == pytest.approx(whole.fit, rel=1e-3) and cut.fit > 0.999 * earlier[2].fit
    assert cut.similarities == pytest.approx(whole.similarities, abs=0.01)
    counted = [[each.after for each in summary.changes] for summary in found]
    assert len(counted[0]) == RANK and counted[1] == pytest.approx(counted[0], rel=1e-3, abs=1)
