"""A result of format 3 does not say whether an outage was the fit's or its dataset's."""

import numpy as np
import pytest

from elastic_cp import InputError
from elastic_cp.tensor.input.columns.timestamps import DAY_S
from elastic_cp.tensor.input.unknown.declared import FOREVER, Rows, Unknown
from elastic_cp.tensor.input.unknown.list_union import beside_dataset, of_job
from elastic_cp.tensor.source import InputOptions, Mode, Schema

COLUMNS = Schema(modes=(Mode(name="station", kind="text", label_type="string"),), value=None)


def listed(weight=0.5, **ends):
    times = np.array([[DAY_S] * len(ends), [min(end * DAY_S, FOREVER) for end in ends.values()]])
    codes, weights = np.arange(len(ends))[None], np.full(len(ends), float(weight))
    return Unknown.of(Rows(("station",), [list(ends)], codes, times, np.zeros(times.shape, bool), weights))


def of_warm_start(stored, earlier, first_day, **options):
    sent = beside_dataset("taps", earlier.for_other_input().after_a_dataset(), first_day)
    return of_job("taps", stored, sent, COLUMNS, InputOptions.for_new_job(options), first_day).rows()


def test_a_closure_that_ends_after_the_dropped_days_is_kept():
    rows = of_warm_start(listed(other=9), listed(over=2, long=90, open=FOREVER), 7)
    assert rows.labels == [["other", "long"]]


@pytest.mark.parametrize("first_day", [0, 7])
@pytest.mark.parametrize(
    "earlier", [listed(Castle=2), listed(1, Castle=FOREVER)], ids=["ended", "taken back"]
)
def test_an_outage_that_a_fit_may_have_ended_is_not_reopened(earlier, first_day):
    rows, due = of_warm_start(listed(Castle=FOREVER), earlier, first_day, since="1970-01-08"), earlier.rows()
    assert (rows.times.tolist(), rows.weights.tolist()) == (due.times.tolist(), due.weights.tolist())


def test_two_ends_are_refused():
    with pytest.raises(InputError, match="began on 1970-01-02"):
        of_warm_start(listed(Castle=9), listed(Castle=2), 0, since="1970-01-08")


@pytest.mark.parametrize(("end", "since"), [(FOREVER, None), (3, None), (2, "1970-01-08")])
def test_the_dataset_may_have_ended_it_or_differ_before_the_period(end, since):
    assert of_warm_start(listed(Castle=3), listed(Castle=end), 0, since=since).times[1].tolist() == [
        3 * DAY_S
    ]
