"""An input file from which an erased rider was removed is in already, unless anything else has changed."""

import pytest

from elastic_cp import InputError
from tests.cli.dataset_support import KEY, changed, day, voided
from tests.cli.test_add_verdicts import add, dataset, taps  # noqa: F401

# ruff: noqa: F811

ROWS = [row | {"km": number % 7 / 10} for number, row in enumerate(taps(0) + taps(1))]
GONE, OTHER = sorted({row["card"] for row in ROWS})[:2]
LEFT = [row for row in ROWS if row["card"] != GONE]
OPTIONS = [
    {"count_rows": True},
    {"count_rows": True, "key": KEY, "where": "fare!=child"},
    {"value": "km", "timezone": "Europe/Berlin", "day_starts": "06:00"},
    {"value": "km", "key": ["card", "time"]},
    {"count_rows": True, "modes": ["card", "station"]},
]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
@pytest.mark.parametrize("options", OPTIONS)
def test_only_the_erased_riders_rows_may_be_missing(add, dataset, name, options):
    add(name, ROWS, **options)
    rows = dataset.erase({"card": [GONE]}).rows
    *rest, last = sorted(LEFT, key=lambda row: row["fare"])
    for wrong in (rest, [*rest, last | {"station": "Box"}], [*LEFT, taps(2)[0] | {"km": 1.0}]):
        with pytest.raises(InputError, match="has changed since it was added"):
            add(name, wrong, **options)
    done = add(name, LEFT[::-1], **options)
    assert (done.files_passed_over, done.rows) == (1, rows)


def test_dropped_days_and_other_erased_riders_may_stay_in_the_file(add, dataset, tmp_path):
    add("a.csv", ROWS, value="km")
    dataset.erase({"card": [GONE, OTHER]})
    dataset.drop(day(1))
    *rest, one, other = LEFT
    for wrong in (
        changed(LEFT, km=lambda km: km * 2),
        [*rest, one | {"km": other["km"]}, other | {"km": one["km"]}],
    ):
        with pytest.raises(InputError, match="has changed since it was added"):
            add("a.csv", wrong)
    assert add("a.csv", LEFT).files_passed_over == 1
    (tmp_path / "b.csv").write_text((tmp_path / "a.csv").read_text().replace(str(day(1)), str(day(2))))
    assert [dataset.add(tmp_path).files_added for _ in range(2)] == [1, 0]


@pytest.mark.xfail(strict=True, raises=InputError, reason="its superseded rows are not stored")
def test_a_file_that_has_been_corrected_may_lose_an_erased_rider(add, dataset):
    add("a.csv", ROWS, key=KEY, count_rows=True)
    add("b.csv", voided(LEFT[:5]))
    dataset.erase({"card": [GONE]})
    assert add("a.csv", LEFT).files_passed_over == 1
