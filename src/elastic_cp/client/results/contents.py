"""What a prefix in object storage holds, and which of its objects make a whole result.

`result.json` says so, with the series that ends the names of its parts. While an export has taken it away,
a *mark* does: first for the earlier result, and then for the new one.
"""

import contextlib
import contextvars
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import CancelledError, ThreadPoolExecutor
from typing import TypeVar

import msgspec

from elastic_cp import objects
from elastic_cp.client import scratch
from elastic_cp.client.results import layout
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access import drafts

T = TypeVar("T")
U = TypeVar("U")

MARK = ".elastic-cp-placing"
TOMBSTONE = b"elastic-cp is deleting this object: "


class Contents(msgspec.Struct, frozen=True):
    """The mark is one of these."""

    files: dict[str, str] = {}
    """Those of its whole result, if it has one, each with the object that holds it."""
    held: dict[str, bytes] = {}
    """The summary, and other files of that result whose names are not yet free."""
    own: list[str] = []
    """Every object that an export may delete."""
    marked_by: str = ""
    """The series of the export, so that no two write the same mark."""


def look(url: str) -> tuple[list[str], Contents]:
    """Every object, and what they make. Parts change only while there is a mark and no summary."""
    while True:
        summary, names = content(f"{url}/{layout.SUMMARY}"), names_under(url)
        if summary is not None:
            found = _beside(summary, names)
        elif mark := content(f"{url}/{MARK}"):
            found = msgspec.msgpack.decode(mark, type=Contents)
        else:
            found = _left_in_a_hidden_prefix(url, names)
        own = set(found.own).intersection(names) - {layout.REPORT}
        if found.held and layout.REPORT in names and is_report(content(f"{url}/{layout.REPORT}")):
            own.add(layout.REPORT)
        if content(f"{url}/{layout.SUMMARY}") == summary:
            return names, Contents(found.files, found.held, sorted(own))


def _beside(summary: bytes, names: list[str]) -> Contents:
    if (stamp := layout.stamp_of(summary)) is None:
        return Contents(held={layout.SUMMARY: summary})
    own = [name for name in names if layout.is_own_file(tuple(name.split("/")), stamp)]
    current = [name for name in own if not stamp.series or name == drafts.in_series(name, stamp.series)]
    return Contents(
        {name: name for name in current if name != layout.SUMMARY}, {layout.SUMMARY: summary}, own
    )


def is_report(page: bytes | None) -> bool:
    return page is None or page.startswith(TOMBSTONE) or layout.ends_as_report(page)


def _left_in_a_hidden_prefix(url: str, names: list[str]) -> Contents:
    """Earlier releases copied a result from there, and left it whole if they failed meanwhile."""
    tops = [top for name in names if scratch.is_scratch(top := name.removesuffix("/placing"))]
    if not tops:
        return Contents()
    own = [
        n for top in tops for n in msgspec.json.decode(objects.get(f"{url}/{top}/placing"), type=list[str])
    ]
    home = max(tops, key=lambda top: objects.written_at(f"{url}/{top}/placing") or 0.0) + "/result/"
    files = {name.removeprefix(home): name for name in names if name.startswith(home)}
    return Contents(files, {layout.SUMMARY: objects.get(f"{url}/{home}{layout.SUMMARY}")}, own)


def content(url: str) -> bytes | None:
    try:
        return objects.get(url)
    except FileNotFoundError:
        return None


def names_under(prefix: str) -> list[str]:
    return sorted(url[len(prefix) + 1 :] for url in objects.sizes_under(prefix))


def each(request: Callable[[T], U], items: Iterable[T]) -> list[U]:
    """Side by side. After an error or an interrupt, no request is repeated."""
    has_ended = threading.Event()

    def check() -> None:
        if has_ended.is_set():
            raise CancelledError

    with objects.repeating_while(check), ThreadPoolExecutor(objects.REQUESTS_AT_ONCE) as pool:
        try:
            asked = [pool.submit(contextvars.copy_context().run, request, item) for item in items]
            return [one.result() for one in asked]
        finally:
            has_ended.set()
            pool.shutdown(cancel_futures=True)


@contextlib.contextmanager
def explained(url: str, what: str, kind: type[ElasticError]) -> Iterator[None]:
    try:
        yield
    except (OSError, msgspec.DecodeError) as error:
        raise kind(f"{url}: {what}: {getattr(error, 'strerror', None) or error}") from None
