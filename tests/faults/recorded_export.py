"""A client's connection that notes what an export does between its call and its return."""

import asyncio
import contextlib

import elastic_cp
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.shard_renderer import Render
from elastic_cp.protocol.core import registry as registry
from elastic_cp.protocol.jobs.edits import HoldVersion
from elastic_cp.protocol.storage.messages import ListFolders
from tests.faults.recorded_node import Wrapper, retention_of, revision_of
from tests.faults.switches import Switches


class TracedCluster(elastic_cp.Cluster):
    """For one thread, so that all that passes during an export is the export's."""

    def __init__(self, path, recorder):
        super().__init__(path)
        self.now, self.switches, self.trace = recorder.now, Switches(recorder.folder / "switches"), None

        def told(reason):
            recorder.write("told", reason=reason)

        network, ledger = TracedNetwork(self._control.network, self), self._control.ledger_registry._ledger
        self._control = TracedControl(network, ledger, on_stall=told)
        self._control.tap = self

    @contextlib.contextmanager
    def tracing(self, trace):
        """Fills `trace` with these.

        revisions   the job's, as they were read or written
        swaps       those that landed or may have, each with the hold that it adds or keeps, when it was
                    sent, and once it is answered the revision that it replaced
        reads       by version's folder, when the first request for it was sent and when the last one ended
        """
        self.trace = trace
        try:
            yield
        finally:
            self.trace = None


class TracedControl(Control):
    async def job(self, job):
        self._seen(record := await super().job(job))
        return record

    async def _write(self, request, *more):
        if self.tap.trace is None:
            return await super()._write(request, *more)
        key = request.edit.key if isinstance(request.edit, HoldVersion) else None
        swap = {"t": self.tap.now(), "replaces": None, "adds": key, "holds": {key: None} if key else {}}
        self.tap.trace["swaps"].append(swap)
        self._seen(record := await super()._write(request, *more))
        swap["replaces"] = revision_of(record) - 1 - record.writes[::-1].index(request.token)
        while self.tap.trace["reads"] and "linger" in self.tap.switches:
            await asyncio.sleep(0.05)
        return record

    def _seen(self, record):
        if self.tap.trace is not None:
            seen = {"t": self.tap.now(), "revision": revision_of(record)}
            self.tap.trace["revisions"].append(seen | retention_of(record))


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


def _folders_in(request):
    if isinstance(request, Render):
        return [request.rows.name.rpartition("/")[0]]
    return request.paths if isinstance(request, ListFolders) else ()


def _is_version(folder):
    return folder.endswith("-version")
