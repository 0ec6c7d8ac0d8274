"""Takes a job's version to a result folder, and as much of that as can be while the job still runs."""

import contextlib
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from elastic_cp import objects, resources
from elastic_cp.client.api.bridge import Bridge, Errands
from elastic_cp.client.api.description import Describer
from elastic_cp.client.api.export_folder import export_into
from elastic_cp.client.api.result import Result, just_written
from elastic_cp.client.api.statuses import Heed, Watch
from elastic_cp.client.options import Location, several
from elastic_cp.client.results.staging_folder import check_destination, for_nodes, staged
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.scratch import DRAFT
from elastic_cp.client.status import OnStatus, Status
from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access import export_files
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.early_export import Abandoned, EarlyExport, Previewed, watch_for_a_preview
from elastic_cp.protocol.access.early_labels import EarlyLabels, HeldLabels
from elastic_cp.protocol.access.greetings import Greeter
from elastic_cp.protocol.core.records import JobRecord


class Exporter:
    def __init__(
        self,
        control: Control,
        bridge: Bridge,
        job: str,
        place: tuple[Location, bool],
        omit: Collection[str],
        stall_timeout: float,
        began: float | None,
        on_status: OnStatus | None,
    ) -> None:
        """`place` is the result's, with whether to overwrite it. The rest are as in `Job.export`."""
        self._control, self._bridge, self._job, self._place = control, bridge, job, place
        self._stall_timeout, self._began, self._on_status = stall_timeout, began, on_status
        self._describer = Describer(control, several(omit), stall_timeout)
        self._labels: dict[int, HeldLabels] = {}

    def finish(self, wait: Callable[[Heed, Watch | None], Status]) -> Result:
        """`wait` returns once the job has succeeded."""
        with objects.patience(self._stall_timeout):
            check_destination(*self._place)
        describer, greeter = self._describer, Greeter(self._control)
        is_mine = not objects.is_url(out := self._place[0]) and resources.is_local_disk(Path(out))
        room = resources.memory_bytes() // 8 * is_mine  # Elsewhere the nodes may well write their files.
        labels = EarlyLabels(self._control, describer.omit, room)
        self._labels = labels.held

        def prepare(record: JobRecord) -> None:
            describer.heed(record)
            greeter.heed(record)
            labels.heed(record)

        with self._bridge.meanwhile(describer.until_cancelled()):
            try:
                with self._bridge.meanwhile(greeter.run()), self._bridge.meanwhile(labels.run()):
                    ended = wait(prepare, partial(watch_for_a_preview, self._control))
            except Previewed as news:
                early = news.export
            else:
                return self.export(None, lambda: ended)
            with contextlib.suppress(Abandoned):
                return self.export(None, partial(wait, early.heed, None), early)
            ended = wait(describer.heed, None)
            return self.export(None, lambda: ended)

    def export(
        self, version: int | None, get_status: Callable[[], Status | None], early: EarlyExport | None = None
    ) -> Result:
        """`get_status` runs on the caller's thread beside the export, and may wait for the job's end."""
        out, statuses, errands = self._place[0], list[Status | None](), Errands()
        errands.put(lambda: statuses.append(get_status()))

        def show(part: float) -> None:
            if self._on_status and statuses[0]:
                self._on_status(replace(statuses[0], phase="export", phase_done=part))

        with objects.patience(self._stall_timeout), contextlib.ExitStack() as unpublished:
            try:
                staging = unpublished.enter_context(staged(*self._place))
            except (ElasticError, OSError) as error:
                raise (Abandoned() if early else error) from error.__cause__
            exporting = export_into(
                self._control,
                self._job,
                version,
                self._describer,
                (staging, for_nodes(out, staging)),
                self._stall_timeout,
                self._began,
                lambda done, total: errands.put(partial(show, done / total)),
                early.export if early else export_files.export,
                self._labels,
            )
            self._bridge.run(exporting, errands)
            summary = Summary.read(staging / DRAFT)
            unpublished.close()
            return just_written(out, summary)
