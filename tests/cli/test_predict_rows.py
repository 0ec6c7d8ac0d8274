"""`predict` takes the very table that was fitted."""

import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pytest

import elastic_cp
from elastic_cp import InputError
from elastic_cp.client.results import prediction
from elastic_cp.client.results.factor import Factor
from tests.cli.running import TAP_MODES, taps


def zoned(frame):
    return frame.assign(tapped_at=frame.tapped_at.dt.tz_localize("UTC"))


def in_two_columns(frame):
    times = frame.pop("tapped_at").dt
    return frame.assign(Day=times.strftime("%d/%m/%Y"), clock=times.strftime("%H:%M:%S"))


def with_gaps(frame):
    return frame.assign(
        tapped_at=frame.tapped_at.mask(frame.index < 5), card=frame.card.mask(frame.index == 9)
    )


@pytest.mark.parametrize(
    ("prepare", "options"),
    [
        (zoned, {"modes": TAP_MODES, "timezone": "Asia/Tokyo", "day_starts": "04:00"}),
        (in_two_columns, {"modes": ["card", "day+clock:hour", "day:date"], "date_order": "dmy"}),
        (with_gaps, {"modes": ["card", "tapped_at:15min", "tapped_at:weekday"], "drop_incomplete": True}),
    ],
)
def test_the_predictions_at_the_fitted_rows_give_the_fits_loss(cluster, prepare, options):
    frame = prepare(taps(riders=90).to_pandas())
    result = elastic_cp.fit(frame, 2, cluster=cluster, **options)
    model = result.predict(frame)
    assert np.isnan(model).sum() == result.summary.dropped_rows
    assert result.weights.sum() - np.nansum(np.log(model + 1e-10)) == pytest.approx(result.loss, rel=1e-5)


@pytest.fixture(scope="module")
def fitted(cluster):
    frame = taps(riders=90).to_pandas()
    return frame, elastic_cp.fit(frame, 2, cluster=cluster, modes=["card", "station", "tapped_at:weekday"])


def test_a_column_with_the_modes_name_must_agree_with_the_times(fitted):
    frame, result = fitted
    days = frame.tapped_at.dt.day_of_week
    np.testing.assert_array_equal(result.predict(frame.assign(weekday=days)), result.predict(frame))
    with pytest.raises(InputError, match="'weekday' differs from tapped_at:weekday"):
        result.predict(frame.assign(weekday=days + 1))
    with pytest.raises(InputError, match="no column 'weekday', nor 'tapped_at'"):
        result.predict(frame.drop(columns="tapped_at"))


def test_an_arrow_dataset_is_taken_as_fit_takes_it(fitted):
    frame, result = fitted
    rows = pyarrow.dataset.dataset(pa.table(frame))
    np.testing.assert_array_equal(result.predict(rows), result.predict(frame))


def test_a_large_factor_is_not_read_whole(fitted, monkeypatch):
    frame, result = fitted
    frame = frame.assign(card=frame.card.mask(frame.index == 3, "new"))
    from_memory, again = result.predict(frame), elastic_cp.Result(result.path)
    monkeypatch.setattr(prediction, "LARGE_BYTES", 0)
    with monkeypatch.context() as at_first:
        at_first.delattr(Factor, "labels")
        at_first.delattr(Factor, "empty_matrix")
        np.testing.assert_array_equal(again.predict(frame), from_memory)
    np.testing.assert_array_equal(again.predict(frame), from_memory)
    assert np.flatnonzero(np.isnan(from_memory)).tolist() == [3]
