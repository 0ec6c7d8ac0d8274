import shutil

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import tensorly

from elastic_cp import InputError, Result
from elastic_cp.client.pages.profiles import TOP_LABELS, profiles
from elastic_cp.client.results.imputed_shares import Filling
from tests.client.commuters import LABELS, MARKUP, WEIGHTS, matrices
from tests.client.handmade import dense_model, random_matrices, write_result


def test_factors_are_labelled_tables(result):
    frame = result.factor("station").to_pandas().set_index("label")
    assert list(frame.columns) == ["c0", "c1"]
    assert frame["c1"].idxmax() == "Stop 4"


def test_predict_is_the_model_and_nan_for_unknown_labels(result):
    cells = {
        "rider": ["secret-3", "new"],
        "station": [MARKUP] * 2,
        "hour-of-week": [8, 8],
        "fare": ["child"] * 2,
    }
    values = result.predict(pd.DataFrame(cells))
    assert values[0] == pytest.approx(dense_model(WEIGHTS, matrices())[3, 0, 159, 1])
    assert values[0] > 0 and np.isnan(values[1])
    with pytest.raises(InputError, match="no column 'station'"):
        result.predict({"rider": ["new"]})
    for not_a_table in (cells | {"hour-of-week": 8}, cells | {"fare": ["child"]}, [cells]):
        with pytest.raises(InputError, match="equally long lists"):
            result.predict(not_a_table)


def test_conversions_put_rows_in_the_order_of_their_labels(result):
    expected = dense_model(WEIGHTS, matrices())[np.ix_(*map(np.argsort, LABELS.values()))]
    np.testing.assert_allclose(result.to_ktensor().full().data, expected)
    np.testing.assert_allclose(tensorly.cp_to_tensor(result.to_cp_tensor()), expected)


def test_damage_is_named(result):
    (result.path / "factors/rider/part-000000.parquet").unlink()
    with pytest.raises(InputError, match="58 rows, not 60"):
        result.matrix("rider")
    (result.path / "factors/fare/part-000000.parquet").write_bytes(b"PAR1")
    with pytest.raises(InputError, match="cannot be read"):
        result.factor("fare")
    (result.path / "result.json").write_text('{"format": 99}')
    with pytest.raises(InputError, match="format 99"):
        Result(result.path)


def test_an_open_result_never_mixes_with_its_replacement(result):
    shutil.rmtree(result.path)
    write_result(result.path, LABELS, matrices(), WEIGHTS, job="another")
    with pytest.raises(InputError, match="overwritten"):
        result.factor("fare")


def test_predict_reads_only_the_row_groups_that_it_needs(result):
    def predict(rider):
        return result.predict({"rider": [rider], "station": [MARKUP], "hour-of-week": [8], "fare": ["child"]})

    expected = dense_model(WEIGHTS, matrices())[:, 0, 159, 1]
    assert predict("secret-1") == pytest.approx(expected[1])
    later_part = result.files("rider")[1]
    kept = later_part.rename(later_part.with_suffix(".aside"))
    assert predict("secret-0") == pytest.approx(expected[0])
    with pytest.raises(InputError, match="cannot be read"):
        predict("secret-2")
    kept.rename(later_part)
    assert predict("secret-2") == pytest.approx(expected[2])


def test_many_row_groups_give_the_same_rows_and_the_same_largest_labels(tmp_path):
    labels = {"a": list(range(5000)), "b": list(range(3))}
    factors = random_matrices(labels, 40)
    result = write_result(tmp_path, labels, factors, [1.0] * 40)
    for path in result.files("a"):
        pq.write_table(pq.read_table(path), path, row_group_size=3500)
    np.testing.assert_array_equal(result.matrix("a"), factors[0])
    assert result.labels("a").to_pylist() == labels["a"]
    largest = np.argsort(-factors[0], axis=0)[:TOP_LABELS].T.astype(str).tolist()
    assert [
        profile.labels for profile in profiles(result, "a", np.ones(result.rank), Filling(result))
    ] == largest


def test_a_summary_that_is_not_text_is_named_as_damaged(result):
    path = result.path / "result.json"
    path.write_bytes(path.read_bytes().replace(b"handmade", b"\xff"))
    with pytest.raises(InputError, match="is damaged"):
        Result(result.path)
