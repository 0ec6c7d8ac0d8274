"""`verify` of files that a cluster's nodes read. The handmade results have their figures from dense sums."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import ElasticError, fit, verify
from elastic_cp.client.results.summary import Fingerprint
from elastic_cp.model.scoring import baseline
from elastic_cp.protocol.query import exchange, verification
from elastic_cp.tensor.input.files import local_files
from tests.cli.on_nodes import verify_on_nodes
from tests.cli.running import run
from tests.client.handmade import random_matrices, write_result

LABELS = {"card": [f"card {number}" for number in range(400)], "stop": [9, -4, 2**40, 7], "hour": [3, 1, 2]}


def case(folder, loss="poisson"):
    """A result, and its three files. Cells repeat within each file, and between them."""
    random = np.random.default_rng(1)
    shape = [len(labels) for labels in LABELS.values()]
    indices = np.stack([random.integers(size, size=900) for size in shape])
    values = {"gaussian": random.integers(-2, 30, 900), "poisson": random.integers(0, 9, 900)}.get(loss)
    values = np.ones(900, int) if values is None else values
    dense = np.zeros(shape)
    np.add.at(dense, tuple(indices), values)
    columns = {mode: pa.array(LABELS[mode]).take(rows) for mode, rows in zip(LABELS, indices, strict=True)}
    table = pa.table({**columns, "count": values})
    machines = random.integers(3, size=900)
    paths = [folder / f"day-{machine}.parquet" for machine in range(3)]
    for machine, path in enumerate(paths):
        pq.write_table(table.filter(machines == machine), path)
    result = write_result(
        folder / "out",
        LABELS,
        random_matrices(LABELS, 3),
        [900, 500, 80],
        np.minimum(dense, 1) if loss == "bernoulli-odds" else dense,
        loss,
        repeats=int(np.count_nonzero(values) - np.count_nonzero(dense)),
        inputs=msgspec.convert(local_files(list(map(str, paths))), list[Fingerprint], from_attributes=True),
    )
    return result, paths


def misreport(result, field):
    path = result.path / "result.json"
    summary = json.loads(path.read_text())
    summary[field] += {"nnz": -1, "fit": 1e-4}.get(field, 1e-5 * abs(summary["null_loss"]))
    path.write_text(json.dumps(summary))
    return result.path


@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("loss", ["poisson", "gaussian", "bernoulli-odds"])
def test_every_figure_is_exact_although_cells_have_rows_in_several_files(
    cluster, tmp_path, monkeypatch, loss, is_large
):
    """A large tensor has its null loss from the margins, and is read in several rounds."""
    if is_large:
        monkeypatch.setattr(baseline, "ALWAYS_VISITED_ENTRIES", 0)
        monkeypatch.setattr(exchange, "ROWS_A_RANGE", 200)
        monkeypatch.setattr(exchange, "ROW_BYTES", 1 << 40)
    result, paths = case(tmp_path, loss)
    found = verify_on_nodes(result, paths, cluster)
    assert (found.disagreements, found.nnz) == ([], result.summary.nnz)
    assert found.relative_error < 1e-9 and found.fit == pytest.approx(result.fit)


def test_large_shared_factors_are_sent_to_few_nodes(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(exchange, "ROWS_A_RANGE", 100)
    monkeypatch.setattr(exchange, "MOST_SENT_BYTES", 1)
    order, sent = verification.Order, []
    monkeypatch.setattr(verification, "Order", lambda *fields: sent.append(fields[4]) or order(*fields))
    assert verify_on_nodes(*case(tmp_path), cluster).agrees
    assert set(sent) == {0}


@pytest.mark.parametrize("field", ["loss", "null_loss", "fit", "nnz"])
def test_a_wrong_figure_is_caught(cluster, tmp_path, field):
    result, paths = case(tmp_path)
    assert len(verify_on_nodes(misreport(result, field), paths, cluster).disagreements) == 1


def test_a_missing_file_and_another_label_are_caught(cluster, tmp_path):
    result, paths = case(tmp_path)
    assert (
        "number of nonzeros"
        in run("verify", result.path, *paths[1:], "--cluster", cluster.config.path, status=1).stderr
    )
    pq.write_table(pa.table({"card": ["stranger"], "stop": [9], "hour": [3], "count": [1]}), paths[0])
    with pytest.raises(ElasticError, match="has the card 'stranger'"):
        verify(result, paths, cluster=cluster)


@pytest.mark.parametrize("loss", ["negative-binomial", "huber", "poisson-log"])
def test_the_nodes_find_the_sample_of_zeros_that_the_job_scored(cluster, tmp_path, loss):
    random = np.random.default_rng(0)
    cells = random.integers(400, size=(3, 3000))[:, random.integers(3000, size=6000)]
    table, files = (
        pa.table(dict(zip("abc", cells, strict=True))),
        [tmp_path / f"{own}.parquet" for own in range(2)],
    )
    for machine, path in enumerate(files):
        pq.write_table(table.filter(np.arange(6000) % 2 == machine), path)
    result = fit(files, 2, cluster=cluster, loss=loss, grid=(2, 2, 1), time_limit=1)
    found = verify_on_nodes(result, files, cluster)
    assert found.agrees and found.loss == pytest.approx(verify(result, files).loss, rel=1e-12)


def test_files_are_read_as_the_job_read_them_although_alone_they_show_less(cluster, tmp_path):
    """One day's dates are ambiguous, and a node may have only an empty file."""
    for name, day in {"a.csv": "01/02/2025", "b.csv": "13/02/2025", "empty.csv": None}.items():
        rows = [f"C{row % 17},S{row % 5},{day} {row % 23:02d}:00\n" for row in range(300 if day else 0)]
        (tmp_path / name).write_text("".join(["card,stop,time\n", *rows]))
    result = fit(tmp_path / "*.csv", 2, cluster=cluster, modes=["card", "stop", "time:hour-of-week"])
    found = verify_on_nodes(result, tmp_path / "*.csv", cluster)
    assert (found.agrees, found.nnz) == (True, 600)
