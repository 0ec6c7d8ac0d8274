"""Setting up a cluster of real machines, and changing its data folders and ledger hosts."""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from elastic_cp.client.api.bridge import Bridge
from elastic_cp.client.api.cluster import Cluster
from elastic_cp.cluster import folder_declarations
from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger import host_replacement
from elastic_cp.cluster.setup import init as init_cluster
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.folders import Declaration

__all__ = ["declare_folders", "init_cluster", "replace_ledger_host"]


def replace_ledger_host(
    cluster: Path | str,
    old: str,
    new: str,
    *,
    timeout: float = 600.0,
    on_recorded: Callable[[], object] | None = None,
) -> None:
    """Gives the place of the ledger host `old` to `new`, a `host` or `host:port`, and waits until it serves.

    The cluster file is rewritten, and then `on_recorded` is called. After `timeout` seconds of waiting
    it raises ElasticError, but the replacement stands. Repeating the call only waits again.
    """
    config, bridge = ClusterConfig.load(cluster), Bridge()
    try:
        host = bridge.run(host_replacement.replace_host(config, old, new))
        if on_recorded:
            on_recorded()
        bridge.run(host_replacement.until_serving(config, host, timeout))
    finally:
        bridge.close(partial(asyncio.sleep, 0))


def declare_folders(
    cluster: Path | str,
    data_folders: Sequence[Path | str] = (),
    *,
    local_folders: folder_declarations.LocalFolders | None = None,
    markers: Sequence[Path | str] = (),
    remove: Sequence[Path | str] = (),
) -> Declaration:
    """Changes what `init_cluster` was told of these folders, and returns all that is now declared.

    A folder that is added or removed also changes the cluster file, which nodes read when they start.
    """
    said = folder_declarations.checked(data_folders, local_folders or {}, markers, remove)
    with Cluster(cluster) as connected:
        config, registry, run = connected.config, connected._control.registry, connected._run
        if config.is_local:
            raise InputError("a local cluster reads wherever its user may, so it has no data folders")
        before = config.file.declaration().changed_by(run(registry.folders()).changes)
        known = {
            *(config.data_folders or ()),
            *(each.path for each in before.folders),
            *before.markers,
            *before.removed,
        }
        for path in sorted(set(said.removed) - known):
            raise InputError(f"{path} is neither a data folder nor a marker of this cluster")
        record = run(registry.change_folders(partial(folder_declarations.entered, said, config.file)))
    folder_declarations.rewrite_file(config, said, folder_declarations.prefixes_among(data_folders))
    return config.file.declaration().changed_by(record.changes)
