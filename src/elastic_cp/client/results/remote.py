"""Results in object storage, which has no rename.

Parts are written as drafts, which nobody sees. The client then takes any earlier `result.json` away,
completes the drafts beside the earlier parts, deletes those, and writes the new `result.json` last. While
there is none, a *mark* says which objects make a whole result: first the earlier one, and then the new one.
journal/object-storage.md has the alternatives.
"""

import contextlib
import contextvars
import re
import shutil
import string
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec

from elastic_cp import objects
from elastic_cp.client import scratch
from elastic_cp.client.results import layout
from elastic_cp.errors import ElasticError, InputError, Stalled
from elastic_cp.protocol.access import drafts
from elastic_cp.resources import work_folder

T = TypeVar("T")
U = TypeVar("U")

_CLAIM = "publishing"
_MARK = ".elastic-cp-placing"
_CLAIM_LASTS_S = 1800.0
"""Publishing takes seconds. Only a client that died with its whole machine leaves a claim behind."""
_CLEANUP_S = 10.0
_PART = re.compile(rf"{layout.FACTORS}/[^/]+/part-\d{{6}}\.parquet|{layout.PREVIOUS}/[^/]+\.parquet")


class _Contents(msgspec.Struct, frozen=True):
    """What a prefix holds. The mark is one of these."""

    files: dict[str, str] = {}
    """Those of its whole result, if it has one, each with the object that holds it."""
    held: dict[str, bytes] = {}
    """The summary, and other files of that result whose names are not yet free."""
    own: list[str] = []
    """Every object that an export may delete."""

    @property
    def series(self) -> set[str]:
        return {digit for name in self.files for digit in drafts.SERIES.findall(name)}


def check_destination(url: str, overwrite: bool) -> _Contents:
    """An earlier result may be replaced. Anything else there is an InputError."""
    with _explained(url, "cannot write the result", InputError):
        if "/" not in url.removeprefix(objects.SCHEME):
            raise InputError(f"{url} is a whole bucket; name a new prefix inside it")
        if objects.is_object(url):
            raise InputError(f"{url} is an object; choose another place for the result")
        names, found = _look(url)
        for name in sorted(set(names).difference(found.own, [_MARK])):
            if not scratch.is_scratch(name.partition("/")[0]):
                raise InputError(f"{url} holds {name}, which is no part of a result; choose another prefix")
    if found.held and not overwrite:
        raise InputError(f"{url} already holds a result; choose another prefix, or pass --overwrite")
    return found


def check_writable(url: str) -> None:
    with _explained(url, "cannot write the result", InputError), _opened(url, "0"):
        pass


@contextlib.contextmanager
def _opened(url: str, series: str) -> Iterator[tuple[Path, str]]:
    """A hidden folder of this machine, and a hidden prefix of the same name under the result's."""
    with (
        scratch.working_folder(work_folder()) as folder,
        scratch.removed_at_death(hidden := hidden_prefix(url, folder), by=__name__),
    ):
        opening = drafts.Opening(series, scratch.whereabouts(folder))
        objects.put(f"{hidden}/{drafts.OPEN}", msgspec.json.encode(opening))
        try:
            yield folder, hidden
        finally:
            with contextlib.suppress(OSError, Stalled), objects.patience(_CLEANUP_S):
                discard(hidden)  # A later export sweeps what is left.


def hidden_prefix(url: str, folder: Path) -> str:
    return f"{url}/{folder.name}"


def discard(hidden: str) -> None:
    """Ends an export, and deletes the drafts that it has not completed."""

    def delete(name: str) -> None:
        if name.startswith(f"{drafts.NOTES}/"):
            with contextlib.suppress(FileNotFoundError):
                drafts.read(f"{hidden}/{name}").abort(hidden.rpartition("/")[0])
        objects.delete(f"{hidden}/{name}")

    objects.delete(f"{hidden}/{drafts.OPEN}")
    _each(delete, _names_under(hidden))


