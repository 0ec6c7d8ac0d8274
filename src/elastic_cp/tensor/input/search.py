"""Which files a user's files, folders and globs name."""

import glob
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from fnmatch import fnmatchcase
from itertools import takewhile

from elastic_cp import objects
from elastic_cp.errors import InputError
from elastic_cp.tensor.input import lakes
from elastic_cp.tensor.input.formats import PLAIN_TEXT, TABLE_SUFFIXES, suffix_of

_NOT_DATA = re.compile(
    r"(?i)(read_?me|licen[cs]e|notes?|notice|changelog|changes|(md5|sha\d+)sums|checksums)"
    r"(\.txt)?|thumbs\.db|~\$.*|manifest|.*\.(csv|txt)\.metadata"
    r"|.*(meta|manifest|schema|config|settings|info|datapackage|stats|summary).*\.(json|xml)"
    r"|.*\.(md|rst|pdf|docx?|html?|png|jpe?g|svg|py|ipynb|r|sql|sh|log|ya?ml|toml|ini|cfg|crc|md5|sha\d+)"
)
"""Notes, scripts and checksums. Any other file in a folder is read or refused."""


class Search:
    """One listing. `allowed` holds the folders that may be read.

    With `by_suffix`, it takes only files with a table's suffix, as readers of the first edition did.
    """

    def __init__(self, allowed: Sequence[str] | None, *, by_suffix: bool = False) -> None:
        self._allowed, self._by_suffix = allowed, by_suffix
        self._plain_folders: set[str] = set()

    def expand(self, pattern: str) -> Iterator[str]:
        if objects.is_url(pattern):
            yield from self.objects_of(pattern)
            return
        for path in self._expand(pattern):
            if not self._by_suffix:
                self._refuse_lakes(os.path.dirname(path))
                yield path
            elif (suffix := suffix_of(path)) in TABLE_SUFFIXES or suffix == suffix_of(pattern) in PLAIN_TEXT:
                yield path

    def objects_of(self, pattern: str) -> dict[str, int]:
        """With their sizes. One listing serves for the glob, the folders and the marks of a lake's table."""
        check_allowed(root := _fixed_part(pattern), self._allowed)
        with readable(pattern):
            listed = objects.sizes_under(root)
            if not listed and root == pattern and objects.is_object(root):
                listed = {root: objects.Object(root).size}
        names: dict[str, set[str]] = defaultdict(set)
        for url in listed:
            while len(url) > len(root):
                url, name = url.rsplit("/", 1)
                names[url].add(name)
        found = {url: size for url, size in listed.items() if matches(pattern, url)}
        for folder in {os.path.dirname(url) for url in found}:
            while folder not in self._plain_folders and is_allowed(folder, self._allowed) and "/" in folder:
                if folder in names:
                    lakes.refuse_lake(folder, names.__contains__, names.__getitem__)
                else:
                    with suppress(OSError):  # The keys may not reach above what was named.
                        lakes.refuse_lake(folder, objects.is_prefix, _objects_in)
                self._plain_folders.add(folder)
                folder = os.path.dirname(folder)
        return found

    def _expand(self, pattern: str) -> Iterator[str]:
        literal = os.path.lexists(pattern)
        if literal and not os.path.isdir(pattern):
            yield pattern
            return
        # Checked before searching, so that an error never reveals a name from outside the allowed folders.
        root = pattern if literal else _fixed_part(pattern)
        if os.path.lexists(root):
            check_allowed(root, self._allowed)
        for found in [pattern] if literal else glob.iglob(pattern, recursive=True):
            if not os.path.isdir(found):
                yield from [found] if matches(pattern, found) else []
            elif _is_reached(pattern, found := found.rstrip(os.sep) or os.sep):
                yield from (path for path in self._walk(found, ()) if _is_data(path, pattern))

    def _walk(self, folder: str, above: tuple[str, ...]) -> Iterator[str]:
        real = os.path.realpath(folder)
        if real in above:
            return
        check_allowed(folder, self._allowed)
        with readable(folder):
            entries = [entry for entry in os.scandir(folder) if not _is_hidden(entry.name)]
        for entry in entries:
            yield from self._walk(entry.path, (*above, real)) if entry.is_dir() else [entry.path]

    def _refuse_lakes(self, folder: str) -> None:
        """Also above what was named, since a glob or one partition has superseded files too."""
        while folder not in self._plain_folders and is_allowed(folder, self._allowed):
            lakes.refuse_lake(folder, os.path.isdir, _names_in)
            self._plain_folders.add(folder)
            if not os.path.ismount(folder):
                folder = os.path.dirname(folder)


