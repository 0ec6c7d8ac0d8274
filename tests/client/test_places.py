"""A path or a URL means what it means to other programs."""

import itertools
import os

import pytest

from elastic_cp import objects


def test_a_path_names_what_the_system_opens(tmp_path, monkeypatch):
    for folder in ("a/a/a", "a/b", "b/a"):
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "link").symlink_to("a/a/a")
    (tmp_path / "a/link").symlink_to(tmp_path / "b/a")
    monkeypatch.chdir(tmp_path)
    paths = filter(os.path.exists, map("/".join, itertools.product(["a", "b", "link", "..", "."], repeat=4)))
    for path in paths:
        assert os.path.samefile(whole := objects.absolute(path), path) and whole == os.path.abspath(whole)


def test_a_link_keeps_its_name_unless_the_path_leaves_it(tmp_path):
    (tmp_path / "disk/taps").mkdir(parents=True)
    (tmp_path / "data").symlink_to("disk")
    assert objects.absolute(f"{tmp_path}/data/taps/../*.csv") == f"{tmp_path}/data/*.csv"


@pytest.mark.parametrize("exists", [True, False])
def test_an_empty_page_does_not_end_a_listing(monkeypatch, exists):
    def ask(operation, url, ContinuationToken=0, **_):
        if operation == "head_object":
            return {"ContentLength": 0}
        if ContinuationToken < 2:
            return {"IsTruncated": True, "NextContinuationToken": ContinuationToken + 1}
        return {"Contents": [{"Key": "log/25.json", "Size": 2}] * exists}

    monkeypatch.setattr(objects, "ask", ask)
    assert objects.is_prefix("s3://lake/log") == objects.is_object("s3://lake/log/25.json") == exists
