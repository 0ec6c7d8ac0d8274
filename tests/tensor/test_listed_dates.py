"""A date to leave out may be spelled as input may spell it."""

from datetime import date

import pytest

from elastic_cp.errors import InputError

from .reading_support import read, save

DAYS = [date(2025, month, day) for month, day in [(3, 4), (4, 3), (4, 3), (3, 17), (3, 17), (3, 17)]]


def dropped(folder, spelling, *listed, **options):
    path = save(folder / "a.csv", {"card": list("abcdef"), "day": [f"{day:{spelling}}" for day in DAYS]})
    return read(path, leave_out={"day": listed}, **options).dropped


@pytest.mark.parametrize("spelling", ["%Y-%m-%d", "%d.%m.%Y", "%d/%m/%Y", "%m/%d/%Y", "%d-%b-%Y", "%Y/%m/%d"])
@pytest.mark.parametrize(("day", "rows"), [(0, 1), (1, 2), (3, 3)])
def test_as_the_input_spells_it(tmp_path, spelling, day, rows):
    assert dropped(tmp_path, spelling, f"{DAYS[day]:{spelling}}") == rows


def test_points_follow_an_order_that_is_stated(tmp_path):
    assert dropped(tmp_path, "%m.%d.%Y", "03.04.2025", date_order="mdy") == 1


def test_beside_dates_that_need_no_order_it_must_be_clear(tmp_path):
    assert dropped(tmp_path, "%Y-%m-%d", "3/17/2025") == 3
    assert dropped(tmp_path, "%Y-%m-%d", "03.04.2025") == 2
    assert dropped(tmp_path, "%Y-%m-%d", "03/04/2025", date_order="mdy") == 1
    with pytest.raises(InputError, match="--date-order"):
        dropped(tmp_path, "%Y-%m-%d", "03/04/2025")


@pytest.mark.parametrize(
    "listed", ["2025-03-17 00:00:00", "2025-03-17T00:00:00.000", "3/17/2025 12:00:00 AM"]
)
def test_a_databases_midnight_is_no_part_of_the_date(tmp_path, listed):
    assert dropped(tmp_path, "%Y-%m-%d", listed) == 3


@pytest.mark.parametrize("listed", ["17Mar2025", "2025-03-17 08:00", "2025-02-30", "#3/17/2025#"])
def test_one_that_is_no_date_is_refused(tmp_path, listed):
    with pytest.raises(InputError, match="2024-01-31"):
        dropped(tmp_path, "%Y-%m-%d", listed)


@pytest.mark.parametrize("comment", ["# holidays 2014", "#2025-03-04", "### 2025 ###"])
def test_a_comment_is_passed_over(tmp_path, comment):
    assert dropped(tmp_path, "%Y-%m-%d", "2025-03-17", comment) == 3
