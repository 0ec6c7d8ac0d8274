"""Delta and Iceberg tables that their own libraries wrote, and lazy frames."""

import base64
import json
import os
import struct
import sys
from collections import Counter

import deltalake
import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
import pyarrow.parquet as pq
import pyroaring
import pytest
from pyiceberg.catalog.sql import SqlCatalog

import elastic_cp
from elastic_cp import InputError
from elastic_cp.client import tables
from tests.cli.buckets import loopback_bucket
from tests.cli.running import MODES, TAP_MODES, run, run_json, taps

pytestmark = pytest.mark.filterwarnings("ignore:Delete operation did not match")


def week(number):
    rows = taps(number, riders=60)
    return rows.set_column(2, "tapped_at", rows["tapped_at"].cast(pa.timestamp("us")))


CURRENT = pa.concat_tables([week(1), week(2)]).filter(pc.field("station") != "Zoo")


def write_delta(place, **settings):
    for number, mode in enumerate(["error", "overwrite", "append"]):
        deltalake.write_deltalake(
            place, week(number), mode=mode, partition_by=["fare"], storage_options=settings
        )
    (table := deltalake.DeltaTable(place, storage_options=settings)).delete("station = 'Zoo'")
    return table


def write_iceberg(folder, **settings):
    catalog = SqlCatalog(
        "lake", uri=f"sqlite:///{folder}/catalog.db", **{"warehouse": str(folder)} | settings
    )
    catalog.create_namespace("city")
    table = catalog.create_table("city.taps", week(0).rename_columns({"station": "stop"}).schema)
    table.append(week(0).rename_columns({"station": "stop"}))
    table.overwrite(week(1).rename_columns({"station": "stop"}))
    table.update_schema().rename_column("stop", "station").commit()
    table.update_spec().add_identity("fare").commit()
    table.append(week(2))
    table.delete("station = 'Zoo'")
    return table


@pytest.fixture(scope="module")
def delta(tmp_path_factory):
    write_delta(folder := tmp_path_factory.mktemp("delta"))
    return folder


@pytest.fixture(scope="module")
def iceberg(tmp_path_factory):
    return write_iceberg(tmp_path_factory.mktemp("iceberg"))


def rows(table):
    return list(zip(*table.select(CURRENT.column_names).to_pydict().values(), strict=True))


def read(data):
    with tables.as_paths(data) as (folder,):
        return rows(pq.read_table(folder))


def test_every_name_of_a_table_gives_its_current_rows(delta, iceberg):
    for data in (delta, [f"delta:{delta}"], deltalake.DeltaTable(delta), iceberg, iceberg.metadata_location):
        assert Counter(read(data)) == Counter(rows(CURRENT))
    assert Counter(read(deltalake.DeltaTable(delta, version=0))) == Counter(rows(week(0)))


def test_the_commands_read_both(cluster, delta, iceberg, tmp_path, monkeypatch):
    monkeypatch.setenv("PYICEBERG_CATALOG__LAKE__URI", iceberg.catalog.properties["uri"])
    fit = run_json(
        "fit", delta, *MODES, "--rank", 2, "--cluster", cluster.config.path, "--out", tmp_path / "r"
    )
    assert fit["total"] == len(CURRENT) and "delta-version-3" in fit["inputs"][0]["path"]
    run("verify", tmp_path / "r", "iceberg:lake.city.taps")


def respell(folder):
    """Gives the table's largest file its names in capitals, as Spark leaves those of a converted table."""
    path = max(folder.rglob("*.parquet"), key=lambda own: own.stat().st_size)
    size, table = path.stat().st_size, pq.ParquetFile(path).read()
    pq.write_table(table.rename_columns([name.upper() for name in table.column_names]), path)
    for log in folder.glob("_delta_log/*.json"):
        log.write_text(log.read_text().replace(f'"size":{size},', f'"size":{path.stat().st_size},'))


def test_a_file_may_spell_the_columns_in_another_case(tmp_path):
    taps = week(0).set_column(3, "fare", pc.binary_join_element_wise(week(0)["fare"], "50% off", ": "))
    deltalake.write_deltalake(folder := tmp_path / "a table", taps, partition_by=["fare"])
    respell(folder)
    assert Counter(read(folder)) == Counter(rows(taps))