@contextlib.contextmanager
def staged(url: str, overwrite: bool) -> Iterator[Path]:
    """As for a folder. What is under `result`, and the nodes' drafts, become the result."""
    series = min(set(string.digits) - check_destination(url, overwrite).series, default="0")
    with _explained(url, "cannot write the result", ElasticError), _opened(url, series) as (folder, hidden):
        (root := folder / "result").mkdir()
        yield folder
        paths = {str(path.relative_to(root)): path for path in root.rglob("*") if path.is_file()}
        parts = [name for name in paths if name.split("/")[0] not in (layout.SUMMARY, layout.PREVIOUS)]
        _each(lambda name: drafts.write(hidden, name, paths.pop(name).read_bytes()), parts)
        abandoned = _claim(url, hidden)
        if series in (earlier := check_destination(url, overwrite)).series:
            raise ElasticError(f"{url}: another export has just written there")
        _publish(url, hidden, earlier, {name: path.read_bytes() for name, path in paths.items()})
        with contextlib.suppress(OSError, Stalled):
            objects.delete(f"{url}/{_MARK}")
            _each(discard, abandoned)


def _claim(url: str, hidden: str) -> list[str]:
    """Each claims before it looks, so of two racing exports at most one goes on. Returns the dead ones."""
    objects.put(f"{hidden}/{_CLAIM}", b"")
    now, abandoned = objects.written_at(f"{hidden}/{_CLAIM}") or 0.0, []
    tops = {name.partition("/")[0] for name in _names_under(url)}
    for other in {f"{url}/{top}" for top in tops if scratch.is_scratch(top)} - {hidden}:
        claimed, opened = objects.written_at(claim := f"{other}/{_CLAIM}"), f"{other}/{drafts.OPEN}"
        try:
            has_ended = scratch.has_ended(
                msgspec.json.decode(objects.get(opened), type=drafts.Opening).folder
            )
        except (FileNotFoundError, msgspec.DecodeError) as error:
            has_ended = isinstance(error, FileNotFoundError)
        if claimed and now - claimed < _CLAIM_LASTS_S and not has_ended:
            raise ElasticError(f"{url}: another export is writing there. If it has died, delete {claim}")
        if has_ended or now - (objects.written_at(opened) or 0.0) > scratch.FOREIGN_AGE_S:
            abandoned.append(other)
    return abandoned


def _publish(url: str, hidden: str, earlier: _Contents, others: dict[str, bytes]) -> None:
    """`others` are the files whose names are the same in every result."""

    def mark(files: dict[str, str], held: dict[str, bytes]) -> None:
        objects.put(f"{url}/{_MARK}", msgspec.msgpack.encode(_Contents(files, held, own)))

    def put(name: str) -> None:
        objects.put(f"{url}/{name}", others[name])

    def delete(names: set[str]) -> None:
        _each(lambda name: objects.delete(f"{url}/{name}"), names)

    notes = _each(drafts.read, objects.sizes_under(f"{hidden}/{drafts.NOTES}"))
    parts, kept = {each.name: each for each in notes if each.tags}, set(earlier.files.values())
    if not objects.is_object(f"{hidden}/{drafts.OPEN}"):
        raise ElasticError(f"{url}: something has deleted the parts that were written; export again")
    own = sorted({*earlier.own, *parts, *others})
    mark(earlier.files, earlier.held)
    objects.delete(f"{url}/{layout.SUMMARY}")
    delete(set(earlier.own) - kept)
    _each(lambda part: part.complete(url), parts.values())
    if layout.SUMMARY not in others:  # A plain table, such as an assignment, ends with Hadoop's mark.
        objects.put(f"{url}/_SUCCESS", b"")
        return
    held = {name: data for name, data in others.items() if name in kept or name == layout.SUMMARY}
    _each(put, others.keys() - held)
    mark({name: name for name in (*parts, *others) if name not in held}, held)
    delete(kept)
    _each(put, held.keys() - {layout.SUMMARY})
    put(layout.SUMMARY)


def put_report(url: str, page: str) -> None:
    with _explained(url, "cannot write", InputError):
        if objects.is_object(url) and not layout.ends_as_report(objects.get(url)):
            raise InputError(f"{url} exists and is not an earlier report; name a new object for the report")
        if _PART.search(url) or url.endswith(f"/{layout.SUMMARY}"):
            raise InputError(f"{url} is named like a part of a result; name another place for the report")
        objects.put(url, page.encode())


