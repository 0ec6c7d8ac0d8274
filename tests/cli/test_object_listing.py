"""Workers share out the listing of objects."""

import contextlib
from types import SimpleNamespace

import pytest
import uvloop

from elastic_cp.errors import InputError
from elastic_cp.protocol.listing.shares import list_in_shares
from elastic_cp.tensor.input import files
from tests.cli.buckets import loopback_bucket


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    with loopback_bucket(tmp_path_factory.mktemp("s3")) as served:
        for day in range(5):
            served.put(f"taps/day={day}/a.csv", b"a,b\nx,%d\n" % day)
        yield served


def listed(patterns, workers, after_each=lambda: None):
    def answer(request):
        reply = files.list_share(patterns, None, str, slice(request.first, None, request.step))
        after_each()
        return *reply, []

    async def calls(requests):
        return [answer(request) for _, request in requests]

    view = SimpleNamespace(spec=SimpleNamespace(inputs=patterns), workers=range(workers), calls=calls)
    return uvloop.run(list_in_shares(view))[0]


@pytest.mark.parametrize("workers", [1, 2, 7])
def test_the_shares_make_the_whole_listing(bucket, workers):
    whole = files.list_files(["s3://lake/taps"], None)
    assert len(whole) == 5 and listed(("s3://lake/taps",), workers) == whole


def test_shares_are_not_used_if_they_differ_or_a_pattern_finds_nothing(bucket):
    assert listed(("s3://lake/taps", "s3://lake/typo"), 2) == []
    bucket.put("growing/b.csv", b"a,b\nx,y\n")
    assert listed(("s3://lake/growing",), 2, lambda: bucket.put("growing/a.csv", b"a,b\np,q\n")) == []


@pytest.mark.parametrize(
    ("odd", "pattern", "is_meant"),
    [
        ("logs//b.csv", "taps-*/*.csv", False),
        ("taps-1//b.log", "taps-*/*.csv", False),
        ("_temporary//b.csv", "", False),
        ("taps-1//b.csv", "taps-*/*.csv", True),
        ("/taps-1/b.csv", "taps-*/*.csv", True),
        ("/b.csv", "*/*.csv", True),
        ("logs//b.csv", "", True),
    ],
)
def test_a_key_with_two_slashes_is_refused_only_if_it_may_be_meant(bucket, tmp_path, odd, pattern, is_meant):
    for key in ("taps-1/a.csv", odd):
        bucket.put(f"{tmp_path.name}/{key}", b"a,b\nx,y\n")
    prefix = f"s3://lake/{tmp_path.name}"
    with pytest.raises(InputError, match="cannot be used") if is_meant else contextlib.nullcontext():
        found = files.list_files([f"{prefix}/{pattern}".rstrip("/")], None)
        assert [file.path for file in found] == [f"{prefix}/taps-1/a.csv"]
