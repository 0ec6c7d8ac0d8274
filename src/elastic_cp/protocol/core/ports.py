"""Everything that the protocol needs from the world.

Protocol code is coroutines that reach sockets, disks, the ledger and threads only through a `Host`, and
time only through the running event loop. A simulator supplies its own host and a loop with a virtual clock.
"""

import asyncio
import typing
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, ClassVar, Generic, Protocol, TypeVar

import msgspec

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.core.folders import Declaration

if typing.TYPE_CHECKING:
    from elastic_cp.model.paging.pool import Pools

T = TypeVar("T")


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    job: str
    number: int


class Request(msgspec.Struct, Generic[T], frozen=True, eq=False):
    """A message whose reply has type T. Handling one twice must equal handling it once."""

    kinds: ClassVar[dict[str, type["Request[Any]"]]] = {}
    reply_type: ClassVar[Any]
    urgent: ClassVar[bool] = False
    """Travels on a connection of its own, so that bulk data cannot delay it."""
    prompt: ClassVar[bool] = False
    """If it or its reply is large, it goes before other large messages when the link is full."""

    def __init_subclass__(cls) -> None:
        super().__init_subclass__()
        cls.kinds[cls.__name__] = cls
        (cls.reply_type,) = typing.get_args(cls.__orig_bases__[0])  # type: ignore[attr-defined]

    def add(self, replies: Sequence[T]) -> T:
        """For a request whose replies can be added up on their way. The terms may be sums themselves."""
        raise NotImplementedError


class Unreachable(ElasticError):
    """No reply came. The request may have been handled, or may be yet."""

    def __init__(self, message: str, *, gone: bool = False, was_starved: bool = False) -> None:
        super().__init__(message)
        self.gone = gone
        """The machine answered that nothing listens there."""
        self.was_starved = was_starved
        """Only the connection failed. Its path was sound."""


class Refused(ElasticError):
    """The peer answered with an error. A handler's InputError has code `input`, and a bug has `internal`."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class LedgerUnavailable(ElasticError):
    """The ledger did not answer in time. A swap that ends so may have landed, or may land yet."""


class Network(Protocol):
    silence_s: float
    """How long nothing may get through to a peer before calls to it fail."""

    async def call(self, address: str, request: Request[T]) -> T:
        """One attempt to reach the peer, with no deadline on the handler. Raises Unreachable or Refused."""


@dataclass(frozen=True)
class Entry:
    value: bytes
    revision: int
    """Positive, and larger after every write of the key."""


PRESENT = -1
"""In place of an expected revision: any, as long as the key exists."""
REMOVABLE = ("jobs/", "inputs/")
"""Only keys that begin so are ever removed, and none of them is then written again."""


class Ledger(Protocol):
    """A linearizable map. Every method may raise LedgerUnavailable."""

    async def read(self, key: str) -> Entry | None: ...

    async def peek(self, key: str) -> Entry | None:
        """A read that costs the ledger little: one patient attempt, which may in rare cases be stale."""

    async def scan(self, prefix: str) -> dict[str, Entry]:
        """Like a read of each key with the prefix. They need not be of one moment."""

    async def revisions(self, prefix: str) -> dict[str, int]:
        """A scan that leaves the values out."""

    async def swap(self, key: str, revision: int, value: bytes) -> int | None:
        """Writes if the key is at `revision` (0: absent). Returns the new revision, or None if it was not."""

    async def commit(
        self, expected: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> dict[str, int] | None:
        """Writes all the values at once if the keys are at the expected revisions, and else returns None.

        A value of None removes its key, or all that begin with it if it ends in a slash. Some key must be
        both written and expected at an exact revision. Returns the new revisions of those that are.
        """

    async def close(self) -> None: ...


class Disk(Protocol):
    """A node's files, named by relative paths such as `job/group/file`. Failures are OSError."""

    async def write(self, name: str, data: bytes | memoryview) -> None:
        """On return the file is whole and durable. After a crash it is whole or absent."""

    async def read(self, name: str, offset: int = 0, size: int = -1) -> bytes | None:
        """As many of these bytes as the file has, by default all. None if there is no such file."""

    async def read_extents(self, name: str, extents: Sequence[tuple[int, int]]) -> bytes | memoryview | None:
        """Likewise for several offsets and sizes, one after another."""

    async def list(self, folder: str) -> list[str]:
        """The sorted names directly in a folder ("" is the top). Empty if there is no such folder."""

    async def delete(self, name: str) -> None:
        """Removes a file, or a folder with all in it, if it exists."""

    def path(self, name: str) -> str:
        """Where readers of input files find a file."""

    async def free_bytes(self) -> int: ...


