"""The names in a result folder, and which of a folder's files are the result's own. Imports nothing heavy."""

import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

import msgspec

SUMMARY = "result.json"
FACTORS = "factors"
PREVIOUS = "previous"
REPORT = "report.html"
PARTS = "part-*.parquet"

_PART = re.compile(r"part-\d{6}\.parquet")
_REPORT_ENDING = re.compile(rb"Made by elastic-cp [^<]*</p>\s*</main></body>\s*</html>\s*")


class _Stamp(msgspec.Struct):
    software_version: str
    job: str
    modes: list[str]


def modes_in(folder: Path) -> list[str] | None:
    """None unless the folder is a result."""
    try:
        return modes_of((folder / SUMMARY).read_bytes())
    except OSError:
        return None


def modes_of(summary: bytes) -> list[str] | None:
    try:
        return msgspec.json.decode(summary, type=_Stamp).modes
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def is_report(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - 256))
        return ends_as_report(file.read())


def ends_as_report(content: bytes) -> bool:
    return _REPORT_ENDING.search(content) is not None


def strangers(result: Path, modes: list[str], within: Path | None = None) -> Iterator[Path]:
    """Whatever the folder holds, at any depth, that neither an export nor `report` put there."""
    for path in sorted((within or result).iterdir()):
        if path.is_symlink() or not _is_own(path, path.relative_to(result).parts, modes):
            yield path
        elif path.is_dir():
            yield from strangers(result, modes, path)


def _is_own(path: Path, names: tuple[str, ...], modes: list[str]) -> bool:
    if path.is_dir():
        top, *inner = names
        return names in ((FACTORS,), (PREVIOUS,)) or (top == FACTORS and unquote("/".join(inner)) in modes)
    return (path.is_file() and is_report(path)) if names == (REPORT,) else is_own_file(names, modes)


def is_own_file(names: tuple[str, ...], modes: list[str]) -> bool:
    """Whether an export of these modes writes a file at this path within the result."""
    top, *inner = names
    if top == PREVIOUS and len(inner) == 1:
        return inner[0].endswith(".parquet") and unquote(inner[0].removesuffix(".parquet")) in modes
    if top == FACTORS and len(inner) == 2:
        return unquote(inner[0]) in modes and _PART.fullmatch(inner[1]) is not None
    return names == (SUMMARY,)
