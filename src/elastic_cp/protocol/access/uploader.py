"""A client's side of an upload: input that the nodes cannot see, a warm start's rows, and a job's lists."""

import asyncio
import functools
import math
import zlib
from collections.abc import Awaitable, Callable, Mapping, Sequence

from elastic_cp.errors import ElasticError, Stalled
from elastic_cp.model.block import Array
from elastic_cp.protocol.core import bare_paths, label_files, placement, stored_format
from elastic_cp.protocol.core.ports import LedgerUnavailable, Member, Network, Refused, Unreachable
from elastic_cp.protocol.core.records import Spec, Upload, WarmStart
from elastic_cp.protocol.core.registry import OnStall
from elastic_cp.protocol.core.stored import Folder, Stored
from elastic_cp.protocol.core.tasks import Scope, first, now
from elastic_cp.protocol.core.zones import Topology
from elastic_cp.protocol.jobs.messages import NodeStatus
from elastic_cp.protocol.nodes.roll_call import CHECK_NODES_S, RollCall
from elastic_cp.protocol.storage import pieces, small_files
from elastic_cp.protocol.storage.messages import Put, ReplicaHolder
from elastic_cp.protocol.storage.replication import SAVED_AT_COPIES, replicate
from elastic_cp.tensor import earlier_pieces
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.input.files import whole_content
from elastic_cp.tensor.source import InputFile
from elastic_cp.tensor.sums.tables import Sums

ABSENCE_S = 300.0
"""How long a file waits for two machines that can keep it, unless the caller has a timeout."""
BYTES_A_TURN = 4 << 20
"""Small files stay together, since a job depends on every node that reads for it."""


class _Stall:
    """Of one file. It begins with a refusal, and is over once a machine has more of the file than ever.

    Sending again what a machine has lost does not count toward it, and does not end it: that may never end.
    """

    def __init__(self) -> None:
        self.refusals, self.lasted_s = 0, 0.0
        self._counted_to = now()
        self._most_bytes: dict[str, int] = {}

    def note_piece(self, machine: str, held_bytes: int) -> None:
        self._counted_to = now()
        if held_bytes > self._most_bytes.get(machine, 0):
            self._most_bytes[machine], self.refusals, self.lasted_s = held_bytes, 0, 0.0

    def note_refusal(self) -> None:
        if self.refusals:
            self.lasted_s += now() - self._counted_to
        self.refusals, self._counted_to = self.refusals + 1, now()


