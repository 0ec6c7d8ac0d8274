"""Which files a user's files, folders and globs name."""

import glob
import json
import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import nullcontext, suppress
from fnmatch import fnmatchcase
from functools import cache
from itertools import takewhile
from pathlib import Path

from elastic_cp import objects
from elastic_cp.errors import InputError, require_utf8
from elastic_cp.tensor.input import lakes
from elastic_cp.tensor.input.access import (
    check_allowed,
    entries,
    exists,
    is_allowed,
    is_folder,
    is_within,
    readable,
)
from elastic_cp.tensor.input.formats import TABLE_SUFFIXES, suffix_of

MANIFEST = "_manifest.json"
Manifest = tuple[str, bytes]
"""The path and the content of one. manifests.py explains them."""

_NOT_DATA = re.compile(
    r"(?i)(read_?me|licen[cs]e|notes?|notice|changelog|changes|(md5|sha\d+)sums|checksums)"
    r"(\.txt)?|thumbs\.db|~\$.*|manifest|.*\.(csv|txt)\.metadata"
    r"|.*(meta|manifest|schema|config|settings|info|datapackage|stats|summary).*\.(json|xml)"
    r"|.*\.(md|rst|pdf|docx?|html?|png|jpe?g|svg|py|ipynb|r|sql|sh|log|ya?ml|toml|ini|cfg|crc|md5|sha\d+)"
)
"""Notes, scripts and checksums. Any other file in a folder is read or refused."""


