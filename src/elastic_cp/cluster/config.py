"""What a node or client must know to join a cluster: the cluster file, and the keys beside it."""

import contextlib
import functools
import hmac
import os
import ssl
import stat
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import msgspec

from elastic_cp.cluster.ledger.replacements import Replacement, hosts_after
from elastic_cp.cluster.storage import files, json_files
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.folders import DataFolder, Declaration
from elastic_cp.protocol.core.ports import Ledger, Network

FORMAT = 2
LOCAL_FILE_NAME = "cluster.json"
DEFAULT_LEDGER_PORT = 7380
LEDGER_PORTS = 3
"""A ledger host uses consecutive ports: for etcd's clients, for etcd's peers, and for founding the ledger."""
DEFAULT_GRACE_S = 25.0
"""Within a notice of 30 s."""
DEFAULT_NODE_PORT = 7400
KEY_BYTES = 32


class ClusterFile(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    format: int
    id: str = ""
    """Drawn by `cluster init`, whose ledger is founded once. Files of format 1 have none."""
    ledger_hosts: tuple[str, ...] = ()
    """`host:port` of each etcd member, as `cluster init` was told. A local cluster has none."""
    replacements: tuple[Replacement, ...] = ()
    """Those since, from the first."""
    data_folders: tuple[str, ...] = ()
    """The prefixes of objects, and the folders of format 1, which did not say whether they are shared."""
    folders: tuple[DataFolder, ...] = ()
    markers: tuple[str, ...] = ()
    node_port: int = 0
    """The first of the consecutive ports on which a machine's nodes listen."""
    local_nodes: int = 0
    local_memory: int | None = None

    def hosts_after(self, replacements: tuple[Replacement, ...]) -> tuple[str, ...]:
        return hosts_after(self.ledger_hosts, replacements)

    def declaration(self) -> Declaration:
        """Of the folders on disks."""
        assumed = tuple(
            DataFolder(each, is_assumed=True) for each in self.data_folders if each.startswith("/")
        )
        return Declaration(assumed).changed_by(Declaration(self.folders, self.markers))

    def write(self, path: Path) -> None:
        files.write_durably(path, json_files.encode(self))

    def rewrite(self, path: Path) -> None:
        """Keeps the file's mode and owner, since nodes and other clients may run as other users."""
        before = (path := path.resolve()).stat()
        draft = files.write_temporary(path.parent, json_files.encode(self))
        try:
            draft.chmod(before.st_mode)
            os.chown(draft, before.st_uid if os.geteuid() == 0 else -1, before.st_gid)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)
        files.sync(path.parent)


@dataclass(frozen=True)
class Keys:
    """The paths of a cluster's secrets. A local cluster has only `secret`."""

    folder: Path

    @classmethod
    def beside(cls, cluster_file: Path) -> "Keys":
        return cls(cluster_file.with_suffix(".keys"))

    @property
    def secret(self) -> Path:
        return self.folder / "secret"

    @property
    def authority(self) -> Path:
        return self.folder / "authority.pem"

    @property
    def certificate(self) -> Path:
        return self.folder / "certificate.pem"

    @property
    def private_key(self) -> Path:
        return self.folder / "private-key.pem"


