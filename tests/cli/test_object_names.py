"""Names in object storage mean what they do on a disk, or are refused."""

import json

import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import list_files
from tests.cli.buckets import loopback_bucket

TABLE = b"a,b\nx,y\n"


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        yield served


def keys(pattern):
    return [file.path.removeprefix("s3://lake/") for file in list_files([f"s3://lake/{pattern}"], None)]


def test_a_name_that_is_both_an_object_and_a_prefix_is_refused(bucket):
    bucket.put("both/taps.csv", TABLE)
    bucket.put("both/taps.csv/_SUCCESS", b"")
    assert keys("both/taps.csv") == ["both/taps.csv"]
    bucket.put("both/taps.csv/part-0.csv", TABLE)
    for pattern in ("both/taps.csv", "both", "both/*.csv", "both/**"):
        with pytest.raises(InputError, match="both an object and a prefix"):
            keys(pattern)
    assert keys("both/taps.csv/*") == ["both/taps.csv/part-0.csv"]
    bucket.put("both/taps.csv", b"")  # Some programs stand for a folder so.
    assert keys("both/taps.csv") == ["both/taps.csv/part-0.csv"]


def test_brackets_in_a_name_that_exists_are_no_wildcard(bucket):
    for name in ("week[1]/a.csv", "week1/a.csv", "week2/a.csv", "day[1].csv", "day1.csv"):
        bucket.put(f"odd/{name}", TABLE)
    assert keys("odd/week[1]") == keys("odd/week[1]/*.csv") == ["odd/week[1]/a.csv"]
    assert keys("odd/day[1].csv") == ["odd/day[1].csv"]
    assert keys("odd/week[12]") == ["odd/week1/a.csv", "odd/week2/a.csv"]


def test_a_part_that_databricks_does_not_count_is_refused(bucket):
    good, failed = (f"part-00000-tid-{write}-a-1-1-c000.csv" for write in (2, 1))
    bucket.put("bricks/_committed_2", json.dumps({"added": [good], "removed": []}).encode())
    bucket.put("bricks/_started_1", b"")
    bucket.put(f"bricks/{good}", TABLE)
    assert keys("bricks") == [f"bricks/{good}"]
    bucket.put(f"bricks/{failed}", TABLE)
    for pattern in ("bricks", f"bricks/{failed}"):
        with pytest.raises(InputError, match="_committed_"):
            keys(pattern)
