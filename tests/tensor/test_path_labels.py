"""Paths and messages without the labels of their folders."""

import pytest

from elastic_cp.tensor.input import path_labels, search


@pytest.mark.parametrize(
    ("path", "bare"),
    [
        ("/taps/card=123/a.csv", "/taps/card=*/a.csv"),
        ("s3://lake/rider id=Doe, Jane/card=2025", "s3://lake/rider id=*/card=*"),
        ("/taps/year=2025/month=3/on=2025-03-04/a.csv", None),
        ("/taps/a.csv", None),
    ],
)
def test_a_bare_path_has_only_dates_and_matches_the_path(path, bare):
    assert path_labels.bare(path) == (bare or path) == path_labels.bare(bare or path)
    assert search.matches(path_labels.bare(path), path)


def test_a_message_keeps_what_is_no_path():
    said = "/a/name=Doe, Jane/b.csv, line 3: --where fare=pass fails; see /a/card=7: it is empty"
    bare = "/a/name=*/b.csv, line 3: --where fare=pass fails; see /a/card=*: it is empty"
    assert path_labels.bare_text(said) == bare
