"""The names in a result folder, and which of a folder's files are the result's own. Imports nothing heavy."""

import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

import msgspec

from elastic_cp.client.scratch import is_scratch
from elastic_cp.cluster.storage import json_files
from elastic_cp.errors import InputError
from elastic_cp.protocol.access.drafts import PART

SUMMARY = "result.json"
FACTORS = "factors"
PREVIOUS = "previous"
FIRST = "%first"
"""After a mode's name in PREVIOUS, which has no bare `%`. Only earlier releases wrote such files."""
SUMS = "sums"
OWN, EARLIER = "own", "earlier"
"""The folders in SUMS: the result's sums, and those that its warm start handed on."""
REPORT = "report.html"
PARTS = "part-*.parquet"
WANTED = "wanted"
"""Beside a draft, the JSON list of the files that nodes say they wrote. It is not published without them."""

_REPORT_ENDING = re.compile(rb"Made by elastic-cp [^<]*</p>\s*</main></body>\s*</html>\s*")


class Replaced(InputError):
    """Another writer has been at a result since it was opened."""

    @staticmethod
    def at(place: object) -> "Replaced":
        return Replaced(f"{place} was overwritten after it was opened; open it again")


class Stamp(msgspec.Struct):
    """The fields of `result.json` that say which files its export wrote."""

    software_version: str
    job: str
    modes: list[str]
    omitted_modes: list[str] = []
    public: list[str] = []
    slice_mode: int | None = None
    warm_start: object = msgspec.UNSET
    series: str | None = None
    """In object storage, what ends the names of its parts."""

    def has_factor(self, mode: str) -> bool:
        return mode in self.modes and mode not in self.omitted_modes

    def has_previous(self, mode: str) -> bool:
        from elastic_cp.tensor.labelling.shown import is_kept_though_long

        if self.warm_start is None or not self.has_factor(mode):
            return False
        return self.modes.index(mode) != self.slice_mode or is_kept_though_long(mode, self.public)


def stamp_in(folder: Path) -> Stamp | None:
    """None unless the folder is a result."""
    try:
        return stamp_of((folder / SUMMARY).read_bytes())
    except OSError:
        return None


def stamp_of(summary: bytes) -> Stamp | None:
    try:
        return msgspec.json.decode(summary, type=Stamp)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def with_series(summary: bytes, series: str) -> bytes:
    fields = msgspec.json.decode(summary, type=dict[str, msgspec.Raw])
    return json_files.encode({**fields, "series": series})


def wanted_in(staging: Path) -> list[str]:
    path = staging / WANTED
    return msgspec.json.decode(path.read_bytes(), type=list[str]) if path.exists() else []


def is_report(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - 256))
        return ends_as_report(file.read())


def ends_as_report(content: bytes) -> bool:
    return _REPORT_ENDING.search(content) is not None


def strangers(result: Path, stamp: Stamp, within: Path | None = None) -> Iterator[Path]:
    """Whatever the folder holds, at any depth, that neither an export nor `report` put there."""
    for path in sorted((within or result).iterdir()):
        if is_scratch(path.name) and not any(each.is_dir() for each in path.glob("*")):  # A report's draft.
            continue
        if path.is_symlink() or not _is_own(path, path.relative_to(result).parts, stamp):
            yield path
        elif path.is_dir():
            yield from strangers(result, stamp, path)


def _is_own(path: Path, names: tuple[str, ...], stamp: Stamp) -> bool:
    if path.is_dir():
        top, *inner = names
        is_factor = top == FACTORS and unquote("/".join(inner)) in stamp.modes
        return is_factor or names in ((FACTORS,), (PREVIOUS,), (SUMS,), (SUMS, OWN), (SUMS, EARLIER))
    return (path.is_file() and is_report(path)) if names == (REPORT,) else is_own_file(names, stamp)


def is_own_file(names: tuple[str, ...], stamp: Stamp) -> bool:
    """Whether such an export writes a file at this path within the result."""
    top, *inner = names
    if top == PREVIOUS and len(inner) == 1:
        return inner[0].endswith(".parquet") and stamp.has_previous(
            unquote(inner[0].removesuffix(".parquet").removesuffix(FIRST))
        )
    if top in (FACTORS, SUMS) and len(inner) == 2:
        part = PART.fullmatch(inner[1])
        is_known = inner[0] in (OWN, EARLIER) if top == SUMS else stamp.has_factor(unquote(inner[0]))
        return bool(part and is_known and (part["series"] or not stamp.series))
    return names == (SUMMARY,)
