"""Paths and messages without any name that could be a rider's."""

import pytest
from hypothesis import given, seed
from hypothesis import strategies as st

from elastic_cp.protocol.core.bare_paths import bare, bare_text, stored_name
from elastic_cp.tensor.input import formats, path_labels, search

KNOWN = "/srv/mta", "s3://our-lake"


@pytest.mark.parametrize(
    ("path", "expected"),
    [
        ("/srv/mta/C123.parquet", "/srv/mta/*.parquet"),
        ("/srv/mta/C123/week-1.csv.gz", "/srv/mta/*/week-1.csv.gz"),
        ("/srv/mta/taps-123.CSV", "/srv/mta/*.CSV"),
        ("/srv/mta/file-123.csv", "/srv/mta/*.csv"),
        ("/srv/mta/batch_12/chunk7.csv", "/srv/mta/*/*.csv"),
        ("/srv/mta/7.parquet", "/srv/mta/*.parquet"),
        ("/srv/mta/20250303.parquet", "/srv/mta/*.parquet"),
        ("/srv/mta/doe.jane", "/srv/mta/*"),
        ("/srv/mta-jane/taps.csv", "/srv/*/taps.csv"),
        ("/jane/taps/card=123/taps.csv", "/*/taps/card=*/taps.csv"),
        ("s3://jane/rider id=Doe, Jane/card=2025", "s3://*/rider id=*/card=*"),
        ("s3://our-lake/taps/2025-03-*.parquet", None),
        ("/srv/mta/taps/year=2025/month=3/date=2025-03-04/part-00012.snappy.parquet", None),
        ("/srv/mta/taps/born=2001-05-17/file-12345.csv", "/srv/mta/taps/born=*/*.csv"),
        ("/srv/mta/taps/dt=20250304/file=4711", "/srv/mta/taps/dt=20250304/file=*"),
        ("/srv/mta", None),
        ("dataset:C123", None),
    ],
)
def test_a_bare_path_has_only_known_and_plain_names_and_matches_the_path(path, expected):
    assert bare(path, KNOWN) == (expected or path) == bare(expected or path, KNOWN)
    assert search.matches(bare(path, KNOWN), path)


@pytest.mark.parametrize(
    ("said", "expected"),
    [
        ("/srv/mta/Doe, Jane/a b.csv, line 3: fare=pass fails", "/srv/mta/*/*.csv, line 3: fare=pass fails"),
        ("reading /srv/mta/C1.parquet hangs on m1/0", "reading /srv/mta/*.parquet hangs on m1/0"),
        ("/srv/mta/taps of jane: it is empty", "/srv/mta/*: it is empty"),
        ("/srv/mta is not mounted, nor is /jane", "/srv/mta is not mounted, nor is /*"),
        ("m1/0 has lost /srv/mta/taps.csv (5 MB/s, 1 / 2)", None),
    ],
)
def test_a_message_keeps_what_is_no_path(said, expected):
    assert bare_text(said, KNOWN) == (expected or said)


@seed(0)
@given(st.lists(st.sampled_from(["taps", "RIDER", "/", " ", ", ", ".", "-", "*", "'", ")", "7", "week"])))
def test_no_name_outlasts_its_neighbours(parts):
    path = "/srv/mta/" + "".join(parts) + ".csv"
    for hidden in bare(path, KNOWN), bare_text(f"cannot read '{path}' or {path}, so it waits", KNOWN):
        assert "RIDER" not in hidden
        assert bare_text(hidden, KNOWN) == hidden


def test_an_upload_keeps_every_suffix_that_a_reader_goes_by():
    for suffix in (*formats.TABLE_SUFFIXES, *formats.PLAIN_TEXT):
        for codec in ("", *formats.lines._CODECS):
            ending = f"{suffix}{codec}".upper()
            assert (
                stored_name(f"/a/doe.jane{ending}") == stored_name(f"/a/card=7{ending}") == f"input{ending}"
            )
    assert stored_name("/jane/part-05.csv") == "part-05.csv"


def test_a_nodes_log_loses_the_labels_of_folders_in_any_text():
    said = "/a/name=Doe, Jane/b.csv, line 3: --where fare=pass fails; see /a/card=7: it is empty"
    expected = "/a/name=*/b.csv, line 3: --where fare=pass fails; see /a/card=*: it is empty"
    assert path_labels.changed_text(said) == expected
