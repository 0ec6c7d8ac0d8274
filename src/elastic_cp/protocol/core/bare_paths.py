"""Paths as the ledger has them, since any name may be a rider's, such as `C123.parquet`.

A *bare* path has `*` for each name, so it is a glob that matches the path. Only these names stay:
- those of the `known` folders and their parents, which the operator chose and the ledger has anyway;
- *plain* ones, which consist of dates and of the words below. A word that is missing costs a job only its
  file of lists.
"""

import functools
import re

from msgspec.structs import replace

from elastic_cp.tensor.source import InputFile

Known = tuple[str, ...]

_COUNTERS = "year|month|week|day|date|dt|night|hour|part|table"
"""They say what a number counts: time, or the pieces into which a writer has cut one table."""
_WORDS = (
    f"{_COUNTERS}|years|months|weeks|days|monthly|weekly|daily|taps|trips|journeys|rides|counts|entries|"
    "file|feed|tensor|data|input|raw|lake|archive|export|late|corrections|new|old|all|snappy"
)
_FORMATS = "parquet|parq|pq|csv|tsv|tns|sptensor|txt|dat"
_ENDING = rf"(?:\.(?:{_FORMATS}))?(?:\.(?:gz|bz2|zst))?"
_DATE = r"(?:19|20)\d\d(?:-w?[\d*?]{1,2}){1,2}"
_COUNT = r"0{0,2}[\d*?]{1,3}(?!\d)"
"""A larger number may be a card's."""
_DAY = r"(?:19|20)\d\d(?:[01]\d(?:[0-3]\d)?)?"
_WORD = rf"(?>{_DATE}|year[-_]?{_DAY}|(?:{_COUNTERS})[-_]?{_COUNT}|(?:{_WORDS})\*?(?![a-z])|[*?]+)"
_PLAIN = re.compile(
    rf"(?i)(?:{_WORD}(?:[-_.]{_WORD})*)?{_ENDING}|[^=]+=\*|(?:{_COUNTERS})=(?:{_DATE}|{_DAY}|{_COUNT})"
)
_NAME = re.compile(rf"(?is)(?:(?P<column>[^=]+=).*|.*?(?P<ending>{_ENDING}))")
_START = re.compile(r"\w+:(?=//)|(?=/)")
_IN_TEXT = re.compile(
    rf"""(?im)(?<![\w/.*=-])(?:\w+:/)?/(?=\S)
    .*?(?:\.(?:{_FORMATS}|gz|bz2|zst)(?![\w/-]|\.\w)|(?=[:;]\ |,\ (?:line|row)\ \d|$))""",
    re.VERBOSE,
)
"""It ends only where a name hardly goes on, since names may have spaces and commas."""


def bare_name(name: str) -> str:
    """A folder such as `card=123` keeps its column, and a file its format."""
    if _PLAIN.fullmatch(name) or not (parts := _NAME.fullmatch(name)):
        return name
    return f"{parts['column'] or ''}*{parts['ending'] or ''}"


def stored_name(path: str) -> str:
    """Of its upload, which the ledger has too. It keeps the suffixes, by which the readers go."""
    if _PLAIN.fullmatch(name := path.rpartition("/")[2]) and not {*"=*?"} & {*name}:
        return name
    found = re.search(rf"(?i){_ENDING}\Z", name)
    return "input" + (found[0] if found else "")


@functools.lru_cache(1 << 16)
def bare(path: str, known: Known) -> str:
    """What is not absolute is no user's path, but a dataset or a stored file."""
    if not (start := _START.match(path)) or any(f"{own}/".startswith(f"{path}/") for own in known):
        return path
    folder, slash, name = path[start.end() :].rpartition("/")
    return (bare(start[0] + folder, known) if folder else start[0]) + slash + bare_name(name)


def bare_file(file: InputFile, known: Known) -> InputFile:
    if (path := bare(file.path, known)) == file.path:
        return file
    own = ((name, bare_name(f"{name}={label}").partition("=")[2]) for name, label in file.partitions)
    return replace(file, path=path, partitions=tuple(own))


def bare_text(message: str, known: Known) -> str:
    """Where a path's end is in doubt, it loses too much and not too little."""

    def bare_path(found: re.Match[str]) -> str:
        ends = (re.match(rf"{re.escape(own)}(?=[\s,)'\"]|\.\s)", found[0]) for own in known)
        if folder := next(filter(None, ends), None):
            return folder[0] + bare_text(found[0][folder.end() :], known)
        return bare(found[0], known)

    return _IN_TEXT.sub(bare_path, message) if "/" in message else message