class Mirror:
    """A result's objects as files of this machine. A factor is fetched when it is first needed."""

    def __init__(self, url: str, folder: Path) -> None:
        self._url, self.folder = url, folder
        self._fetched: set[str] = set()
        self._found = self._whole()
        (folder / layout.SUMMARY).write_bytes(self._found.held[layout.SUMMARY])
        self.fetch(layout.PREVIOUS)

    def fetch(self, within: str) -> None:
        """What was fetched between two like looks is of one result."""

        def fetch_one(name: str) -> None:
            (target := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(before.held.get(name) or objects.get(f"{self._url}/{before.files[name]}"))

        while within not in self._fetched:
            before = self._found
            names = [n for n in (*before.files, *before.held) if n.startswith(f"{within}/")]
            if not names and within == layout.PREVIOUS:
                return
            shutil.rmtree(self.folder / within, ignore_errors=True)
            with _explained(self._url, "cannot be read", InputError):
                try:
                    _each(fetch_one, [n for n in names if _PART.fullmatch(n) and ".." not in n.split("/")])
                except FileNotFoundError:
                    if self._is_still(before):
                        raise
                else:
                    self._fetched |= {within} if self._is_still(before) else set()

    def _is_still(self, before: _Contents) -> bool:
        if (found := self._whole()).held[layout.SUMMARY] != before.held[layout.SUMMARY]:
            raise InputError(f"{self._url} was overwritten after it was opened; open it again")
        self._found = found
        return (found.files, found.held) == (before.files, before.held)

    def _whole(self) -> _Contents:
        with _explained(self._url, "cannot be read", InputError):
            if not (found := _look(self._url)[1]).held:
                raise InputError(f"{self._url} is not a result: it has no {layout.SUMMARY}")
        return found


def _look(url: str) -> tuple[list[str], _Contents]:
    """Every object, and what they make. Parts change only while there is a mark and no summary."""
    while True:
        summary, names = _content(f"{url}/{layout.SUMMARY}"), _names_under(url)
        if summary is not None:
            modes = layout.modes_of(summary)
            own = [name for name in names if modes is not None and _is_own(url, name, modes)]
            files = {name: name for name in own if _PART.fullmatch(name)}
            found = _Contents(files, {layout.SUMMARY: summary}, own)
        elif mark := _content(f"{url}/{_MARK}"):
            found = msgspec.msgpack.decode(mark, type=_Contents)
        else:
            found = _left_in_a_hidden_prefix(url, names)
        if _content(f"{url}/{layout.SUMMARY}") == summary:
            return names, found


def _left_in_a_hidden_prefix(url: str, names: list[str]) -> _Contents:
    """Earlier releases copied a result from there, and left it whole if they failed meanwhile."""
    tops = [top for name in names if scratch.is_scratch(top := name.removesuffix("/placing"))]
    if not tops:
        return _Contents()
    own = [
        n for top in tops for n in msgspec.json.decode(objects.get(f"{url}/{top}/placing"), type=list[str])
    ]
    home = max(tops, key=lambda top: objects.written_at(f"{url}/{top}/placing") or 0.0) + "/result/"
    files = {name.removeprefix(home): name for name in names if name.startswith(home)}
    return _Contents(files, {layout.SUMMARY: objects.get(f"{url}/{home}{layout.SUMMARY}")}, own)


def _content(url: str) -> bytes | None:
    try:
        return objects.get(url)
    except FileNotFoundError:
        return None


def _is_own(url: str, name: str, modes: list[str]) -> bool:
    if name == layout.REPORT:
        return layout.ends_as_report(_content(f"{url}/{name}") or b"")
    return layout.is_own_file(tuple(name.split("/")), modes)


def _names_under(prefix: str) -> list[str]:
    return sorted(url[len(prefix) + 1 :] for url in objects.sizes_under(prefix))


def _each(request: Callable[[T], U], items: Iterable[T]) -> list[U]:
    with ThreadPoolExecutor(objects.REQUESTS_AT_ONCE) as pool:
        try:
            asked = [pool.submit(contextvars.copy_context().run, request, item) for item in items]
            return [each.result() for each in asked]
        finally:
            pool.shutdown(cancel_futures=True)


@contextlib.contextmanager
def _explained(url: str, what: str, kind: type[ElasticError]) -> Iterator[None]:
    try:
        yield
    except (OSError, msgspec.DecodeError) as error:
        raise kind(f"{url}: {what}: {getattr(error, 'strerror', None) or error}") from None


if __name__ == "__main__":
    discard(sys.argv[1])
