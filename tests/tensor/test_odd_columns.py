"""Columns that are rare or easily mistaken are read right, or refused with their cause."""

import hashlib
import random
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError

from .reading_support import read, write
from .test_manifests import check, write_manifest

LABELS = {"card": [1, 2], "stop": ["Elm", "Oak"]}


@pytest.mark.parametrize("kind", [pa.decimal32(7, 2), pa.decimal64(9, 2)])
def test_short_decimals_are_values_and_labels(tmp_path, kind):
    path = write(tmp_path / "a.parquet", LABELS | {"value": pa.array([Decimal(3), Decimal(4)], kind)})
    assert [row[-1] for row in read(path).rows] == [3, 4]
    assert [row[-2] for row in read(path, modes=["card", "value"]).rows] == ["3", "4"]


@pytest.mark.parametrize(
    ("columns", "options"),
    [
        ({"n": [b"\0\0\0\xc8"] * 2}, {"value": "n"}),
        ({"value": [b"\0\0\0\xc8"] * 2}, {}),
        ({"n": [{"day": 1}] * 2, "clock": ["08:15"] * 2}, {"modes": ["card", "n+clock:hour"]}),
        ({"n": [[1]] * 2, "day": ["2025-03-03"] * 2}, {"modes": ["card", "day+n:hour"]}),
        ({"n": pa.array([0, 0], pa.timestamp("us", "Mars/Olympus"))}, {"modes": ["card", "n+stop:hour"]}),
        ({"n": pa.array([0, 0], pa.timestamp("us", "Mars/Olympus"))}, {"modes": ["card", "n"]}),
    ],
)
def test_a_column_of_an_unusable_type_is_bad_input(tmp_path, columns, options):
    with pytest.raises(InputError, match=r"a.parquet.*column"):
        read(write(tmp_path / "a.parquet", LABELS | columns), **options)


@pytest.mark.parametrize("sep", "\t|")
def test_a_point_beside_decimal_commas_may_group_thousands(tmp_path, sep):
    path = write(tmp_path / "a.csv", "card stop count\n1 Elm 3,5\n2 Oak 1.200\n".replace(" ", sep))
    with pytest.raises(InputError, match=r"line 3.*--thousands"):
        read(path, loss="gaussian")
    assert [row[-1] for row in read(path, loss="gaussian", thousands=".").rows] == [3.5, 1200]


@pytest.mark.parametrize("files", [3, 20])
def test_a_row_number_that_restarts_in_each_file_is_no_mode(tmp_path, files):
    rng = random.Random(1)
    for day in range(files):
        rows = (f"{n},{rng.randrange(30)},S{rng.randrange(9)}\n" for n in range(1, 200))
        write(tmp_path / f"{day}.csv", "seq,card,stop\n" + "".join(rows))
    with pytest.raises(InputError, match=r"'seq' .*--modes card,stop"):
        read(tmp_path)
    assert len(read(tmp_path, modes=["seq", "card", "stop"]).rows) == 199 * files


def test_a_file_for_each_day_may_list_its_zones_in_order(tmp_path):
    for day in range(3):
        write(
            tmp_path / f"{day}.parquet",
            {"zone": range(200), "fare": ["adult"] * 200, "count": [day + 1] * 200},
        )
    assert len(read(tmp_path).rows) == 600


def flipped(tmp_path, **options):
    """Card 1002 becomes 1003 in the file's one page."""
    columns, plain = (
        {"card": [1001, 1002, 1004], "stop": [1, 2, 3]},
        {"compression": "none", "use_dictionary": False},
    )
    path = write(tmp_path / "a.parquet", columns, **plain, **options)
    sound = write(tmp_path / "b.parquet", columns | {"card": [1001, 1003, 1004]}, **plain, **options)
    path.write_bytes(path.read_bytes().replace((1002).to_bytes(8, "little"), (1003).to_bytes(8, "little")))
    assert pq.read_metadata(path).num_rows == 3
    return path, sound


def test_a_damaged_page_is_refused_if_it_has_a_checksum(tmp_path):
    with pytest.raises(InputError, match="damaged"):
        read(flipped(tmp_path, write_page_checksum=True)[0])


def test_without_a_checksum_a_damaged_file_can_equal_a_sound_one(tmp_path):
    damaged, sound = flipped(tmp_path)
    assert damaged.read_bytes() == sound.read_bytes()


def test_a_damaged_page_without_a_checksum_is_refused_by_its_manifest(tmp_path):
    path, _ = flipped(tmp_path)
    intact = path.read_bytes().replace((1003).to_bytes(8, "little"), (1002).to_bytes(8, "little"))
    write_manifest(tmp_path, {"path": path.name, "sha256": hashlib.sha256(intact).hexdigest()})
    with pytest.raises(InputError, match=r"sha256.*damaged"):
        check(path)
    path.write_bytes(intact)
    check(path)


def test_text_that_is_cut_between_lines_is_refused_by_its_manifest(tmp_path):
    whole = "card,stop\n1,Elm\n2,Oak\n3,Elm\n"
    write_manifest(tmp_path, {"path": "a.csv", "rows": 3})
    check(write(tmp_path / "a.csv", whole))
    with pytest.raises(InputError, match="as 3, but the file has 2"):
        check(write(tmp_path / "a.csv", whole[: whole.index("3,")]))


def test_a_part_of_a_time_needs_no_knowledge_of_its_stored_zone(tmp_path):
    path = write(tmp_path / "a.parquet", LABELS | {"n": pa.array([0, 0], pa.timestamp("us", "tzlocal()"))})
    assert read(path, modes=["card", "n:hour"], timezone="UTC").rows == [(1, 0, 1), (2, 0, 1)]
