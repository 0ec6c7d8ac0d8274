"""An entry script: a recorded node with the bug that FAULTS_PLANT names, to show that checks can fail."""

import dataclasses
import math
import os

from msgspec.structs import replace

from elastic_cp.cluster.processes import parent
from elastic_cp.protocol.access.shard_renderer import Render
from elastic_cp.protocol.core.numerics import GENERALIZED_CP
from elastic_cp.protocol.load import checks, shuffle_steps
from elastic_cp.protocol.load.drafts import Drafts
from elastic_cp.protocol.node import Node
from elastic_cp.protocol.storage.messages import Located, Put
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train import versions
from tests.faults.recorded_node import RecordedNode

ENTRY = (__file__,)


class DoubledExchange(Node):
    """Each owner merges one exchange of shared rows twice, once. Sequence numbers stay right."""

    def __init__(self, host):
        merges = 0

        def merge(problem, rule, mode, center, proposals):
            nonlocal merges
            merges += not problem.is_private(mode)
            if merges == 3 and not problem.is_private(mode):
                proposals = [*proposals, proposals[0]]
            return GENERALIZED_CP.merge(problem, rule, mode, center, proposals)

        super().__init__(host, dataclasses.replace(GENERALIZED_CP, merge=merge))


class PartialExchange(Node):
    """One exchange is counted by one of its shards, but its rows are left out there."""

    async def handle(self, request):
        if isinstance(request, m.Stage) and (request.block, request.sequence) == (0, 3):
            request = replace(request, part={mode: part for mode, part in request.part.items() if mode != 1})
        return await super().handle(request)


class IncompleteSum(Node):
    """Relays leave one exchange out of each sum of several."""

    def __init__(self, host):
        def combine(problem, rule, proposals):
            return GENERALIZED_CP.combine(problem, rule, proposals[1:] or proposals)

        super().__init__(host, dataclasses.replace(GENERALIZED_CP, combine=combine))


class WithoutVersions(Node):
    """Saves only the final version, so that a recovery has to resume from memory."""

    def __init__(self, host):
        versions.FIRST_SAVE_AFTER_S = math.inf
        versions.LONGEST_GAP_S = math.inf
        super().__init__(host)


class NoRefit(WithoutVersions):
    """A block whose private rows were lost goes on from the ones that it is given."""

    async def handle(self, request):
        return await super().handle(replace(request, refit=False) if isinstance(request, m.Work) else request)


class StaleRecall(WithoutVersions):
    """A worker hands shard 0 to the next epoch as it first read it."""

    _first = None

    async def handle(self, request):
        if isinstance(request, m.Ready | m.Stage) and self._first is None:
            kept = self._roles[request.epoch.job].session.kept
            self._first = next(iter(kept.values()), None)
        if isinstance(request, m.Recall) and request.shard == 0 and self._first:
            return self._first.of_shard(0)
        return await super().handle(request)


class KeptChunks(Node):
    """Keeps what it reads from the first epoch on."""

    def __init__(self, host):
        shuffle_steps.FAILURES_EXPECTED_AFTER = 0
        super().__init__(host)


class EmptyChunks(KeptChunks):
    """It keeps the receipts without their rows."""

    def __init__(self, host):
        Drafts.keep = lambda drafts, split: drafts.kept.append(split._replace(chunks={}))
        super().__init__(host)


class UncheckedEmptyChunks(EmptyChunks):
    """The load does not check itself, so that the partial tensor reaches the record."""

    def __init__(self, host):
        checks._checked = lambda *_: {}
        super().__init__(host)


class ShiftedRange(Node):
    """The rows of a range come one place off."""

    async def handle(self, request):
        reply = await super().handle(request)
        if isinstance(request, m.Recall) and request.run:
            return {mode: rows[range(-1, len(rows) - 1)] for mode, rows in reply.items()}
        return reply


class OneCopy(Node):
    """Only a shard's owner writes the copy of a version that it acknowledges."""

    _owned = ()

    async def handle(self, request):
        if isinstance(request, m.Serve):
            self._owned = request.shards
        if isinstance(request, Put) and "-version/" in request.name:
            is_own = int(request.name.rpartition("/")[2]) in self._owned
            return await super().handle(request) if is_own else None
        return await super().handle(request)


class MixedExport(Node):
    """A node exports shard 0 as it first stored it."""

    _first = None

    async def handle(self, request):
        if isinstance(request, Put) and request.name.endswith("-version/0"):
            self._first = self._first or request
        if isinstance(request, Render) and request.rows.name.endswith("/0") and self._first:
            await super().handle(old := replace(self._first, name="old/0"))
            request = replace(request, rows=Located(old.name, old.checksum, (self._host.me.address,)))
        return await super().handle(request)


class WrongFit(Node):
    """One block's term of the loss is off by a ten-thousandth."""

    async def handle(self, request):
        reply = await super().handle(request)
        if isinstance(request, m.ScoreBlock) and request.block == 0:
            return replace(reply, loss=reply.loss * 1.0001)
        return reply


if __name__ == "__main__":
    parent.main(type("Planted", (RecordedNode, globals()[os.environ["FAULTS_PLANT"]]), {}))