class Search:
    """One listing. `allowed` holds the folders that may be read.

    `on_folder` is told each folder in which it looks for files, by the name that led there.
    `on_manifest` is given each manifest that may speak of those files.
    """

    def __init__(
        self,
        allowed: Sequence[str] | None,
        *,
        on_folder: Callable[[str], object] = str,
        on_manifest: Callable[[Manifest], object] | None = None,
    ) -> None:
        self._allowed = allowed
        self._plain_folders: set[str] = set()
        self._real = cache(os.path.realpath)
        self._on_folder, self._on_manifest = on_folder, on_manifest
        self._asked_for_manifest: set[str] = set()
        self._listed_folders: dict[str, set[str]] = {}
        self._commits = lakes.Commits(_names_in, _content)

    def expand(self, pattern: str) -> Iterator[str]:
        if objects.is_url(pattern):
            yield from self.objects_of(pattern)
            return
        linked = []
        for path in self._expand(pattern):
            if (real := self._refuse_superseded(path)) != path:
                linked.append(real)
            yield path
        lakes.refuse_by_names(linked)

    def objects_of(self, pattern: str) -> dict[str, int]:
        """With their sizes. One listing serves for the glob, the folders and the marks of a lake's table."""
        check_allowed(root := fixed_part(pattern), self._allowed)
        with readable(pattern):
            listed = _under_or_at(root) if root == pattern else _under(root, pattern)
        names: dict[str, set[str]] = defaultdict(set)
        for url in listed:
            while len(url) > len(root):
                url, name = url.rsplit("/", 1)
                names[url].add(name)
        named = pattern  # As on a disk, the part that exists as it is written has no wildcard.
        while len(named) > len(root) and named not in names and named not in listed:
            named = os.path.dirname(named)
        found = {url: size for url, size in listed.items() if is_within(url, named) and matches(pattern, url)}
        for url in (url for url in found.keys() & names if found[url]):
            if any(each.startswith(f"{url}/") for each in found):
                raise _both(url)
        for folder in {os.path.dirname(url) for url in found}:
            while folder not in self._plain_folders and is_allowed(folder, self._allowed) and "/" in folder:
                if folder in names:
                    lakes.refuse_lake(folder, names.__contains__, names.__getitem__)
                else:
                    with suppress(OSError):  # The keys may not reach above what was named.
                        lakes.refuse_lake(folder, objects.is_prefix, _objects_in)
                self._plain_folders.add(folder)
                folder = os.path.dirname(folder)

        def beside(folder: str) -> Collection[str]:
            if folder not in names:
                with suppress(OSError):
                    return _objects_in(folder)
            return names[folder]

        for folder in (folder for folder, inside in names.items() if MANIFEST in inside):
            if _is_reached(named, folder) or is_within(named, folder):
                self._take_manifest(folder, lambda _: True)
        self._take_manifests_above(root, _is_object, is_file=root in found)
        commits = lakes.Commits(beside, _content)
        for url in found:
            commits.check(url)
        return found

    def _expand(self, pattern: str) -> Iterator[str]:
        root = fixed_part(pattern)
        if not exists(root):
            return
        is_file = root == pattern and not is_folder(root)
        self._take_manifests_above(root, os.path.lexists, is_file=is_file)
        if is_file:
            yield pattern
            return
        # Checked before searching, so that an error never reveals a name from outside the allowed folders.
        check_allowed(root, self._allowed)
        for found in self._glob(root, [part for part in pattern[len(root) :].split(os.sep) if part], ()):
            if not is_folder(found):
                yield from [found] if matches(pattern, found) else []
            elif _is_reached(pattern, found):
                yield from (path for path in self._walk(found, ()) if _is_data(path, pattern))

    def _glob(self, path: str, parts: list[str], above: tuple[str, ...]) -> Iterator[str]:
        """The `glob` module would pass over whatever it cannot read."""
        if not parts or (parts == ["**"] and is_folder(path)):
            yield path
            return
        part, *rest = parts
        if not is_folder(path):
            if os.path.islink(path) and _is_data(path, ""):  # It may lead to a disk that is not mounted.
                with readable(path):
                    os.stat(path)
            return
        self._on_folder(path)
        self._take_manifest(path, os.path.lexists)
        if not glob.has_magic(part):
            if exists(inner := os.path.join(path, part)):
                yield from self._glob(inner, rest, above)
            return
        if part == "**":
            if (real := os.path.realpath(path)) in above:
                return
            yield from self._glob(path, rest, above)
            rest, above = parts, (*above, real)
        for entry, is_a_folder in entries(path):
            if (not rest or is_a_folder or entry.is_symlink()) and _names(part, entry.name):
                yield from self._glob(entry.path, rest, above)

    def _walk(self, folder: str, above: tuple[str, ...]) -> Iterator[str]:
        real = os.path.realpath(folder)
        if real in above:
            return
        check_allowed(folder, self._allowed)
        self._on_folder(folder)
        self._take_manifest(folder, os.path.lexists)
        for entry, is_a_folder in entries(folder):
            if not _is_hidden(entry.name):
                yield from self._walk(entry.path, (*above, real)) if is_a_folder else [entry.path]

    def _take_manifests_above(self, path: str, is_there: Callable[[str], bool], *, is_file: bool) -> None:
        """An export's manifest describes each of its files and partitions, and each folder that it lists."""

        def may_be_read(manifest: str) -> bool:
            if objects.is_url(manifest):
                return is_allowed(manifest, self._allowed) and is_there(manifest)
            # In this order, since a path outside the data folders resolves them all, and one may hang.
            return is_there(manifest) and is_allowed(manifest, self._allowed)

        while is_file or "=" in os.path.basename(path):
            path, is_file = os.path.dirname(path), False
            self._take_manifest(path, may_be_read)
        folder = path = path.rstrip("/")
        while self._on_manifest and not _is_top(folder):
            folder = os.path.dirname(folder)
            if folder not in self._listed_folders:
                self._listed_folders[folder], manifest = set(), os.path.join(folder, MANIFEST)
                with suppress(InputError):  # What lies above the input need not be open to us.
                    if may_be_read(manifest):
                        self._listed_folders[folder] = _folders_in(_content(manifest))
            if path[len(folder) :].strip("/") in self._listed_folders[folder]:
                self._take_manifest(folder, lambda _: True)

    def _take_manifest(self, folder: str, is_there: Callable[[str], bool]) -> None:
        if self._on_manifest and folder not in self._asked_for_manifest:
            self._asked_for_manifest.add(folder)
            if is_there(path := os.path.join(folder, MANIFEST)):
                check_allowed(path, self._allowed)
                require_utf8(path)
                self._on_manifest((path, _content(path)))

    def _refuse_superseded(self, path: str) -> str:
        """By where the file is named, and by where it lies, which is returned."""
        folder, name = os.path.split(path)
        real = os.path.realpath(path) if os.path.islink(path) else os.path.join(self._real(folder), name)
        if os.path.dirname(real) not in self._plain_folders:
            check_allowed(path, self._allowed)
        self._refuse_lakes(folder)
        self._refuse_lakes(os.path.dirname(real))
        self._commits.check(real)
        return real

    def _refuse_lakes(self, folder: str) -> None:
        """Also above what was named, since a glob or one partition has superseded files too."""
        while folder not in self._plain_folders:
            lakes.refuse_lake(folder, _is_mark, _names_in)
            self._plain_folders.add(folder)
            if not os.path.ismount(folder):
                folder = os.path.dirname(folder)


def common_root(patterns: Sequence[str]) -> str:
    """The deepest folder that holds all that the patterns name. Folders below it may be partitions."""
    roots = set(map(fixed_part, patterns))
    levels = zip(*(root.split(os.sep) for root in roots), strict=False)
    return os.sep.join(names[0] for names in takewhile(lambda names: len(set(names)) == 1, levels))


