"""What was stored under the fourth edition of the readers is read again by its rules."""

from concurrent.futures import ThreadPoolExecutor
from datetime import time

import msgspec
import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.batch_reader import pieces_of, read_schemas, read_whole
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.source import InputOptions

from .reading_support import write

HOURS = {"modes": ["x", "y:hour-of-week"]}


@pytest.mark.parametrize(
    ("contents", "options", "labels"),
    [
        (['x,y,z\n1,a,"\n2,b,ok\n3,c,"\n4,d,ok\n'], {"modes": ["x", "y"]}, ["a", "d"]),
        (["x,y\n1,a\nY,X\n"], {}, ["a", "X"]),
        (["x,y\n1,a\n", "2,b\n"], {}, ["a"]),
        (
            ["x;y\n1;1.23457e+07\n2;1.2345001E7\n3;1072,0\n"],
            {"modes": ["x", "y"]},
            ["12345700", "1.2345001E7", "1072,0"],
        ),
        ([{"x": [1], "y": [True]}, "x,y\n2,True\n"], {}, ["true", "True"]),
        (["x,y\n1,2025-03-03\n", "x,y\n2,45719\n"], {}, ["2025-03-03", "45719"]),
        ([{"x": [1], "y": [-1]}], {"missing": ["-1"], "drop_incomplete": True}, [-1]),
        (["x,y\n1,20250303 345\n"], HOURS | {"time_format": "%Y%m%d %H%M"}, [34]),
        (["x,y\n1,20250303T13Z\n"], HOURS | {"time_format": "%Y%m%dT%HZ"}, [13]),
        (["x,y\n1,03.04.2025\n"], {"modes": ["x", "y:date"], "date_order": "mdy"}, ["2025-04-03"]),
    ],
)
def test_stored_options_give_the_labels_that_they_gave(tmp_path, contents, options, labels):
    for number, content in enumerate(contents):
        write(tmp_path / f"{number}.{'csv' if isinstance(content, str) else 'parquet'}", content)
    options = msgspec.convert(options | {"reader_edition": 4}, InputOptions)
    files = list_files([str(tmp_path)], None)
    with ThreadPoolExecutor(1) as pool:
        schema = read_schemas(files, options, pool)
    batches = (b for piece in pieces_of(files) for b in read_whole(piece, schema, options, lambda _: None))
    assert [label for batch in batches for label in batch.labels[1].to_pylist()] == labels


def test_a_file_that_is_now_refused_still_verifies_but_is_no_later_input(tmp_path):
    path = write(tmp_path / "a.parquet", {"x": [1], "y": [time(6)]}, write_time_adjusted_to_utc=True)
    files, options = list_files([str(path)], None), InputOptions(modes=("x", "y:hour"), reader_edition=5)
    with ThreadPoolExecutor(1) as pool:
        assert read_schemas(files, options, pool, ["x", "hour"], is_refit=True) == read_schemas(
            files, options, pool
        )
        with pytest.raises(InputError, match="marked as UTC"):
            read_schemas(files, options, pool, ["x", "hour"])


@pytest.mark.parametrize(("edition", "name"), [(1, "taps"), (1, "index"), (2, "count_per_hour")])
def test_a_waiting_job_is_not_asked_what_its_release_did_not_ask(tmp_path, edition, name):
    path = write(tmp_path / "a.csv", f"card,stop,{name}\n1,a,2\n1,b,2\n2,a,3\n")
    options = replace(InputOptions.for_new_job({}), reader_edition=edition)
    with ThreadPoolExecutor(1) as pool:
        assert len(read_schemas(list_files([str(path)], None), options, pool).modes) == 3
