"""A client's connection that notes what an export does between its call and its return."""

import asyncio
import contextlib

import elastic_cp
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.shard_renderer import Render
from elastic_cp.protocol.core import registry as registry
from elastic_cp.protocol.core.ports import Entry
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.storage.messages import ListFolders
from tests.faults.recorded_node import Wrapper, retention_of
from tests.faults.switches import Switches


class TracedCluster(elastic_cp.Cluster):
    """For one thread, so that all that passes during an export is the export's."""

    def __init__(self, path, recorder):
        super().__init__(path)
        self.now, self.switches, self.trace = recorder.now, Switches(recorder.folder / "switches"), None

        def told(reason):
            recorder.write("told", reason=reason)

        ledger = TracedLedger(self._control.registry._ledger, self)
        self._control = Control(TracedNetwork(self._control.network, self), ledger, on_stall=told)

    @contextlib.contextmanager
    def tracing(self, trace):
        """Fills `trace` with these.

        revisions   the job's, as they were read or written
        swaps       those that landed or may have, each with its holds, the revision that it replaces, and
                    when it was sent
        reads       by version's folder, when the first request for it was sent and when the last one ended
        """
        self.trace = trace
        try:
            yield
        finally:
            self.trace = None


class TracedLedger(Wrapper):
    def __init__(self, inner, tap):
        super().__init__(inner, tap)
        self._written = {}
        """A client may swap on what it wrote before the export began, without reading it again."""

    async def read(self, key):
        entry = await self._inner.read(key)
        if entry and self._is_traced(key):
            self._seen(entry)
        return entry

    async def swap(self, key, revision, value):
        if self._is_traced(key):
            written = await self._traced_swap(key, revision, value)
        else:
            written = await self._inner.swap(key, revision, value)
        if written:
            self._written[key] = Entry(value, written)
        return written

    async def _traced_swap(self, key, revision, value):
        if (last := self._written.get(key)) and last.revision == revision:
            self._seen(last)
        swaps, holds = self._tap.trace["swaps"], _retention(Entry(value, revision))["holds"]
        swaps.append(swap := {"t": self._tap.now(), "replaces": revision, "holds": holds})
        if not (written := await self._inner.swap(key, revision, value)):
            swaps.remove(swap)
            return written
        self._seen(Entry(value, written))
        while self._tap.trace["reads"] and "linger" in self._tap.switches:
            await asyncio.sleep(0.05)
        return written

    def _is_traced(self, key):
        return self._tap.trace is not None and key.startswith("jobs/")

    def _seen(self, entry):
        seen = {"t": self._tap.now(), "revision": entry.revision}
        self._tap.trace["revisions"].append(seen | _retention(entry))


class TracedNetwork(Wrapper):
    async def call(self, address, request):
        trace, began = self._tap.trace, self._tap.now()
        folders = filter(_is_version, _folders_in(request) if trace else ())
        reads = [trace["reads"].setdefault(each, {"began": began, "until": began}) for each in folders]
        try:
            return await self._inner.call(address, request)
        finally:
            for read in reads:
                read["until"] = self._tap.now()


def _retention(entry):
    return retention_of(registry.decode(entry, JobRecord))


def _folders_in(request):
    if isinstance(request, Render):
        return [request.rows.name.rpartition("/")[0]]
    return request.paths if isinstance(request, ListFolders) else ()


def _is_version(folder):
    return folder.endswith("-version")