def matches(pattern: str, path: str) -> bool:
    """Whether listing `pattern` could have given `path`. It touches no disk."""
    pattern = pattern if objects.is_url(pattern) else os.path.normpath(pattern)
    return pattern == path or (_is_data(path, pattern) and _is_reached(pattern, path))


def may_lead_into(pattern: str, folder: str) -> bool:
    """Whether listing `pattern` could give a table in or below `folder`. It touches no disk."""
    parts = pattern.split(os.sep)[: len(folder.split(os.sep))]
    parts = parts[: parts.index("**") + 1] if "**" in parts else parts
    return matches(os.sep.join(parts), os.path.join(folder, "any.parquet"))


def unmatched(patterns: Iterable[str], paths: Collection[str]) -> list[str]:
    """The patterns that none of the paths can have come from."""
    searched = (pattern for pattern in patterns if pattern not in paths)
    return [pattern for pattern in searched if not any(matches(pattern, path) for path in paths)]


def matching(patterns: Sequence[str], paths: Iterable[str]) -> list[str]:
    return [path for path in paths if any(matches(pattern, path) for pattern in patterns)]


def _is_top(folder: str) -> bool:
    if objects.is_url(folder):
        return folder.count("/") <= len("//")
    return folder == os.path.dirname(folder) or os.path.ismount(folder)


def _folders_in(manifest: bytes) -> set[str]:
    """Those on the way to any path in it. It may be cut off, or another tool's."""
    folders = set()
    for text in re.findall(rb'"(?:[^"\\]|\\.)*"', manifest):
        with suppress(ValueError):
            path = os.path.normpath(json.loads(text)) if b"/" in text else ""
            while (path := os.path.dirname(path)).strip("/") and path not in folders:
                folders.add(path)
    return folders


def _names_in(folder: str) -> list[str]:
    """Of a folder that was not named, which need not be open to us."""
    with readable(folder):
        try:
            return os.listdir(folder)
        except (FileNotFoundError, NotADirectoryError, PermissionError):
            return []


def _is_mark(path: str) -> bool:
    return os.access(os.path.dirname(path), os.X_OK) and is_folder(path)


def _content(path: str) -> bytes:
    with readable(path):
        return objects.get(path) if objects.is_url(path) else Path(path).read_bytes()


def _is_object(url: str) -> bool:
    """The keys may not reach above what was named."""
    with suppress(OSError):
        return objects.is_object(url)
    return False


def _under(prefix: str, pattern: str) -> dict[str, int]:
    return objects.sizes_under(prefix, lambda url: matches(pattern, url))


def _under_or_at(url: str) -> dict[str, int]:
    """A key can name a file and a folder at once. An empty object only stands for the folder."""
    below = _under(url, url)
    has_data = any(matches(url, each) for each in below)
    # The keys may allow listings below the prefix alone.
    with suppress(OSError) if has_data else nullcontext():
        if "/" in url.removeprefix(objects.SCHEME) and objects.is_object(url):
            size = objects.Object(url).size
            if not has_data:
                return {url: size}
            if size:
                raise _both(url)
    return below


def _both(url: str) -> InputError:
    return InputError(
        f"{url}: this is both an object and a prefix with objects of its own. "
        f"Delete the one that is out of date, or name the prefix as '{url}/*'"
    )


def _objects_in(prefix: str) -> list[str]:
    return [url[len(prefix) + 1 :] for url in objects.sizes_under(prefix, lambda _: False)]


def fixed_part(pattern: str) -> str:
    """What comes before the first wildcard. A name that exists as it is written has none."""
    while glob.has_magic(pattern) and (objects.is_url(pattern) or not os.path.lexists(pattern)):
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
    return _leads_to(pattern.rstrip(os.sep).split(os.sep), path.rstrip(os.sep).split(os.sep))


def _leads_to(pattern: list[str], parts: list[str]) -> bool:
    """Whether the pattern matches the path, or a folder above it."""
    if not pattern:
        return not any(map(_is_hidden, parts))
    if pattern[0] == "**" and _leads_to(pattern[1:], parts):
        return True
    if not parts or not _names(pattern[0], parts[0]):
        return False
    return _leads_to(pattern if pattern[0] == "**" else pattern[1:], parts[1:])


def _names(part: str, name: str) -> bool:
    """Whether one level of a pattern stands for the name. A hidden name must be asked for."""
    if _is_hidden(name) and name[0] != part[:1]:
        return False
    return name == part or fnmatchcase(name, part)