@pytest.mark.parametrize("is_respelled", [False, True])
def test_a_deletion_vector_is_applied(tmp_path, is_respelled):
    """`deltalake` deletes by rewriting files, so this commit is written as the protocol describes it."""
    deltalake.write_deltalake(tmp_path, week(0), configuration={"delta.enableDeletionVectors": "true"})
    if is_respelled:
        respell(tmp_path)
    log = tmp_path / "_delta_log"
    (added,) = (each["add"] for each in map(json.loads, (log / f"{0:020}.json").open()) if "add" in each)
    bitmap = struct.pack("<IQI", 1681511377, 1, 0) + pyroaring.BitMap([0, 2]).serialize()
    z85 = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    text = "".join(z85[code - 33] for code in base64.a85encode(bitmap, pad=True).replace(b"z", b"!!!!!"))
    vector = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(bitmap), "cardinality": 2}
    commit = [
        {"remove": {"path": added["path"], "dataChange": True}},
        {"add": added | {"deletionVector": vector}},
    ]
    (log / f"{1:020}.json").write_text("\n".join(map(json.dumps, commit)))
    assert Counter(read(tmp_path)) == Counter(rows(week(0))[1:2] + rows(week(0))[3:])


def test_an_iceberg_folder_is_read_once_it_says_which_version_is_current(tmp_path):
    table, folder = write_iceberg(tmp_path), tmp_path / "city" / "taps"
    with pytest.raises(InputError, match=f"iceberg:CATALOG.*which is {table.metadata_location} unless"):
        elastic_cp.inspect(folder, modes=TAP_MODES)
    (folder / "metadata/version-hint.text").write_text(os.path.basename(table.metadata_location))
    table.append(week(3))
    assert Counter(read(folder)) == Counter(rows(CURRENT))


def test_both_in_object_storage(tmp_path):
    with loopback_bucket(tmp_path):
        server = os.environ["AWS_ENDPOINT_URL"]
        write_delta("s3://lake/delta", aws_endpoint_url=server, aws_allow_http="true")
        settings = {"s3.endpoint": server, "s3.region": "us-east-1", "warehouse": "s3://lake/iceberg"}
        settings |= {"s3.access-key-id": "test", "s3.secret-access-key": "test"}
        for data in ("delta:s3://lake/delta", write_iceberg(tmp_path, **settings).metadata_location):
            assert Counter(read(data)) == Counter(rows(CURRENT))
        with pytest.raises(InputError, match="with delta: before s3://"):
            elastic_cp.inspect("s3://lake/delta")


def test_a_dataset_takes_no_table_whose_rows_it_would_get_again(cluster, delta):
    (dataset := cluster.dataset("taps")).add(week(0), modes=CURRENT.column_names)
    with pytest.raises(InputError, match="a dataset cannot tell which rows"):
        dataset.add(delta)


def test_refusals(delta, tmp_path, monkeypatch):
    pq.write_table(week(0), tmp_path / "more.parquet")
    write_delta(tmp_path / "lost")
    for path in (tmp_path / "lost").glob("fare=pass/*"):
        path.unlink()
    for data, options, cause in [
        (delta / "fare=pass", {}, "the table's own folder"),
        ([delta, tmp_path / "more.parquet"], {}, "and nothing else"),
        (delta, {"key": ["card", "tapped_at"]}, "rows have no order"),
        (tmp_path / "lost", {}, "cannot be read as a table"),
    ]:
        with pytest.raises(InputError, match=cause):
            elastic_cp.inspect(data, modes=TAP_MODES, **options)
    monkeypatch.setitem(sys.modules, "deltalake", None)
    with pytest.raises(InputError, match=r"pip install 'elastic-cp\[delta\]'"):
        elastic_cp.inspect(delta)


@pytest.mark.parametrize("scan", [pl.scan_parquet, duckdb.read_parquet, pyarrow.dataset.dataset])
def test_a_lazy_frame_keeps_its_order_over_several_files(scan, tmp_path, monkeypatch):
    pq.write_table(CURRENT, path := str(tmp_path / "taps.parquet"), row_group_size=170)
    monkeypatch.setattr(tables, "_ROWS_A_GROUP", 100)
    monkeypatch.setattr(tables, "_ROWS_A_FILE", 300)
    monkeypatch.delattr(tables, "_write_table")
    assert read(scan(path)) == rows(CURRENT)
    assert elastic_cp.inspect(scan(path), modes=TAP_MODES).rows == len(CURRENT)


def test_a_shallow_clone_names_its_files_by_whole_addresses(tmp_path):
    deltalake.write_deltalake(tmp_path / "the source", week(0))
    log = f"_delta_log/{0:020}.json"
    actions = [json.loads(line) for line in (tmp_path / "the source" / log).read_text().splitlines()]
    for added in (each["add"] for each in actions if "add" in each):
        added["path"] = (tmp_path / "the source" / added["path"]).as_uri()
    (tmp_path / "clone" / log).parent.mkdir(parents=True)
    (tmp_path / "clone" / log).write_text("\n".join(map(json.dumps, actions)))
    assert read(tmp_path / "clone") == rows(week(0))