class ClusterConfig:
    def __init__(self, path: Path, file: ClusterFile, secret: bytes) -> None:
        self.path = path
        """The cluster file, also for a local cluster."""
        self.file = file
        self.replacements = file.replacements
        """All that this process has heard of, which the file may not have yet."""
        self.ledger_hosts = list(file.hosts_after(file.replacements))
        """It changes in place, so that open ledgers follow."""
        self.copy: Path | None = None
        """Where a machine records replacements if it cannot write the cluster file."""
        self.secret = secret
        self.keys = Keys.beside(path)
        self.is_local = not file.ledger_hosts
        self.data_folders = (
            None if self.is_local else (*(each.path for each in file.folders), *file.data_folders)
        )

    @classmethod
    def load(cls, path: Path | str) -> "ClusterConfig":
        """Takes a local cluster's folder, or a cluster file."""
        path = Path(path).absolute()
        try:
            if path.is_dir():
                path /= LOCAL_FILE_NAME
            file = json_files.read(path, ClusterFile, FORMAT, "is not a cluster file")
        except OSError as error:
            raise InputError(f"there is no cluster at {path}: {error.strerror}") from error
        return cls(path, file, _read_key(Keys.beside(path)))

    def use_copy(self, path: Path | str) -> None:
        self.copy = Path(path)
        for replacements in self.recorded():
            self.learn(replacements)
        self.file = msgspec.structs.replace(self.file, replacements=self.replacements)

    def read_again(self, path: Path) -> ClusterFile:
        found = json_files.read(path, ClusterFile, FORMAT, "is not a cluster file")
        if (found.id, found.ledger_hosts) != (self.file.id, self.file.ledger_hosts):
            raise InputError(f"{path} now comes from another `cluster init`")
        return found

    def recorded(self) -> list[tuple[Replacement, ...]]:
        """What the cluster file and its copy say now, as far as they can be read."""
        found = []
        for path in filter(None, [self.path, self.copy]):
            with contextlib.suppress(OSError, InputError):
                found.append(self.read_again(path).replacements)
        return found

    def replacements_key(self) -> str:
        """A file from another `cluster init` lists its hosts afresh, so earlier replacements do not apply."""
        return f"ledger-hosts/{self.file.id or ','.join(self.file.ledger_hosts)}"

    def learn(self, replacements: tuple[Replacement, ...]) -> None:
        """Takes them if they continue those that are known."""
        if replacements[: len(self.replacements)] == self.replacements:
            self.replacements = replacements
            self.ledger_hosts[:] = self.file.hosts_after(replacements)

    @functools.cached_property
    def key(self) -> bytes:
        """What nodes and clients prove to each other.

        A copy of a local cluster has the original's secret, and its nodes' addresses. So the key depends on
        which file the ledger is, and only those who share a ledger can talk.
        """
        if self.is_local:
            with contextlib.suppress(OSError):  # Opening the ledger reports it.
                found = self.sqlite_path.stat()
                return hmac.digest(self.secret, b"ledger %d %d" % (found.st_dev, found.st_ino), "sha256")
        return self.secret

    @property
    def sqlite_path(self) -> Path:
        return self.path.with_name("ledger.sqlite")

    @functools.cached_property
    def caller_tls(self) -> ssl.SSLContext | None:
        return None if self.is_local else self._tls(ssl.PROTOCOL_TLS_CLIENT)

    @functools.cached_property
    def server_tls(self) -> ssl.SSLContext | None:
        return None if self.is_local else self._tls(ssl.PROTOCOL_TLS_SERVER)

    def open_ledger(self) -> Ledger:
        # Imported here so that a client pays only for the ledger that it uses.
        if self.caller_tls is None:
            from elastic_cp.cluster.ledger.sqlite_ledger import SqliteLedger

            return SqliteLedger(self.sqlite_path)
        from elastic_cp.cluster.ledger.host_updates import FollowingLedger

        return FollowingLedger(self, self.caller_tls)

    def _tls(self, side: int) -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # The authority signs only for this cluster, so names add nothing.
        context.verify_mode = ssl.CERT_REQUIRED
        if side == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0  # Sessions are never resumed.
        try:
            context.load_verify_locations(self.keys.authority)
            context.load_cert_chain(self.keys.certificate, self.keys.private_key)
        except OSError as error:
            raise InputError(f"cannot use the certificates in {self.keys.folder}: {error}") from error
        return context


def _read_key(keys: Keys) -> bytes:
    try:
        key = keys.secret.read_bytes()
        is_open = _is_open_to_all(keys)
    except OSError as error:
        raise InputError(
            f"cannot read {keys.secret}: {error.strerror}; the keys' folder must lie beside the cluster file"
        ) from error
    if is_open:
        raise InputError(
            f"{keys.folder} is open to all users; run: chmod -R o-rwx {keys.folder}; on a read-only volume,"
            " mount the files with mode 0400 or 0440 (a Secret's defaultMode), or copy them elsewhere"
        )
    if len(key) != KEY_BYTES:
        raise InputError(f"{keys.secret} is damaged: it has {len(key)} bytes, not {KEY_BYTES}")
    return key


def _is_open_to_all(keys: Keys) -> bool:
    """A read-only volume cannot be given another mode, so there the files' own modes count."""
    if not keys.folder.stat().st_mode & stat.S_IRWXO:
        return False
    if not os.statvfs(keys.folder).f_flag & os.ST_RDONLY:
        return True
    return any(
        each.stat().st_mode & stat.S_IROTH for each in (keys.secret, keys.private_key) if each.exists()
    )


@contextlib.asynccontextmanager
async def connect(config: ClusterConfig) -> AsyncIterator[tuple[Network, Ledger]]:
    # Imported here so that a client can start a local cluster before it has imported NumPy.
    from elastic_cp.cluster.network.transport import TcpNetwork

    network, ledger = TcpNetwork(config.key, config.caller_tls), config.open_ledger()
    try:
        yield network, ledger
    finally:
        await network.close()
        await ledger.close()
