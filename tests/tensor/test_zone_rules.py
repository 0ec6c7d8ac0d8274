"""A job has one set of time zone rules, whatever its machines' systems and packages have."""

import struct
import zoneinfo
from datetime import UTC, datetime

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.tensor.input import zones
from tests.tensor.reading_support import read, write

ZONE = "America/Vancouver"
_HEADER = b"TZif2" + bytes(15) + struct.pack(">6l", 0, 0, 0, 0, 1, 4) + struct.pack(">lBB", -28800, 0, 0)
OLD_RULES = 2 * (_HEADER + b"PST\0") + b"\nPST8PDT,M3.2.0,M11.1.0\n"
"""British Columbia has stayed on UTC-7 since March 2026, which these do not know."""
TIME = datetime(2026, 12, 7, 15, 10, tzinfo=UTC)
OF_A_CLIENT = msgspec.structs.asdict(zones.ZoneRules("2025.2", ZONE, OLD_RULES))
FORMS = ["text", "named", "typed", "int96", "label"]


def hour_in(folder, form, **options):
    """Each form has `TIME`. The hour is Vancouver's."""
    path, modes = folder / "a.parquet", ["card", "time:hour"]
    stamps = pa.array([TIME], pa.timestamp("us", ZONE))
    cells = {"text": ["2026-12-07T15:10:00Z"], "named": [f"2026-12-07 08:10:00 {ZONE}"]}.get(form, stamps)
    with pq.ParquetWriter(
        path,
        (table := pa.table({"card": [1], "time": cells})).schema,
        use_deprecated_int96_timestamps=form == "int96",
        store_schema=form != "int96",
    ) as file:
        file.write_table(table)
        file.add_key_value_metadata({"writer.time.zone": ZONE})
    options |= {"time_format": "%Y-%m-%d %H:%M:%S %Z"} if form == "named" else {}
    (row,) = read(path, modes=["card", "time"] if form == "label" else modes, **options).rows
    return int(row[1][11:13]) if form == "label" else row[1]


@pytest.mark.parametrize("form", FORMS)
def test_the_systems_rules_are_not_consulted(tmp_path, form):
    write(tmp_path / "system" / ZONE, OLD_RULES)
    zoneinfo.reset_tzpath([tmp_path / "system"])
    zoneinfo.ZoneInfo.clear_cache()
    try:
        assert hour_in(tmp_path, form, timezone=ZONE) == 8
        assert hour_in(tmp_path, "named", timezone="UTC") == 15
    finally:
        zoneinfo.reset_tzpath()
        zoneinfo.ZoneInfo.clear_cache()


@pytest.mark.parametrize("form", [form for form in FORMS if form != "named"])
def test_a_node_goes_by_its_clients_rules(tmp_path, form):
    assert hour_in(tmp_path, form, timezone=ZONE, zone_rules=OF_A_CLIENT) == 7


@pytest.mark.parametrize("form", ["named", "int96", "label"])
def test_another_zone_needs_the_clients_release(tmp_path, form):
    rules = msgspec.structs.asdict(zones.rules_for("UTC"))
    assert hour_in(tmp_path, form, timezone="UTC", zone_rules=rules) == (15 if form == "named" else 8)
    with pytest.raises(InputError, match=f"column 'time'.*tzdata 2025.2.*--timezone {ZONE}"):
        hour_in(tmp_path, form, timezone="UTC", zone_rules=rules | {"release": "2025.2"})


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
@pytest.mark.parametrize("zone", ["UTC", "Etc/UTC", "Europe/London", "America/St_Johns", "+05:30", "-0330"])
def test_timestamps_are_spelled_as_arrow_spells_them(unit, zone):
    """Stored labels and keys have that spelling. These zones' past rules are in every release."""
    ticks = np.random.default_rng(0).integers(0, 1_500_000_000 * zones.TICKS_A_SECOND[unit], 300)
    times = pa.array([None, *ticks], pa.int64()).view(pa.timestamp(unit, zone))
    for some in times, times[:1], times[:0], times[7:]:
        assert zones.as_text(some) == some.cast(pa.string())


@pytest.mark.parametrize("name", ["", "localtime", "Europe", "../zones", "/etc/localtime", "leapseconds"])
def test_only_the_packages_zones_exist(name):
    assert zones.zone_named(name, None) is None
