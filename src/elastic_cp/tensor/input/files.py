"""Listing input files, and knowing them again."""

import os
import stat
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import cache, partial
from typing import TypeVar

import xxhash

from elastic_cp import objects
from elastic_cp.errors import InputError, require_utf8
from elastic_cp.tensor.input import lakes
from elastic_cp.tensor.input.access import check_allowed, is_allowed, readable
from elastic_cp.tensor.input.formats import extent
from elastic_cp.tensor.input.formats.lines import BLOCK_BYTES, open_bytes, open_stored
from elastic_cp.tensor.input.formats.partitioned import partitions_in
from elastic_cp.tensor.input.search import Manifest, Search, common_root, unmatched
from elastic_cp.tensor.source import InputFile, InputOptions

A = TypeVar("A")
B = TypeVar("B")

SMALL_BYTES = 1 << 18
"""A file up to this size is read in one call."""
_SAMPLES = 8
_SAMPLE_BYTES = 1 << 12
_END_BYTES = 1 << 16
"""The first and last bytes count in full: they hold the header, or Parquet's statistics."""
_FILES_AT_ONCE = 16
_WAITS_WORTH_THREADS = 5
_SHORT_WAIT_S = 0.05
_ANY_OPTIONS = InputOptions.for_new_job({})


def _ignore(path: str) -> None:
    pass


def list_files(
    patterns: Sequence[str],
    allowed: Sequence[str] | None,
    on_step: Callable[[str], None] = _ignore,
    *,
    on_folder: Callable[[str], None] = _ignore,
    on_manifest: Callable[[Manifest], object] | None = None,
) -> list[InputFile]:
    """The files that the patterns name on this machine. `Search` explains `allowed` and the keywords.

    `on_step` is told which pattern or file is waited for next.
    """
    _, found = list_share(
        patterns, allowed, on_step, slice(None), on_folder=on_folder, on_manifest=on_manifest
    )
    return found


def list_share(
    patterns: Sequence[str],
    allowed: Sequence[str] | None,
    on_step: Callable[[str], None],
    share: slice,
    *,
    on_folder: Callable[[str], None] = _ignore,
    on_manifest: Callable[[Manifest], object] | None = None,
) -> tuple[int, list[InputFile]]:
    """A hash of the names and stamps of all the files, and some of those files."""
    patterns = list(map(objects.absolute, patterns))
    search = Search(allowed, on_folder=on_folder, on_manifest=on_manifest)
    paths, listed = _paths(patterns, search, on_step), []
    lakes.refuse_by_names(paths)
    describe = partial(_describe, root=common_root(patterns), check=allowed_checker(allowed))
    described = _in_threads_if_slow(describe, paths[share])
    with closing(described):
        for path in paths[share]:
            on_step(path)
            listed.append(next(described))
    stamps = [] if share == slice(None) else list(map(_stamp, paths))
    return xxhash.xxh3_64_intdigest(ascii((paths, stamps)).encode()), listed


def _stamp(path: str) -> tuple[int, ...]:
    """Tells a file from a copy that another container on the host has under the same name."""
    if objects.is_url(path):
        return ()
    with readable(path):
        status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns


def _paths(patterns: Sequence[str], search: Search, on_step: Callable[[str], None] = _ignore) -> list[str]:
    found = set()
    for pattern in map(objects.absolute, patterns):
        on_step(pattern)
        for path in search.expand(pattern):
            found.add(path)
            on_step(pattern)
    return sorted(found)


def _in_threads_if_slow(read: Callable[[A], B], files: Sequence[A]) -> Generator[B, None, None]:
    """Threads hide the waits of a cold disk or a network. Over cached files they only fight for the GIL."""
    began, cpu_before = time.monotonic(), time.thread_time()
    for done, file in enumerate(files, 1):
        yield read(file)
        working_s = time.thread_time() - cpu_before
        if time.monotonic() - began > _WAITS_WORTH_THREADS * working_s + _SHORT_WAIT_S:
            with ThreadPoolExecutor(_FILES_AT_ONCE) as pool:
                yield from pool.map(read, files[done:])
            return


def local_files(patterns: Sequence[str]) -> list[InputFile]:
    """For a client: every pattern must name at least one file on this machine."""
    files = list_files(patterns, None)
    _check_matched(patterns, {file.path for file in files})
    return files


def check_present(patterns: Sequence[str]) -> None:
    """As `local_files` does, without opening any file."""
    _check_matched(patterns, set(_paths(patterns, Search(None))))


def _check_matched(patterns: Sequence[str], paths: set[str]) -> None:
    for pattern in patterns:
        if unmatched([objects.absolute(pattern)], paths):
            raise InputError(f"{pattern}: no such file, or no table in it")


