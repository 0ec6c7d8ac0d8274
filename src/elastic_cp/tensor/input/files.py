"""Finding input files, and knowing them again."""

import glob
import os
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from fnmatch import fnmatchcase
from itertools import repeat

import xxhash

from elastic_cp.errors import InputError, require_utf8
from elastic_cp.tensor.input.formats import is_table, open_table
from elastic_cp.tensor.input.formats.lines import BLOCK_BYTES, codec_of, open_bytes
from elastic_cp.tensor.source import InputFile

_SAMPLES = 8
_SAMPLE_BYTES = 1 << 12
_END_BYTES = 1 << 16
"""The first and last bytes count in full: they hold the header, or Parquet's statistics."""
_PASSED_OVER = (".", "_")
_FILES_AT_ONCE = 16
"""Describing a file is a few small reads, so a cold listing mostly waits for the disk."""


def _ignore(path: str) -> None:
    pass


def list_files(
    patterns: Sequence[str], allowed: Sequence[str] | None, on_step: Callable[[str], None] = _ignore
) -> list[InputFile]:
    """The files that the patterns name on this machine. `allowed` holds the folders that may be read.

    `on_step` is told which pattern or file is waited for next.
    """
    found = set()
    for pattern in map(os.path.abspath, patterns):
        on_step(pattern)
        for path in _expand(pattern, allowed):
            found.add(path)
            on_step(pattern)
    paths, listed = sorted(found), []
    with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
        described = (map if len(paths) < _FILES_AT_ONCE else pool.map)(_describe, paths, repeat(allowed))
        for path in paths:
            on_step(path)
            listed.append(next(described))
    return listed


def local_files(patterns: Sequence[str]) -> list[InputFile]:
    """For a client: every pattern must name at least one file on this machine."""
    files = list_files(patterns, None)
    for pattern in patterns:
        if not any(matches(os.path.abspath(pattern), file.path) for file in files):
            raise InputError(f"{pattern}: no such file, or no table in it")
    return files


def matches(pattern: str, path: str) -> bool:
    """Whether listing `pattern` could have given `path`. It touches no disk."""
    pattern = os.path.normpath(pattern)
    if pattern == path:
        return True
    parts = path.split(os.sep)
    readings = (pattern, glob.escape(pattern))
    return is_table(path, pattern) and any(
        _leads_to(text.rstrip(os.sep).split(os.sep), parts) for text in readings
    )


def matching(patterns: Sequence[str], paths: Iterable[str]) -> list[str]:
    return [path for path in paths if any(matches(pattern, path) for pattern in patterns)]


def suspected_twins(files: Iterable[InputFile]) -> list[list[InputFile]]:
    """Groups of differently named files that may be copies. `full_hash` settles it."""
    groups: dict[str, dict[str, InputFile]] = defaultdict(dict)
    for file in files:
        if file.rows:
            groups[file.likeness or file.fingerprint].setdefault(file.path, file)
    return [list(group.values()) for group in groups.values() if len(group) > 1]


def full_hash(
    file: InputFile, allowed: Sequence[str] | None, on_step: Callable[[str], None] = _ignore
) -> str:
    """Of the whole content, decompressed, so that `a.csv` and `a.csv.gz` agree."""
    check_allowed(file.path, allowed)
    digest = xxhash.xxh3_128()
    with unchanged(file), open_bytes(file.path) as stream:
        while block := stream.read(BLOCK_BYTES):
            digest.update(block)
            on_step(file.path)
    return digest.hexdigest()


def twins_error(a: InputFile, b: InputFile) -> InputError:
    return InputError(
        f"{a.path} and {b.path} are the same file under two names, so its entries would count twice; "
        "leave one out"
    )


@contextmanager
def unchanged(file: InputFile) -> Iterator[None]:
    """Checks the file before and after reading. A change explains any other error, so it comes first."""
    _check_unchanged(file)
    try:
        with _readable(file.path):
            yield
    except InputError:
        _check_unchanged(file)
        raise
    _check_unchanged(file)


