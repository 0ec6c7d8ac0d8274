"""Against results whose figures come from dense sums."""

import json

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import ElasticError, InputError, save_part, verify_parts
from elastic_cp.client.results.summary import Fingerprint
from elastic_cp.client.verify.part_files import Part
from elastic_cp.model.scoring import baseline
from elastic_cp.tensor.input.files import local_files
from tests.client.handmade import random_matrices, write_result

LABELS = {"card": [f"card {number}" for number in range(400)], "stop": [9, -4, 2**40, 7], "hour": [3, 1, 2]}


@pytest.fixture
def large(monkeypatch):
    """The null loss is then had from the margins, as it is for a large tensor."""
    monkeypatch.setattr(baseline, "ALWAYS_VISITED_ENTRIES", 0)


def case(folder, loss="poisson", *, split_cells=False):
    """A result, and its three parts. Cells repeat within each file, and with `split_cells` between them."""
    random = np.random.default_rng(1)
    shape = [len(labels) for labels in LABELS.values()]
    indices = np.stack([random.integers(size, size=900) for size in shape])
    values = {"gaussian": random.integers(-2, 30, 900), "poisson": random.integers(0, 9, 900)}.get(loss)
    values = np.ones(900, int) if values is None else values
    dense = np.zeros(shape)
    np.add.at(dense, tuple(indices), values)
    columns = {mode: pa.array(LABELS[mode]).take(rows) for mode, rows in zip(LABELS, indices, strict=True)}
    table = pa.table({**columns, "count": values})
    machines = random.integers(3, size=900) if split_cells else indices[2]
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
    for path in paths:
        save_part(result, path, path.with_suffix(".part"), memory_bytes=1000)
    return result, [path.with_suffix(".part") for path in paths]


def misreport(result, field):
    path = result.path / "result.json"
    summary = json.loads(path.read_text())
    summary[field] += {"nnz": -1, "fit": 1e-4}.get(field, 1e-5 * abs(summary["null_loss"]))
    path.write_text(json.dumps(summary))
    return result.path


@pytest.mark.parametrize("loss", ["poisson", "gaussian", "bernoulli-odds"])
def test_parts_add_up_to_every_figure(tmp_path, large, loss):
    result, parts = case(tmp_path, loss)
    found = verify_parts(result, parts)
    assert (found.disagreements, found.unchecked, found.nnz) == ([], [], result.summary.nnz)
    assert found.relative_error < 1e-9 and found.fit == pytest.approx(result.fit)


@pytest.mark.parametrize("field", ["loss", "null_loss", "fit", "nnz"])
def test_a_wrong_figure_is_caught(tmp_path, large, field):
    result, parts = case(tmp_path)
    assert len(verify_parts(misreport(result, field), parts).disagreements) == 1


def test_a_null_loss_that_needs_the_entries_is_named_as_unchecked(tmp_path):
    result, parts = case(tmp_path)
    found = verify_parts(result, parts)
    assert (found.agrees, found.null_loss, found.fit, found.nnz) == (True, None, None, result.summary.nnz)
    assert "the null loss and the fit" in found.unchecked[0]
    assert not verify_parts(misreport(result, "saturated_loss"), parts).agrees


def test_a_poisson_loss_is_exact_although_cells_are_split(tmp_path, large):
    result, parts = case(tmp_path, split_cells=True)
    found = verify_parts(result, parts)
    assert (found.agrees, found.fit, found.nnz) == (True, None, None)
    assert found.relative_error < 1e-9 and found.null_loss == pytest.approx(result.summary.null_loss)
    assert "rows in several parts" in found.unchecked[0]
    assert not verify_parts(misreport(result, "nnz"), parts).agrees


@pytest.mark.parametrize("loss", ["gaussian", "bernoulli-odds"])
def test_other_losses_are_refused_when_cells_are_split(tmp_path, loss):
    with pytest.raises(InputError, match="cannot be verified from these parts"):
        verify_parts(*case(tmp_path, loss, split_cells=True))


def test_each_file_must_be_counted_once(tmp_path):
    result, parts = case(tmp_path)
    with pytest.raises(InputError, match=r"no part counts .*day-1.parquet$"):
        verify_parts(result, parts[::2])
    with pytest.raises(InputError, match=r"day-0.parquet is counted twice"):
        verify_parts(result, [*parts, parts[0]])

    with pytest.raises(InputError, match=r"no part counts .*day-1.parquet"):
        verify_parts(result, str(parts[0]))

    moved = (tmp_path / "day-1.parquet").rename(tmp_path / "moved.parquet")
    save_part(result, [tmp_path / "day-0.parquet", moved], both := tmp_path / "both")
    assert verify_parts(result, [both, parts[2]]).agrees
    with pytest.raises(InputError, match=r"counted twice, in .*both and in .*day-1.part"):
        verify_parts(result, [both, *parts[1:]])

    pq.write_table(pq.read_table(moved)[1:], moved)
    save_part(result, moved, parts[1])
    with pytest.raises(InputError, match=r"moved.parquet, which the job did not read"):
        verify_parts(result, parts)


def test_a_part_that_is_not_this_results_is_refused(tmp_path):
    result, (path, *others) = case(tmp_path)
    part, whole = Part.read(path, result.summary), path.read_bytes()
    for change, words in (({"version": 1}, "is of version 1"), ({"format": 6}, "has format 6")):
        msgspec.structs.replace(part, **change).write(path)
        with pytest.raises(InputError, match=words):
            verify_parts(result, [path, *others])
    for content in (whole[:-9], whole[:6], b"", b"card,stop\n"):
        path.write_bytes(content)
        with pytest.raises(InputError, match=r"cut off|was not written by"):
            verify_parts(result, [path, *others])


def test_saving_a_part_refuses_other_labels_and_never_overwrites_its_input(tmp_path):
    result, _ = case(tmp_path)
    with pytest.raises(ElasticError, match="'card 400', and the result has no row"):
        save_part(result, {"card": ["card 1", "card 400"], "stop": [9, 9], "hour": [1, 1]}, tmp_path / "p")
    before = (tmp_path / "day-0.parquet").read_bytes()
    for summed in ("day-0.parquet", "day-1.parquet"):
        with pytest.raises(InputError, match="is not an earlier part"):
            save_part(result, tmp_path / summed, tmp_path / "day-0.parquet")
    assert (tmp_path / "day-0.parquet").read_bytes() == before
