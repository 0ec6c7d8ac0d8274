"""The rules of time zones, of which a job has one set on all its machines.

Rules:
- They come from the package `tzdata`. Neither the system's nor Arrow's are consulted.
- A job carries the rules of its `--timezone`, as its client has them.
- A file may name another zone. Only a machine with the client's release of `tzdata` may read that one.
- A gateway stands in for its client, and refuses the zones in which their releases differ.
"""

import functools
import io
import re
import zlib
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from importlib import resources
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pyarrow as pa
import tzdata

from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_arrow, as_numpy, decoded, text_array

TICKS_A_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_DAY_S = 86400
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_SECONDS = [int(datetime(year, 1, 1, tzinfo=UTC).timestamp()) for year in (2, 9999)]
_NAME = re.compile(r"[\w+-]{1,40}(/[\w+-]{1,40}){0,2}", re.ASCII)
_OFFSET = re.compile(r"([-+])([01]\d|2[0-3]):?([0-5]\d)")
_UNCHANGING = re.compile(r"UTC|GMT|Etc/.*|[-+].*")


class ZoneRules(msgspec.Struct, frozen=True):
    """What a job carries of its client's rules."""

    release: str
    name: str | None = None
    content: bytes = b""
    """That zone's TZif file."""
    disputed: tuple[str, ...] = ()
    """If they are a gateway's: the zones for which its client has other rules."""


def rules_for(name: str | None) -> ZoneRules:
    """Those of this machine, for a job with this `--timezone`."""
    return ZoneRules(tzdata.__version__, name, _installed(name) if name else b"")


def checksums() -> dict[str, int]:
    """Of the rules of each zone on this machine."""
    names = resources.files(tzdata).joinpath("zones").read_text("ascii").split()
    return {name: zlib.crc32(_installed(name)) for name in names}


def disputed_by(theirs: Mapping[str, int]) -> tuple[str, ...]:
    return tuple(name for name, own in checksums().items() if theirs.get(name, own) != own) if theirs else ()


def zone_named(name: str, rules: ZoneRules | None) -> tzinfo | None:
    """None if there is no such zone. Without `rules`, this machine's hold."""
    content = rules.content if rules and rules.name == name else _installed(name)
    return _parsed(content) if content else None


def disagreement(name: str, rules: ZoneRules | None) -> str | None:
    """Why this machine may not read times in that zone."""
    if rules and name in rules.disputed:
        return (
            f"the times are in {name}, for which your tzdata has other rules than the gateway's tzdata "
            f"{rules.release}; run `pip install -U tzdata` here, or have its operator do so for the gateway"
        )
    if not rules or rules.name == name or rules.release == tzdata.__version__ or _UNCHANGING.fullmatch(name):
        return None
    return (
        f"its times are in {name}, whose rules may differ between the client's tzdata {rules.release} and a "
        f"node's {tzdata.__version__}; say --timezone {name} if that is the local zone, which sends the "
        "client's rules along, or install one release of tzdata on all machines"
    )


def offsets(utc_seconds: np.ndarray, zone: tzinfo) -> np.ndarray:
    """Asks the zone twice for each day, and for each minute only on days when the clocks change."""

    def offsets_at(moments: np.ndarray) -> np.ndarray:
        local = ((_EPOCH + timedelta(seconds=moment)).astimezone(zone) for moment in moments.tolist())
        return np.array([(time.utcoffset() or timedelta()).total_seconds() for time in local], np.int64)

    days = utc_seconds // _DAY_S
    first = days.min()
    days -= first
    present = np.flatnonzero(np.bincount(days))
    at_start, at_end = np.zeros((2, present[-1] + 1), np.int64)
    at_start[present] = offsets_at((first + present) * _DAY_S)
    at_end[present] = offsets_at((first + present + 1) * _DAY_S)
    found: np.ndarray = at_start[days]
    if (at_start != at_end).any():
        rows = np.flatnonzero((at_start != at_end)[days])
        minutes, which = np.unique(utc_seconds[rows] // 60, return_inverse=True)
        found[rows] = offsets_at(minutes * 60)[which]
    return found


def zone_of(kind: pa.DataType) -> str | None:
    """That of a type of timestamps."""
    kind = kind.value_type if pa.types.is_dictionary(kind) else kind
    return kind.tz if pa.types.is_timestamp(kind) else None


def on_own_clock(times: pa.Array, rules: ZoneRules | None) -> pa.Array:
    """Timestamps with a zone, as that zone's clock shows them."""
    return _moved(times, _own_offsets(times, rules))


def as_text(cells: pa.Array, rules: ZoneRules | None = None) -> pa.Array:
    """As Arrow casts them. It would spell timestamps with a zone by the system's rules."""
    if not (name := zone_of((cells := decoded(cells)).type)):
        return cells.cast(pa.string())
    distinct, codes = np.unique(own := _own_offsets(cells, rules), return_inverse=True)
    ends = [
        "Z" if name == "UTC" else f"{'-' if each < 0 else '+'}{abs(each) // 3600:02}{abs(each) // 60 % 60:02}"
        for each in distinct.tolist()
    ]
    parts = _moved(cells, own).cast(pa.string()), text_array(ends).take(as_arrow(codes))
    return pc.binary_join_element_wise(*parts, text_array([""])[0])


def _own_offsets(times: pa.Array, rules: ZoneRules | None) -> np.ndarray:
    zone = zone_named(name := times.type.tz, rules)
    if fixed := _OFFSET.fullmatch(name):
        zone = timezone(int(fixed[1] + "1") * timedelta(hours=int(fixed[2]), minutes=int(fixed[3])))
    if zone is None:
        raise pa.ArrowInvalid(f"there is no time zone {name!r}")
    found, ticks = np.zeros(len(times), np.int64), as_numpy(times.view(pa.int64()).drop_null())
    if len(ticks):
        seconds = (ticks // TICKS_A_SECOND[times.type.unit]).clip(*_SECONDS)
        found[as_numpy(times.is_valid())] = offsets(seconds, zone)
    return found


def _moved(times: pa.Array, seconds: np.ndarray) -> pa.Array:
    ticks = pc.add(times.view(pa.int64()), as_arrow(seconds * TICKS_A_SECOND[times.type.unit]))
    return ticks.view(pa.timestamp(times.type.unit))


@functools.lru_cache(1024)
def _installed(name: str) -> bytes:
    """Empty if there is no such zone."""
    with suppress(OSError):
        if _NAME.fullmatch(name):
            content = resources.files(tzdata).joinpath(f"zoneinfo/{name}").read_bytes()
            return content if content.startswith(b"TZif") else b""
    return b""


@functools.lru_cache(1024)
def _parsed(content: bytes) -> ZoneInfo:
    return ZoneInfo.from_file(io.BytesIO(content))
