"""An open result answers from itself or refuses, whatever replaces it meanwhile."""

import json
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from elastic_cp import ElasticError, InputError, assign
from elastic_cp.client.pages import report
from elastic_cp.client.results import stripped_copy
from tests.client.commuters import LABELS, WEIGHTS
from tests.client.handmade import random_matrices, write_result


def replace(folder, job="another", seed=1):
    """With files of the same sizes, so that the old footers fit them."""
    shutil.rmtree(folder, ignore_errors=True)
    write_result(folder, LABELS, random_matrices(LABELS, 2, seed), WEIGHTS, job=job)
    (folder / "previous").mkdir()
    pq.write_table(pq.read_table(folder / "factors/fare"), folder / "previous/fare.parquet")


READERS = {
    "previous_factor": lambda result: result.previous_factor("fare"),
    "files": lambda result: result.files("fare"),
    "assign": lambda result: assign(result, out=result.path.with_name("assigned")),
}


@pytest.mark.parametrize("reader", READERS)
def test_nothing_is_read_from_a_replacement(result, reader):
    replace(result.path)
    with pytest.raises(InputError, match="overwritten after it was opened"):
        READERS[reader](result)


def test_one_loop_never_gets_parts_of_two_results(result):
    parts = result.parts("rider")
    next(parts)
    replace(result.path)
    with pytest.raises(InputError, match="overwritten after it was opened"):
        next(parts)


def test_a_loop_goes_on_if_the_same_version_is_exported_again(result):
    whole, parts = result.stored("rider").matrix(), result.parts("rider")
    first = next(parts)[1]
    replace(result.path, result.summary.job, seed=0)
    assert np.array_equal(np.concatenate([first, next(parts)[1]]), whole)


def test_a_report_never_lands_in_a_replacement(result, monkeypatch):
    render = report.report_page
    monkeypatch.setattr(report, "report_page", lambda *given: (render(*given), replace(result.path))[0])
    with pytest.raises(InputError, match="overwritten after it was opened"):
        result.report()
    assert not (result.path / "report.html").exists()


def test_a_copy_that_is_replaced_at_once_is_not_answered_with_its_replacement(result, tmp_path, monkeypatch):
    strip, out = stripped_copy.strip, tmp_path / "shared"
    monkeypatch.setattr(stripped_copy, "strip", lambda *given: (strip(*given), replace(out))[0])
    with pytest.raises(ElasticError, match="another export has replaced it"):
        result.strip(out)
    assert json.loads((out / "result.json").read_text())["job"] == "another"