class Party(msgspec.Struct, frozen=True):
    """Those among whom the nodes are shared. A submitter's jobs with priority count apart from the rest."""

    submitter: str | None = None
    priority: bool = False


class Threads(Protocol):
    def of(self, party: Party) -> "Threads":
        """The same, for work that counts toward that party's share of the cores."""

    async def compute(self, work: Callable[[], T]) -> T:
        """Runs long work off the event loop, at a priority below the loop's."""

    async def quick(self, work: Callable[[], T]) -> T:
        """Runs work that others wait for off the event loop, without queueing behind long work."""

    async def mounted(self, work: Callable[[], T]) -> T:
        """As `compute`, for work in users' folders. It may never end, so it takes no thread from others."""


class Member(msgspec.Struct, frozen=True, kw_only=True, cache_hash=True):
    """One start of one node."""

    id: str
    """Stays the same across restarts, also with an empty disk."""
    incarnation: str
    address: str
    machine: str
    host: str
    """The same as `machine`, but for a local cluster's stand-ins. Separate machines may share a host name."""
    zone: str = ""
    """What fails together above the machine, if the operator has said."""
    pid: int
    data_dir: str
    memory_bytes: int
    """This node's part of its host's memory."""
    works: bool = True
    """False for a node that only keeps copies."""
    on_ledger_host: bool = False
    killed_for_memory: bool = False
    """Whether that is how the previous start ended."""
    home: str = ""
    """Its machine's address, first port and data folder, which tell apart two machines with one name."""
    lacks_disk: str = ""
    """Why its folder is not the one that holds its files, and what to do. It saves nothing there."""


def fail_together(addresses: Iterable[str]) -> bool:
    """Whether nodes at these addresses are on one computer, even if they stand in for many machines."""
    hosts = {address.rpartition(":")[0] for address in addresses}
    return len(hosts) == 1 or {host.startswith(("127.", "[::1]")) for host in hosts} == {True}


AskKernel = Callable[[str, int], float | None]
"""Takes a node's address and process id. If it runs on this host, and its event loop has work that only a
core is needed for, gives the processor time that it has had."""


def cannot_tell(_address: str, _pid: int) -> None:
    """An `AskKernel`."""


@dataclass(frozen=True)
class Bookmark:
    """A kilobyte or two that outlast a restart of the node, but not a restore by the manual's scripts."""

    at_start: bytes = b""
    save: Callable[[bytes], None] = lambda _: None
    """It returns at once, and may fail unseen."""


@dataclass(frozen=True)
class Host:
    me: Member
    network: Network
    ledger: Ledger
    disk: Disk
    threads: Threads
    data_folders: tuple[str, ...] | None
    """The folders under which the node may read input and write exports. None allows all."""
    wall_clock: Callable[[], float]
    """For display and for expiry. No promise depends on it."""
    cores: int = 1024
    """That the host's nodes may use together."""
    release_memory: Callable[[], None] = lambda: None
    """Gives freed memory back to the system."""
    resident_bytes: Callable[[], int] = int
    """The memory that the node's process has, without files that are mapped."""
    disk_bytes: int = 1 << 60
    """The size of the file system that holds the node's files, when the node started."""
    unsynced_bytes: Mapping[int, int] = field(default_factory=dict)
    """By device, how much the node may write between two syncs. Only its own disk has a limit."""
    declared: Declaration = field(default_factory=Declaration)
    """What the cluster file says of the data folders on disks."""
    mounts: Callable[[], Mapping[str, str]] = dict
    """As `mounts.table` gives them."""
    speed: Callable[[float], float | None] = lambda _: None
    """Keeps a thread busy for so many seconds. Then tells the node's speed at work since it last did."""
    ping: Callable[[str], Awaitable[None]] = lambda _: asyncio.sleep(0)
    """Returns once the kernel at a node's address has answered, which may be never."""
    ask_kernel: AskKernel = cannot_tell
    bookmark: Bookmark = field(default_factory=Bookmark)
    """For how far the ledger has got."""
    ledger_hosts: Callable[[], Awaitable[bytes]] | None = None
    """Reads which hosts of the ledger have been replaced, if it has hosts. May raise LedgerUnavailable."""
    pools: "Pools | None" = None
    """Where jobs keep what may not fit in memory."""
