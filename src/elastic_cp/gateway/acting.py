"""A gateway's connection to its cluster, as one call of one token uses it."""

import hashlib
import time
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from elastic_cp import submissions
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.client.api.own_files import CHOOSE
from elastic_cp.client.options import parse_age
from elastic_cp.client.remote import wire
from elastic_cp.errors import InputError
from elastic_cp.gateway.headcounts import Headcounts
from elastic_cp.protocol.access import input_discovery
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.overview import delete_ended
from elastic_cp.protocol.core.datasets import DatasetRecord, named_by
from elastic_cp.protocol.core.job_ids import new_job_id
from elastic_cp.protocol.core.records import Spec
from elastic_cp.protocol.core.tokens import Token
from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.listing.messages import ListInputs
from elastic_cp.tensor.input.files import local_files, whole_content
from elastic_cp.tensor.input.zones import ZoneRules, disagreement, rules_for
from elastic_cp.tensor.source import InputFile, InputOptions


def job_id(token: Token, submitted_at: float) -> str:
    """So any gateway can tell which token made a job."""
    mark = hashlib.sha256(f"{token.digest} {submitted_at!r}".encode()).hexdigest()
    return new_job_id(submitted_at, mark)


class _ActingControl(Control):
    def __init__(self, shared: Control, token: Token, uploads: str, counts: Headcounts) -> None:
        vars(self).update(vars(shared))
        self.counts, self.is_asking = counts, False
        """Whether its jobs answer a question. A fit's own riders are counted at its export."""
        self._token, self._uploads = token, uploads
        self.content_of = lambda file: whole_content(replace(file, path=uploads + file.path))
        self.notes: dict[str, str] = {}

    def draw_id(self) -> tuple[str, float]:
        return job_id(self._token, at := time.time()), at

    async def submit(self, spec: Spec, uploads: Sequence[InputFile] = (), *more: Any, **named: Any) -> str:
        if not self._token.sees_labels and (dataset := named_by(spec.inputs)):
            patience_s = self._stall_timeout_s
            await self.counts.require(
                dataset,
                spec.options,
                self._token.public,
                is_fit=not self.is_asking,
                stall_timeout_s=patience_s,
            )
        files = [replace(file, path=file.path.removeprefix(self._uploads)) for file in uploads]
        assert self.ticket, "a call that makes a job belongs in wire.TICKETED"
        try:
            return await super().submit(self._as_the_client_named(spec), files, *more, **named)
        except InputError:
            if not (stub := await self.ledger_registry.close_ticket(self.ticket)).is_spent:
                raise
        submissions.begun(stub.job)  # Another attempt has made it.
        return stub.job

    async def _create(self, spec: Spec, *, uploading: bool) -> str:
        """An earlier attempt's upload or question can then never be finished, so its job goes."""
        assert self.ticket
        left = await self.ledger_registry.stub(self.ticket) if self.ticket.attempt else None
        job = await super()._create(spec, uploading=uploading)
        if left and left.attempt < self.ticket.attempt and left.job not in ("", *submissions.so_far()):
            await self.discard(left.job)
        return job

    def _as_the_client_named(self, spec: Spec) -> Spec:
        """A dataset knows its files by their paths."""
        return replace(
            spec,
            inputs=tuple(path.removeprefix(self._uploads) for path in spec.inputs),
            add=spec.add and self._as_the_client_named(spec.add),
            submitter=self._token.name,
            notes=spec.notes | self.notes if spec.change else spec.notes,
        )


class ActingCluster(Cluster):
    """Its jobs are the token's, and have the client's paths for the files under `uploads`."""

    _control: _ActingControl
    disputed: tuple[str, ...] = ()
    """The time zones for which the client has other rules."""

    def __init__(self, shared: Cluster, token: Token, uploads: str, counts: Headcounts) -> None:
        vars(self).update(vars(shared), _filter_labels=shared._filter_labels)
        self._shared = shared
        self._control, self._token = _ActingControl(shared._control, token, uploads, counts), token

    def _unjudged(self) -> Any:
        return self._shared

    def note_question(self) -> None:
        self._control.is_asking = True

    def query(self, paths: list[str], options: InputOptions, *more: Any, **named: Any) -> Any:
        if not self._token.sees_labels and (dataset := named_by(tuple(paths))):
            record = self._run(self._control.registry.dataset(dataset))
            zoned = self._with_zone_rules(options, record)
            self._run(self._control.counts.require(dataset, zoned, self._token.public))
        return super().query(paths, options, *more, **named)

    def rules_for(self, zone: str | None) -> ZoneRules:
        rules = replace(rules_for(zone), disputed=self.disputed)
        if zone and (why := disagreement(zone, rules)):
            raise InputError(why)
        return rules

    def _with_zone_rules(self, options: InputOptions, dataset: DatasetRecord | None) -> InputOptions:
        own = super()._with_zone_rules(options, dataset).zone_rules
        return replace(options, zone_rules=self.rules_for(own.name if own else None))

    def whole_input(self, sent: wire.Input, files: Sequence[wire.File]) -> wire.Input:
        """An operator's machine may have only a part of a data folder. The nodes then read their own."""
        names = {own.name.removeprefix(wire.UPLOADS) for own in files}
        if names.issuperset(sent.paths) or self.config.data_folders == ():
            return sent
        nodes, request = self._run(self._control.nodes()), ListInputs(tuple(sent.paths), only_allowed=True)
        found = self._run(
            input_discovery.find(
                self._control, nodes, request, lambda own: len(own.outside) == len(sent.paths)
            )
        )
        theirs = {own.file.path: own.file.fingerprint for own in found.sources}
        uploads = Path(self._control._uploads)
        if not theirs and not found.unknown:
            return sent
        more = sorted(theirs.keys() - names)
        for file in local_files([str(wire.within(uploads, own[1:])) for own in sent.paths]):
            path = file.path.removeprefix(str(uploads))
            if theirs.get(path) == file.fingerprint:
                continue
            if more or found.unknown:
                rest = f"have {some(more, 1)}" if more else f"may have more, on {some(found.unknown)}"
                said = f"only this machine has this {path}, and only the cluster's machines {rest}"
                raise InputError(f"{said}. Choose: {CHOOSE}")
            if path in theirs:
                raise InputError(f"{path} differs between this machine and the cluster's. Choose: {CHOOSE}")
        return wire.Input(sent.paths) if more or found.unknown else sent

    def note_table(self) -> None:
        """The files that it adds to a dataset were a table in the client's memory."""
        self._control.notes["from_memory"] = "yes"

    def delete_older_than(self, age: timedelta | str, *, mine: bool = False) -> list[str]:
        return self._run(delete_ended(self._control, parse_age(age), self._token.name if mine else None))
