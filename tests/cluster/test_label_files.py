"""What a record keeps of its lists and messages, as pure functions."""

import asyncio
import base64

import pytest
from msgspec.structs import replace

from elastic_cp.model.problem import Settings
from elastic_cp.protocol.core import label_files, stored_format
from elastic_cp.protocol.core.datasets import Change
from elastic_cp.protocol.core.label_files import JobLists
from elastic_cp.protocol.core.records import JobRecord, Spec
from elastic_cp.protocol.core.registry import Registry, encode
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.source import Filter, InputOptions

PLAIN = Spec(inputs=("/taps",), options=InputOptions(modes=("card",)), settings=Settings(rank=1))
OPTIONS = {
    "where": (Filter(name="card", keeps=False, listed="SECRET", labels=("SECRET",)),),
    "leave_out": (("card", "SECRET"),),
    "unknown": Unknown(("card",), 1, "SECRET", pruned="SECRET"),
    "unlisted": "SECRET",
}
SPECS = [
    *(replace(PLAIN, options=replace(PLAIN.options, **{name: own})) for name, own in OPTIONS.items()),
    replace(PLAIN, change=Change(dataset="taps", erases=(("card", b"SECRET"),), salt=b"SECRET")),
    replace(PLAIN, notes={label_files.ORIGIN_NOTE: "SECRET", "other": "stays"}),
]


@pytest.mark.parametrize("spec", SPECS)
def test_a_bare_record_and_its_file_give_the_whole_record(spec):
    whole = JobRecord(id="job", submitted_at=0.0, spec=spec, said=spec.options)
    bare, data = label_files.bare_job(whole), label_files.pack(JobLists.of(spec, whole.said))
    assert "SECRET" not in repr(bare) and label_files.bare_job(bare) == bare
    assert label_files.unpack(data, JobLists).put_in(bare) == whole


@pytest.mark.parametrize("spec", SPECS)
def test_the_ledger_is_given_no_record_with_labels(spec):
    with pytest.raises(AssertionError, match="would bring labels"):
        asyncio.run(Registry(None).create_job(JobRecord(id="job", submitted_at=0.0, spec=spec)))


def test_a_plain_job_has_nothing_to_file():
    assert not JobLists.of(PLAIN, PLAIN.options, PLAIN.options)
    assert encode(label_files.bare_spec(PLAIN)) == encode(PLAIN)


def test_a_checksum_tells_nothing_of_the_labels():
    one, other = (label_files.pack(JobLists.of(SPECS[0])) for _ in range(2))
    assert stored_format.checksum(one) != stored_format.checksum(other)


def test_a_bare_list_cannot_pass_for_an_empty_one():
    with pytest.raises(ValueError, match="base64"):
        base64.b64decode(label_files.FILED)


@pytest.mark.parametrize(
    ("message", "place"),
    [
        ("/data/a.csv, line 1,204, column 'time': 'C7' is no time", " at /data/a.csv, line 1,204"),
        ("s3://taps/a.parquet, row 7: C7", " at s3://taps/a.parquet, row 7"),
        ("/data/a.csv: its only line (C7, line 5) has no names", " at /data/a.csv"),
        ("/data/a.csv and /data/b.csv have C7, line 5: twice", ""),
        ("--where card=/C7: no row has it", ""),
    ],
)
def test_a_summary_names_only_the_file_and_the_line(message, place):
    assert label_files.summary_of_refusal(message) == f"the input was refused{place}"
