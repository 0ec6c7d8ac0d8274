"""Results in object storage, which has no rename.

Nodes write their parts side by side under a hidden prefix. When that holds a whole result, the client marks
it as *placing*, takes any earlier `result.json` away, has the server copy the parts into place, and writes
the new `result.json` last. While there is none, the marked prefix is the result, and nothing deletes it.
journal/object-storage.md has the alternatives.
"""

import contextlib
import contextvars
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from elastic_cp import objects
from elastic_cp.client import scratch
from elastic_cp.client.results import layout
from elastic_cp.errors import ElasticError, InputError, Stalled
from elastic_cp.resources import work_folder

_CLAIM = "publishing"
_PLACING = "placing"
"""Lists the names that the export deletes or writes."""
_CLAIM_LASTS_S = 1800.0
"""Publishing takes seconds. Only a client that died with its whole machine leaves a claim behind."""
_CLEANUP_S = 10.0
_PART = re.compile(rf"{layout.FACTORS}/[^/]+/part-\d{{6}}\.parquet|{layout.PREVIOUS}/[^/]+\.parquet")


def check_destination(url: str, overwrite: bool) -> list[str]:
    """The objects of an earlier result, which may be replaced. Anything else there is an InputError."""
    with _explained(url, "cannot write the result", InputError):
        if "/" not in url.removeprefix(objects.SCHEME):
            raise InputError(f"{url} is a whole bucket; name a new prefix inside it")
        if objects.is_object(url):
            raise InputError(f"{url} is an object; choose another place for the result")
        found = _names_under(url)
        names = [name for name in found if not scratch.is_scratch(name.partition("/")[0])]
        if layout.SUMMARY in names:
            modes = layout.modes_of(objects.get(f"{url}/{layout.SUMMARY}"))
            own = [name for name in names if modes is not None and _is_own(url, name, modes)]
        else:
            marks = [objects.get(f"{hidden}/{_PLACING}") for hidden in _placing(url, found)]
            own = [name for mark in marks for name in msgspec.json.decode(mark, type=list[str])]
        if strangers := sorted(set(names).difference(own)):
            raise InputError(
                f"{url} holds {strangers[0]}, which is no part of a result; choose another prefix"
            )
    if own and not overwrite:
        raise InputError(f"{url} already holds a result; choose another prefix, or pass --overwrite")
    return names


def check_writable(url: str) -> None:
    with _explained(url, "cannot write the result", InputError), staged_prefix(url):
        pass


@contextlib.contextmanager
def staged_prefix(url: str) -> Iterator[tuple[Path, str]]:
    """A hidden folder of this machine, and a hidden prefix of the same name under the result's."""
    with (
        scratch.working_folder(work_folder()) as folder,
        scratch.removed_at_death(hidden := hidden_prefix(url, folder), by=__name__),
    ):
        objects.put(f"{hidden}/{objects.OPEN}", bytes(folder))
        try:
            yield folder, hidden
        finally:
            with contextlib.suppress(OSError, Stalled), objects.patience(_CLEANUP_S):
                discard(hidden)  # A later export sweeps what is left.


def hidden_prefix(url: str, folder: Path) -> str:
    return f"{url}/{folder.name}"


def discard(hidden: str) -> None:
    """Ends an export. Its prefix stays only if it is the one whole result."""
    objects.delete(f"{hidden}/{objects.OPEN}")
    objects.delete(f"{hidden}/{_CLAIM}")
    url = hidden.rpartition("/")[0]
    if not objects.is_object(f"{hidden}/{_PLACING}") or objects.is_object(f"{url}/{layout.SUMMARY}"):
        objects.delete(f"{hidden}/{_PLACING}")
        objects.delete_under(hidden)


@contextlib.contextmanager
def staged(url: str, overwrite: bool) -> Iterator[Path]:
    """As for a folder. What is under `result`, here or in the hidden prefix, becomes the result."""
    check_destination(url, overwrite)
    with _explained(url, "cannot write the result", ElasticError), staged_prefix(url) as (folder, hidden):
        (draft := folder / "result").mkdir()
        yield folder
        own = [str(path.relative_to(draft)) for path in draft.rglob("*") if path.is_file()]
        _each(lambda name: objects.put(f"{hidden}/result/{name}", (draft / name).read_bytes()), own)
        abandoned = _claim(url, hidden, folder)
        _publish(hidden, url, check_destination(url, overwrite))
        with contextlib.suppress(OSError, Stalled):
            _each(discard, abandoned)


