"""Input that is not what it seems, by signs that a reader hardly has."""


import pytest

from elastic_cp import InputError, inspect
from tests.cli.dataset_support import FITTED, STORED, taps, write


@pytest.mark.xfail(strict=True, reason="companions who are dealt to two files give the same bytes")
def test_repeats_between_files_are_refused_though_each_has_more_of_its_own(tmp_path):
    rows = [{name: row[name] for name in STORED} for row in taps(0, 10_000)]
    write(tmp_path / "a.csv", rows[:5000] + rows[:100])
    write(tmp_path / "b.csv", rows[4950:] + rows[-100:])
    with pytest.raises(InputError, match="count twice"):
        inspect(tmp_path, modes=FITTED)
