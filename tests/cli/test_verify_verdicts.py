"""`verify` accepts every untouched result, and no damaged one."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import Coordinates, fit, verify
from tests.cli.on_nodes import verify_on_nodes
from tests.cli.running import run


def planted(seed, noise):
    random = np.random.default_rng(seed)
    values = np.einsum("ir,jr,kr->ijk", *(random.random((size, 3)) for size in (20, 10, 6))).ravel()
    values *= 1 + random.normal(0, noise, len(values))
    return pa.table(dict(zip("abc", np.indices((20, 10, 6)).reshape(3, -1), strict=True)) | {"count": values})


def rewrite(result, mode, change):
    for path in result.files(mode):
        pq.write_table(change(pq.read_table(path)), path)


def backwards(table):
    return table[::-1].set_column(0, table.field(0), table["label"])


@pytest.mark.parametrize("loss", ["gaussian", "huber"])
def test_close_fits_agree(cluster, loss):
    for seed in range(10):
        table = planted(seed, 1e-4)
        assert verify(fit(table, 3, cluster=cluster, loss=loss), table).disagreements == []


@pytest.mark.parametrize("kind", [np.float64, np.float32])
@pytest.mark.parametrize("seed", range(3))
def test_rows_that_cancel_are_counted_alike(cluster, seed, kind):
    random = np.random.default_rng(seed)
    cells = random.integers((3000, 12, 24), size=(4000, 3))
    cents = random.choice([110, 180, 240, 320, 10**11], (3, len(cells)))
    order = random.permutation(4 * len(cells))
    amounts = np.concatenate([*cents, -cents.sum(axis=0) * (random.random(len(cells)) < 0.5)]) / 100
    data = Coordinates(np.tile(cells, (4, 1))[order], amounts[order].astype(kind))
    result = fit(data, 1, cluster=cluster, loss="gaussian", time_limit=2)
    assert verify(result, data).disagreements == []


@pytest.mark.parametrize("loss", ["gaussian", "huber", "gamma", "poisson"])
@pytest.mark.parametrize("entry", [np.inf, np.nan])
def test_a_figure_that_is_not_finite_never_agrees(cluster, tmp_path, loss, entry):
    pq.write_table(planted(0, 0.03), path := tmp_path / "in.parquet")
    result = fit(path, 1, tmp_path / "out", cluster=cluster, loss=loss)
    spoilt = lambda table: table.set_column(1, table.field(1), [np.full(len(table), entry, np.float32)])  # noqa: E731
    rewrite(result, "c", spoilt)
    run("verify", result.path, path, status=1)


def test_a_file_whose_unsigned_ids_are_all_small(cluster, tmp_path):
    paths = [tmp_path / f"{number}.parquet" for number in range(2)]
    for path, first in zip(paths, (0, 2**63), strict=True):
        cards = np.arange(40, dtype=np.uint64) % 9 + np.uint64(first)
        pq.write_table(pa.table({"card": cards, "stop": np.arange(40) % 4}), path)
    result = fit(paths, 1, cluster=cluster)
    assert verify_on_nodes(result, paths, cluster).agrees