def _claim(url: str, hidden: str, folder: Path) -> list[str]:
    """Each claims before it looks, so of two racing exports at most one goes on. Returns the dead ones."""
    objects.put(f"{hidden}/{_CLAIM}", b"")
    now, abandoned = objects.written_at(f"{hidden}/{_CLAIM}") or 0.0, []
    tops = {name.partition("/")[0] for name in _names_under(url)} - {folder.name}
    for other in (f"{url}/{top}" for top in tops if scratch.is_scratch(top)):
        claimed = objects.written_at(claim := f"{other}/{_CLAIM}")
        try:
            has_ended = scratch.has_ended(Path(os.fsdecode(objects.get(f"{other}/{objects.OPEN}"))))
        except FileNotFoundError:
            has_ended = True
        if claimed and now - claimed < _CLAIM_LASTS_S and not has_ended:
            raise ElasticError(f"{url}: another export is writing there. If it has died, delete {claim}")
        if has_ended or now - (objects.written_at(f"{other}/{objects.OPEN}") or 0.0) > scratch.FOREIGN_AGE_S:
            abandoned.append(other)
    return abandoned


def _publish(hidden: str, url: str, earlier: list[str]) -> None:
    names = set(_names_under(draft := f"{hidden}/result"))
    if not objects.is_object(f"{hidden}/{objects.OPEN}"):
        raise ElasticError(f"{url}: something has deleted the parts that were written; export again")
    parts = names - {layout.SUMMARY}
    if layout.SUMMARY in names:
        objects.put(f"{hidden}/{_PLACING}", msgspec.json.encode(sorted(names.union(earlier))))
    objects.delete(f"{url}/{layout.SUMMARY}")
    _each(lambda name: objects.delete(f"{url}/{name}"), set(earlier) - names)
    _each(lambda name: objects.copy(f"{draft}/{name}", f"{url}/{name}"), parts)
    if layout.SUMMARY in names:
        objects.copy(f"{draft}/{layout.SUMMARY}", f"{url}/{layout.SUMMARY}")
    else:  # A plain table, such as an assignment, ends with Hadoop's mark.
        objects.put(f"{url}/_SUCCESS", b"")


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
        with _explained(url, "cannot be read", InputError):
            _, self._summary = _whole_result(url)
        (folder / layout.SUMMARY).write_bytes(self._summary)
        self.fetch(layout.PREVIOUS)

    def fetch(self, within: str) -> None:
        """Parts change only once their `result.json` has gone, so those that it outlasts are its own."""

        def fetch_one(name: str) -> None:
            (target := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(objects.get(f"{home}/{name}"))

        while within not in self._fetched:
            with _explained(self._url, "cannot be read", InputError):
                home, summary = _whole_result(self._url)
                if summary != self._summary:
                    raise InputError(f"{self._url} was overwritten after it was opened; open it again")
                with contextlib.suppress(FileNotFoundError):
                    names = (f"{within}/{name}" for name in _names_under(f"{home}/{within}"))
                    _each(fetch_one, [n for n in names if _PART.fullmatch(n) and ".." not in n.split("/")])
                    if _whole_result(self._url) == (home, summary):
                        self._fetched.add(within)


def _whole_result(url: str) -> tuple[str, bytes]:
    """Where it is at present, and its summary. The last look is for a placing that has just ended."""

    def homes() -> Iterator[str]:
        yield url
        yield from (f"{hidden}/result" for hidden in _placing(url, _names_under(url)))
        yield url

    for home in homes():
        with contextlib.suppress(FileNotFoundError):
            return home, objects.get(f"{home}/{layout.SUMMARY}")
    raise InputError(f"{url} is not a result: it has no {layout.SUMMARY}")


def _placing(url: str, names: list[str]) -> list[str]:
    """The marked prefixes, newest first."""
    marks = (name.partition("/") for name in names)
    found = [f"{url}/{top}" for top, _, rest in marks if rest == _PLACING and scratch.is_scratch(top)]
    return sorted(found, key=lambda hidden: objects.written_at(f"{hidden}/{_PLACING}") or 0.0, reverse=True)


def _is_own(url: str, name: str, modes: list[str]) -> bool:
    if name == layout.REPORT:
        return layout.ends_as_report(objects.get(f"{url}/{name}"))
    return layout.is_own_file(tuple(name.split("/")), modes)


def _names_under(prefix: str) -> list[str]:
    return sorted(url[len(prefix) + 1 :] for url in objects.sizes_under(prefix))


def _each(request: Callable[[str], None], names: Iterable[str]) -> None:
    with ThreadPoolExecutor(objects.REQUESTS_AT_ONCE) as pool:
        try:
            for done in [pool.submit(contextvars.copy_context().run, request, name) for name in names]:
                done.result()
        finally:
            pool.shutdown(cancel_futures=True)


@contextlib.contextmanager
def _explained(url: str, what: str, kind: type[ElasticError]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise kind(f"{url}: {what}: {error}") from None


if __name__ == "__main__":
    discard(sys.argv[1])
