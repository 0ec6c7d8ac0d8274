"""Results in object storage. It has no rename, so a result exists from when its `result.json` does.

Nodes write their parts side by side under a hidden prefix. The client then takes any earlier `result.json`
away, has the server copy the parts into place, and writes the new `result.json` last.
journal/object-storage.md has the alternatives.
"""

import contextlib
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from elastic_cp import objects
from elastic_cp.client.results import layout
from elastic_cp.client.scratch import FOREIGN_AGE_S, is_in_scratch, removed_at_death, working_folder
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.resources import work_folder

_CLAIM = "publishing"
_CLAIM_LASTS_S = 1800.0
"""Publishing takes seconds. Only a client that died with its whole machine leaves a claim behind."""
_OWN = re.compile(rf"{layout.FACTORS}/[^/]+/part-\d{{6}}\.parquet|{layout.PREVIOUS}/[^/]+\.parquet")


def check_destination(url: str, overwrite: bool) -> list[str]:
    """The objects of an earlier result, which may be replaced. Anything else there is an InputError."""
    with _explained(url, "cannot write the result", InputError):
        if "/" not in url.removeprefix(objects.SCHEME):
            raise InputError(f"{url} is a whole bucket; name a new prefix inside it")
        if objects.is_object(url):
            raise InputError(f"{url} is an object; choose another place for the result")
        names = [name for name in _names_under(url) if not is_in_scratch(name)]
        if stranger := next((name for name in names if not _is_own(url, name)), None):
            raise InputError(f"{url} holds {stranger}, which is no part of a result; choose another prefix")
    if names and not overwrite:
        what = "a result" if layout.SUMMARY in names else "parts of an unfinished result"
        raise InputError(f"{url} already holds {what}; choose another prefix, or pass --overwrite")
    return names


def check_writable(url: str) -> None:
    with _explained(url, "cannot write the result", InputError), staged_prefix(url):
        pass


@contextlib.contextmanager
def staged_prefix(url: str) -> Iterator[tuple[Path, str]]:
    """A hidden folder of this machine, and a hidden prefix of the same name under the result's."""
    with working_folder(work_folder()) as folder, removed_at_death(hidden := hidden_prefix(url, folder)):
        objects.put(f"{hidden}/{objects.OPEN}", b"")
        try:
            yield folder, hidden
        finally:
            with contextlib.suppress(OSError):  # A later export sweeps what is left.
                objects.delete_under(hidden)


def hidden_prefix(url: str, folder: Path) -> str:
    return f"{url}/{folder.name}"


@contextlib.contextmanager
def staged(url: str, overwrite: bool) -> Iterator[Path]:
    """As for a folder. What is under `result`, here or in the hidden prefix, becomes the result."""
    check_destination(url, overwrite)
    with _explained(url, "cannot write the result", ElasticError), staged_prefix(url) as (folder, hidden):
        (draft := folder / "result").mkdir()
        yield folder
        own = [str(path.relative_to(draft)) for path in draft.rglob("*") if path.is_file()]
        _each(lambda name: objects.put(f"{hidden}/result/{name}", (draft / name).read_bytes()), own)
        _claim(url, hidden)
        _publish(f"{hidden}/result", url, check_destination(url, overwrite))


def _claim(url: str, hidden: str) -> None:
    """Each claims before it looks, so of two racing exports at most one goes on."""
    objects.put(f"{hidden}/{_CLAIM}", b"")
    now = objects.written_at(f"{hidden}/{_CLAIM}") or 0.0
    others = {f"{url}/{name.partition('/')[0]}" for name in _names_under(url) if is_in_scratch(name)}
    for other in others - {hidden}:
        if (claimed := objects.written_at(f"{other}/{_CLAIM}")) and now - claimed < _CLAIM_LASTS_S:
            raise ElasticError(f"{url}: another export is writing there. If it has died, delete {other}")
        if now - (objects.written_at(f"{other}/{objects.OPEN}") or 0.0) > FOREIGN_AGE_S:
            objects.delete_under(other)


def _publish(draft: str, url: str, earlier: Collection[str]) -> None:
    names = set(_names_under(draft))
    parts = names - {layout.SUMMARY}
    if layout.SUMMARY in earlier:
        objects.delete(f"{url}/{layout.SUMMARY}")
    _each(lambda name: objects.delete(f"{url}/{name}"), set(earlier) - parts - {layout.SUMMARY})
    _each(lambda name: objects.copy(f"{draft}/{name}", f"{url}/{name}"), parts)
    if layout.SUMMARY in names:
        objects.copy(f"{draft}/{layout.SUMMARY}", f"{url}/{layout.SUMMARY}")
    else:  # A plain table, such as an assignment, ends with Hadoop's mark.
        objects.put(f"{url}/_SUCCESS", b"")


def put_report(url: str, page: str) -> None:
    with _explained(url, "cannot write", InputError):
        if objects.is_object(url) and not layout.ends_as_report(objects.get(url)):
            raise InputError(f"{url} exists and is not an earlier report; name a new object for the report")
        if _OWN.search(url) or url.endswith(f"/{layout.SUMMARY}"):
            raise InputError(f"{url} is named like a part of a result; name another place for the report")
        objects.put(url, page.encode())


class Mirror:
    """A result's objects as files of this machine. A factor is fetched when it is first needed."""

    def __init__(self, url: str, folder: Path) -> None:
        self._url, self.folder = url, folder
        self._fetched: set[str] = set()
        with _explained(url, "cannot be read", InputError):
            try:
                self._summary = objects.get(f"{url}/{layout.SUMMARY}")
            except FileNotFoundError:
                raise InputError(f"{url} is not a result: it has no {layout.SUMMARY}") from None
        (folder / layout.SUMMARY).write_bytes(self._summary)
        self.fetch(layout.PREVIOUS)

    def fetch(self, within: str) -> None:
        """A replacement begins by removing `result.json`, so parts that it outlasts are its own."""

        def fetch_one(name: str) -> None:
            (target := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(objects.get(f"{self._url}/{name}"))

        if within in self._fetched:
            return
        with _explained(self._url, "cannot be read", InputError), contextlib.suppress(FileNotFoundError):
            names = (f"{within}/{name}" for name in _names_under(f"{self._url}/{within}"))
            _each(fetch_one, [name for name in names if _OWN.fullmatch(name) and ".." not in name.split("/")])
            if objects.get(f"{self._url}/{layout.SUMMARY}") == self._summary:
                self._fetched.add(within)
                return
        raise InputError(f"{self._url} was overwritten after it was opened; open it again")


def _is_own(url: str, name: str) -> bool:
    if name == layout.SUMMARY:
        return layout.modes_of(objects.get(f"{url}/{name}")) is not None
    if name == layout.REPORT:
        return layout.ends_as_report(objects.get(f"{url}/{name}"))
    return _OWN.fullmatch(name) is not None


def _names_under(prefix: str) -> list[str]:
    return sorted(url[len(prefix) + 1 :] for url in objects.sizes_under(prefix))


def _each(request: Callable[[str], None], names: Iterable[str]) -> None:
    with ThreadPoolExecutor(objects.REQUESTS_AT_ONCE) as pool:
        list(pool.map(request, names))


@contextlib.contextmanager
def _explained(url: str, what: str, kind: type[ElasticError]) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise kind(f"{url}: {what}: {error}") from None