def _check_unchanged(file: InputFile) -> None:
    with _readable(file.path):
        status = os.stat(file.path)
        same = (status.st_size, status.st_mtime_ns) == (file.size, file.mtime_ns)
        if not same or _fingerprint(file.path, file.size) != file.fingerprint:
            raise InputError(f"{file.path}: the file changed after the job listed it")


@contextmanager
def _readable(path: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise InputError(f"{path}: the file has vanished, or is a broken link") from None
    except OSError as error:
        raise InputError(f"{path}: cannot be read ({error.strerror or error})") from None


def _expand(pattern: str, allowed: Sequence[str] | None) -> Iterator[str]:
    literal = os.path.lexists(pattern)
    if literal and not os.path.isdir(pattern):
        yield pattern
        return
    # Checked before searching, so that an error never reveals a name from outside the allowed folders.
    root = pattern
    while not literal and glob.escape(root) != root:
        root = os.path.dirname(root)
    if os.path.lexists(root):
        check_allowed(root, allowed)
    for found in [pattern] if literal else glob.iglob(pattern, recursive=True):
        for path in _walk(found.rstrip(os.sep) or os.sep, allowed, ()):
            if matches(pattern, path):
                yield path


def _walk(path: str, allowed: Sequence[str] | None, above: tuple[str, ...]) -> Iterator[str]:
    if not os.path.isdir(path):
        yield path
        return
    real = os.path.realpath(path)
    if real in above:
        return
    check_allowed(path, allowed)
    with _readable(path):
        names = os.listdir(path)
    for name in names:
        if not name.startswith(_PASSED_OVER):
            yield from _walk(os.path.join(path, name), allowed, (*above, real))


def _leads_to(pattern: list[str], parts: list[str]) -> bool:
    """Whether the pattern matches the path, or a folder above it."""
    if not pattern:
        return not any(part.startswith(_PASSED_OVER) for part in parts)
    if pattern[0] == "**" and _leads_to(pattern[1:], parts):
        return True
    if not parts or (parts[0].startswith(_PASSED_OVER) and parts[0][0] != pattern[0][:1]):
        return False
    return fnmatchcase(parts[0], pattern[0]) and _leads_to(
        pattern if pattern[0] == "**" else pattern[1:], parts[1:]
    )


def check_allowed(path: str, allowed: Sequence[str] | None) -> None:
    if allowed is None:
        return
    real = os.path.realpath(path)
    if not any(os.path.commonpath([real, folder]) == folder for folder in map(os.path.realpath, allowed)):
        folders = ", ".join(allowed) or "none"
        raise InputError(f"{path}: leads outside the data folders that the cluster may read ({folders})")


def _describe(path: str, allowed: Sequence[str] | None) -> InputFile:
    check_allowed(path, allowed)
    require_utf8(path)
    with _readable(path):
        status = os.stat(path)
        if not os.path.isfile(path):
            raise InputError(f"{path}: not a regular file; a pipe cannot be read in pieces, so save it first")
        fingerprint = _fingerprint(path, status.st_size)
        table = open_table(path)
        return InputFile(
            path=path,
            size=status.st_size,
            mtime_ns=status.st_mtime_ns,
            fingerprint=fingerprint,
            pieces=table.pieces,
            rows=table.rows,
            likeness=_likeness(path, status.st_size),
        )


def _fingerprint(path: str, size: int) -> str:
    spans = [(0, _END_BYTES), (max(0, size - _END_BYTES), _END_BYTES)]
    spans += [(size * sample // _SAMPLES, _SAMPLE_BYTES) for sample in range(1, _SAMPLES)]
    digest = xxhash.xxh3_128(size.to_bytes(8, "little"))
    with open(path, "rb", buffering=0) as file:
        for offset, length in spans:
            digest.update(os.pread(file.fileno(), length, offset))
    return digest.hexdigest()


def _likeness(path: str, size: int) -> str:
    """The start of the content and its length modulo 2^32, which a gzip file keeps in its last bytes."""
    with open_bytes(path) as stream:
        start = xxhash.xxh3_128_hexdigest(stream.read(_END_BYTES))
    if codec_of(path) == "gzip" and size >= 4:
        with open(path, "rb") as file:
            size = int.from_bytes(os.pread(file.fileno(), 4, size - 4), "little")
    return f"{start}-{size % 2**32}"