class Uploader:
    """Puts each file on two machines, taking the nodes in turn. It outlasts their restarts."""

    def __init__(
        self,
        job: str,
        network: Network,
        nodes: Callable[[], Awaitable[list[NodeStatus]]],
        stall_timeout_s: float | None = None,
        on_stall: OnStall | None = None,
        content_of: Callable[[InputFile], bytes] | None = None,
    ) -> None:
        self._content_of = content_of or whole_content
        self._stall_timeout_s, self._on_stall = stall_timeout_s, on_stall
        self._network, self._ask_for_nodes = network, nodes
        self._nodes: list[NodeStatus] = []
        self._asked_at = -math.inf
        self._replica_holders: dict[str, list[Member]] = {}
        self._rota: list[Member] = []
        self._sent_bytes, self._sent_any = 0, False
        self._start = zlib.crc32(job.encode())  # Or the first node would read every job's input.

    async def send_input(self, job: str, index: int, file: InputFile) -> Upload:
        name = f"{stored_format.upload_path(job)}/{index}-{bare_paths.stored_name(file.path)}"
        data = self._content_of(file)
        return Upload(file, name, await self._send(name, stored_format.as_array(data)))

    async def send_warm_start(
        self, job: str, modes: Sequence[str], rows: Mapping[str, EarlierRows], sums: Sums | None
    ) -> WarmStart:
        path = f"{job}/warm"
        first, pieces = earlier_pieces.cut(rows)
        files = map(stored_format.pack, [first, *([sums] if sums else []), *pieces])
        stored = [await self._send(f"{path}/{index}", data) for index, data in enumerate(files)]
        return WarmStart(tuple(modes), Folder(path, tuple(stored)), len(pieces))

    async def send_lists(self, job: str, spec: Spec, lists: label_files.JobLists) -> Folder:
        path = f"{job}/{label_files.folder_name(label_files.LISTS, spec)}"
        data = label_files.pack(lists)
        while True:
            having: list[Member] = []
            stored = await self._send(f"{path}/0", data, having)
            if await small_files.are_unchanged(
                self._network, [own for own in having if own.id in stored.holders]
            ):
                return Folder(path, (stored,))

    async def _send(self, name: str, data: Array, having: list[Member] | None = None) -> Stored:
        """`having` gets the nodes that have taken it."""
        turn, stall = self._start + self._sent_bytes // BYTES_A_TURN, _Stall()
        self._sent_bytes += min(len(data), BYTES_A_TURN)
        checksum = stored_format.checksum(data)
        if not await self._presumed_alive() and not self._sent_any:
            raise ElasticError("no node of the cluster is running")
        having = [] if having is None else having
        patience_s = ABSENCE_S if (timeout_s := self._stall_timeout_s) is None else timeout_s
        while True:
            no_room: set[str] = set()
            try:
                holders = await self._put(name, checksum, data, turn, no_room, having, stall)
            except Refused as refusal:
                stall.note_refusal()
                turn += 1
                allowed = [node.member for node in self._nodes if not node.drained]
                others = set(map(Topology(allowed).domain, (e for e in allowed if e.machine not in no_room)))
                if len(others) < SAVED_AT_COPIES or stall.lasted_s > patience_s:
                    kind = ElasticError if timeout_s is None or len(others) < SAVED_AT_COPIES else Stalled
                    raise kind(f"the cluster could not keep a file on two machines ({refusal})") from None
                # After one refusal, the nodes of the next turn may take the file.
                if self._on_stall and (stall.refusals > 1 or not self._has_two_machines()):
                    self._on_stall("waiting for two machines that can keep the upload")
            else:
                self._sent_any = True
                return Stored(checksum, len(data), holders)
            await asyncio.sleep(CHECK_NODES_S)
            await self._presumed_alive()

    def _has_two_machines(self) -> bool:
        return len({member.machine for member in self._rota}) >= SAVED_AT_COPIES

    async def _put(
        self,
        name: str,
        checksum: int,
        data: Array,
        turn: int,
        no_room: set[str],
        having: list[Member],
        stall: _Stall,
    ) -> tuple[str, ...]:
        """One try, with the nodes that run now. Notes the machines without room, and who has the file."""
        roll_call, scope = RollCall(self._presumed_alive), Scope()
        chosen = [self._rota[turn % len(self._rota)]] if self._rota else []
        chosen += [replica_holder for member in chosen for replica_holder in self._replica_holders[member.id]]
        done = {member.machine: member for member in having if member in self._rota}
        chosen = [*done.values(), *(member for member in chosen if member.machine not in done)]
        members = {member.id: member for member in chosen}

        async def give_up_on(replica_holder: ReplicaHolder) -> None:
            """A slow link may take any time. A dead path and a hung disk each end the call themselves."""
            await roll_call.until_lost(replica_holder.incarnation)
            raise Unreachable("no answer")

        async def put(replica_holder: ReplicaHolder) -> None:
            if members[replica_holder.id] in having:
                return
            request = Put(replica_holder.incarnation, name, checksum, data)
            on_piece = functools.partial(stall.note_piece, members[replica_holder.id].machine)
            try:
                await first(
                    pieces.send(self._network, replica_holder.address, request, on_piece),
                    give_up_on(replica_holder),
                )
            except Refused as refusal:
                if refusal.code == "disk":
                    no_room.add(members[replica_holder.id].machine)
                raise
            having.append(members[replica_holder.id])

        try:
            return await replicate(
                put, list(map(ReplicaHolder.of, chosen)), SAVED_AT_COPIES, scope, self._network
            )
        finally:
            scope.close()

    async def _presumed_alive(self) -> list[Member]:
        """An upload can outlast an outage of the ledger."""
        if now() - self._asked_at >= CHECK_NODES_S / 2:
            try:
                self._nodes = await self._ask_for_nodes()
            except LedgerUnavailable:
                if not self._nodes:
                    raise
            usable = [node.member for node in self._nodes if node.alive and not node.drained]
            self._replica_holders, self._rota = placement.replica_holders(usable), placement.spread(usable)
            self._asked_at = now()
        return [node.member for node in self._nodes if node.alive]