def common_root(patterns: Sequence[str]) -> str:
    """The deepest folder that holds all that the patterns name. Folders below it may be partitions."""
    roots = {pattern if os.path.lexists(pattern) else _fixed_part(pattern) for pattern in patterns}
    levels = zip(*(root.split(os.sep) for root in roots), strict=False)
    return os.sep.join(names[0] for names in takewhile(lambda names: len(set(names)) == 1, levels))


def matches(pattern: str, path: str) -> bool:
    """Whether listing `pattern` could have given `path`. It touches no disk."""
    pattern = pattern if objects.is_url(pattern) else os.path.normpath(pattern)
    return pattern == path or (_is_data(path, pattern) and _is_reached(pattern, path))


def matching(patterns: Sequence[str], paths: Iterable[str]) -> list[str]:
    return [path for path in paths if any(matches(pattern, path) for pattern in patterns)]


def is_allowed(path: str, allowed: Sequence[str] | None) -> bool:
    if allowed is None:
        return True
    alike = [folder for folder in allowed if objects.is_url(folder) == objects.is_url(path)]
    if objects.is_url(path):
        return any(objects.is_within(path, prefix) for prefix in alike)
    real = os.path.realpath(path)
    return any(os.path.commonpath([real, folder]) == folder for folder in map(os.path.realpath, alike))


def check_allowed(path: str, allowed: Sequence[str] | None) -> None:
    if not is_allowed(path, allowed):
        folders = ", ".join(allowed or ()) or "none"
        raise InputError(f"{path}: leads outside the data folders that the cluster may read ({folders})")


@contextmanager
def readable(path: str) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise InputError(f"{path}: the file has vanished, or is a broken link") from None
    except OSError as error:
        raise InputError(f"{path}: cannot be read ({error.strerror or error})") from None


def _names_in(folder: str) -> list[str]:
    return os.listdir(folder) if os.access(folder, os.R_OK) else []


def _objects_in(prefix: str) -> list[str]:
    return [url[len(prefix) + 1 :] for url in objects.sizes_under(prefix)]


def _fixed_part(pattern: str) -> str:
    while glob.has_magic(pattern):
        pattern = os.path.dirname(pattern)
    return pattern


def _is_hidden(name: str) -> bool:
    """Hadoop's rule, which spares a partition such as `_day=3`."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def _is_data(path: str, pattern: str) -> bool:
    suffix = suffix_of(path)
    if suffix in TABLE_SUFFIXES or (suffix and suffix == suffix_of(pattern)):
        return True
    return not _NOT_DATA.fullmatch(os.path.basename(path))


def _is_reached(pattern: str, path: str) -> bool:
    readings = (pattern, glob.escape(pattern))
    return any(_leads_to(text.rstrip(os.sep).split(os.sep), path.split(os.sep)) for text in readings)


def _leads_to(pattern: list[str], parts: list[str]) -> bool:
    """Whether the pattern matches the path, or a folder above it."""
    if not pattern:
        return not any(map(_is_hidden, parts))
    if pattern[0] == "**" and _leads_to(pattern[1:], parts):
        return True
    if not parts or (_is_hidden(parts[0]) and parts[0][0] != pattern[0][:1]):
        return False
    return fnmatchcase(parts[0], pattern[0]) and _leads_to(
        pattern if pattern[0] == "**" else pattern[1:], parts[1:]
    )
