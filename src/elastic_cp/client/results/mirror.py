"""A result's objects as files of this machine. Threads and forked processes may share them."""

import os
import tempfile
import threading
import weakref
from pathlib import Path

from elastic_cp import objects
from elastic_cp.client.results import layout
from elastic_cp.client.results.contents import Contents, content, each, explained, look
from elastic_cp.errors import InputError

_turns: "weakref.WeakValueDictionary[tuple[int, Path], threading.Lock]" = weakref.WeakValueDictionary()
"""Only so that threads do not fetch the same twice."""


class Mirror:
    """A factor is fetched when it is first needed, and its folder appears whole."""

    def __init__(self, url: str, folder: Path) -> None:
        self._url, self.folder = url, folder
        self._found = self._whole()
        (folder / layout.SUMMARY).write_bytes(self._found.held[layout.SUMMARY])
        if self._names(self._found, layout.PREVIOUS):
            self.fetch(layout.PREVIOUS)

    def fetch(self, within: str) -> None:
        target = self.folder / within
        with _turns.setdefault((os.getpid(), target), threading.Lock()):
            while not target.exists():
                with (
                    explained(self._url, "cannot be read", InputError),
                    tempfile.TemporaryDirectory(dir=self.folder) as private,
                ):
                    (draft := Path(private, "draft")).mkdir()
                    if self._fetched(within, draft):
                        _put_in_place(draft, target)

    def check_unchanged(self) -> None:
        with explained(self._url, "cannot be read", InputError):
            if content(f"{self._url}/{layout.SUMMARY}") != self._found.held[layout.SUMMARY]:
                self._looked_again()

    def _looked_again(self) -> Contents:
        if (found := self._whole()).held[layout.SUMMARY] != self._found.held[layout.SUMMARY]:
            raise layout.Replaced.at(self._url)
        self._found = found
        return found

    def _fetched(self, within: str, draft: Path) -> bool:
        """What was fetched between two like looks is of one result."""
        before = self._found

        def fetch_one(name: str) -> None:
            data = before.held.get(name) or objects.get(f"{self._url}/{before.files[name]}")
            (draft / name.rpartition("/")[2]).write_bytes(data)

        def is_still() -> bool:
            found = self._looked_again()
            return (found.files, found.held) == (before.files, before.held)

        try:
            each(fetch_one, self._names(before, within))
        except FileNotFoundError:
            if is_still():
                raise
            return False
        return is_still()

    @staticmethod
    def _names(found: Contents, within: str) -> list[str]:
        return [name for name in (*found.files, *found.held) if name.rpartition("/")[0] == within]

    def _whole(self) -> Contents:
        with explained(self._url, "cannot be read", InputError):
            if not (found := look(self._url)[1]).held:
                raise InputError(f"{self._url} is not a result: it has no {layout.SUMMARY}")
        return found


def _put_in_place(draft: Path, target: Path) -> None:
    target.parent.mkdir(exist_ok=True)
    try:
        draft.rename(target)
    except OSError:
        if not target.exists():  # Otherwise another process was quicker.
            raise
