"""Opens connections to a job's nodes for its export, since hundreds of handshakes take seconds."""

import contextlib
from typing import Never

from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.file_download import INVENTORY_TIMEOUT_S
from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.peers import Greet, ask
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.records import ACTIVE, JobRecord
from elastic_cp.protocol.core.tasks import Signal, few_at_a_time

FEWEST_MACHINES = 8
AT_ONCE = 16
EVERY_S = 45.0
"""Well within the time after which an idle connection is closed."""


class Greeter:
    def __init__(self, control: Control) -> None:
        self._control, self._changed = control, Signal()
        self._machines: frozenset[str] = frozenset()

    def heed(self, record: JobRecord) -> None:
        is_worth = record.state in ACTIVE and len(record.machines) >= FEWEST_MACHINES
        if (machines := frozenset(record.machines if is_worth else ())) != self._machines:
            self._machines = machines
            self._changed.notify()

    async def run(self) -> Never:
        while True:
            if machines := self._machines:
                await self._greet(machines)
            if machines == self._machines:
                await self._changed.wait(EVERY_S)

    async def _greet(self, machines: frozenset[str]) -> None:
        control = self._control
        with contextlib.suppress(LedgerUnavailable):
            if not placement.share_a_host(alive := await control.alive()):
                addresses = (node.address for node in alive if node.machine in machines)
                greetings = (ask(control.network, each, Greet(), INVENTORY_TIMEOUT_S) for each in addresses)
                await few_at_a_time(greetings, AT_ONCE)
