"""Removing a node's spare copies, while two nodes may both believe that they lead.

A leader first marks the spares, then has the copies that are to stay read by a `Copy`, and only then drops
the spares. A `Copy` takes the mark off. So whichever leader marks last, no other can drop what it relies on.
"""

import contextlib
import secrets
from collections.abc import Callable

from elastic_cp.protocol.core.ports import Disk
from elastic_cp.protocol.core.tasks import Scope, Signal
from elastic_cp.protocol.storage.messages import DropSpares, MarkSpares


class Spares:
    def __init__(self, disk: Disk, is_being_copied: Callable[[str], bool]) -> None:
        self._disk, self._is_being_copied = disk, is_being_copied
        self._mark, self._marked = "", set[str]()
        self._leaving: list[str] = []
        self._left = Signal()
        self._scope = Scope()

    async def mark(self, request: MarkSpares) -> str:
        self._mark, self._marked = secrets.token_hex(8), set(request.names)
        return self._mark

    async def drop(self, request: DropSpares) -> None:
        await self._scope.run(self._drop(request))  # A deletion cannot be called back, so it is seen through.

    async def rely_on(self, name: str) -> None:
        """From its return on, no earlier mark takes the copy."""
        self._marked.discard(name)
        await self._left.until(lambda: name not in self._leaving)

    async def _drop(self, request: DropSpares) -> None:
        for name in request.names:
            if request.mark == self._mark and name in self._marked and not self._is_being_copied(name):
                self._leaving.append(name)
                try:
                    with contextlib.suppress(OSError):
                        await self._disk.delete(name)
                finally:
                    self._leaving.remove(name)
                    self._left.notify()