def allowed_checker(allowed: Sequence[str] | None) -> Callable[[str], None]:
    """`check_allowed` for many files at one time, which resolves each folder once."""

    @cache
    def holds_only_allowed(folder: str) -> bool:
        return is_allowed(folder, allowed)

    def check(path: str) -> None:
        if allowed is not None and (os.path.islink(path) or not holds_only_allowed(os.path.dirname(path))):
            check_allowed(path, allowed)

    return check


def suspected_twins(files: Iterable[InputFile]) -> list[InputFile]:
    """The files that may be copies of differently named ones. `full_hash` settles it."""
    groups: dict[object, dict[str, InputFile]] = defaultdict(dict)
    for file in files:
        if file.rows:
            groups[file.likeness or file.fingerprint, file.partitions].setdefault(file.path, file)
    return [file for group in groups.values() if len(group) > 1 for file in group.values()]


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


def refuse_twins(hashes: Mapping[InputFile, str]) -> None:
    seen: dict[object, InputFile] = {}
    for file, hashed in hashes.items():
        if (other := seen.setdefault((hashed, file.partitions), file)) != file:
            raise InputError(
                f"{other.path} and {file.path} are the same file under two names, so its entries would "
                "count twice; leave one out, or say --allow-overlap if every row is to count"
            )


@contextmanager
def unchanged(file: InputFile) -> Iterator[None]:
    """Checks the file before and after reading. A change explains any other error, so it comes first."""
    try:
        with readable(file.path), objects.held(file.path):
            _check_unchanged(file)
            yield
    except InputError:
        _check_unchanged(file)
        raise
    _check_unchanged(file)


def small_contents(files: Sequence[InputFile]) -> list[bytes]:
    """All of some files of up to SMALL_BYTES, as they were listed."""

    def content(file: InputFile) -> bytes:
        with readable(file.path):
            *identity, content = _identify(file.path)
        if content is None or identity != [file.size, file.mtime_ns, file.fingerprint]:
            raise _changed(file)
        return content

    return list(_in_threads_if_slow(content, files))


def whole_content(file: InputFile) -> bytes:
    with unchanged(file), open_stored(file.path) as stream:
        return bytes(stream.read())


def _check_unchanged(file: InputFile) -> None:
    """An object is only ever replaced whole, under a new tag, so its content needs no second look."""
    with readable(file.path):
        if objects.is_url(file.path):
            with _opened(file.path) as (size, mtime_ns, _):
                same = (size, mtime_ns) == (file.size, file.mtime_ns)
        else:
            same = _identify(file.path)[:3] == (file.size, file.mtime_ns, file.fingerprint)
    if not same:
        raise _changed(file)


def _changed(file: InputFile) -> InputError:
    return InputError(f"{file.path}: the file changed after the job listed it")


def _describe(path: str, root: str, check: Callable[[str], None]) -> InputFile:
    check(path)
    require_utf8(path)
    with readable(path), objects.held(path):
        size, mtime_ns, fingerprint, content = _identify(path)
        rows, pieces = extent(path, _ANY_OPTIONS, content)
        return InputFile(
            path=path,
            size=size,
            mtime_ns=mtime_ns,
            fingerprint=fingerprint,
            pieces=pieces,
            rows=rows,
            likeness=_likeness(path, content),
            partitions=partitions_in(os.path.dirname(path[len(root) :])),
        )


@contextmanager
def _opened(path: str) -> Iterator[tuple[int, int, Callable[[int, int], bytes]]]:
    """A size, a time, and `pread`. An object's time is in whole seconds, so a hash of its tag stands in."""
    if objects.is_url(path):
        stored = objects.Object(path)
        yield stored.size, xxhash.xxh3_64_intdigest(stored.tag) >> 1, stored.read_at
        return
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        status = os.fstat(descriptor)
        if not stat.S_ISREG(status.st_mode):
            raise InputError(f"{path}: not a regular file; a pipe cannot be read in pieces, so save it first")
        if sys.platform == "linux":  # Reading ahead of a few samples would hold up the listing.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
        yield status.st_size, status.st_mtime_ns, partial(os.pread, descriptor)
    finally:
        os.close(descriptor)


def _identify(path: str) -> tuple[int, int, str, bytes | None]:
    """A file's size, time and fingerprint; and its content, if it is small."""
    with _opened(path) as (size, mtime_ns, read):
        content = read(size + 1, 0) if size <= SMALL_BYTES else None
        spans = [(0, _END_BYTES), (max(0, size - _END_BYTES), _END_BYTES)]
        spans += [(size * sample // _SAMPLES, _SAMPLE_BYTES) for sample in range(1, _SAMPLES)]
        samples = [read(length, at) if content is None else content[at : at + length] for at, length in spans]
    fingerprint = xxhash.xxh3_128_hexdigest(b"".join([size.to_bytes(8, "little"), *samples]))
    return size, mtime_ns, fingerprint, content


def _likeness(path: str, content: bytes | None) -> str:
    """Of the start of the content. Its length is not known without decompressing it all."""
    with open_bytes(path, content) as stream:
        return xxhash.xxh3_128_hexdigest(stream.read(_END_BYTES))
