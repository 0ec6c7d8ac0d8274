"""Setting up a cluster of real machines, and changing its data folders."""

from collections.abc import Sequence
from functools import partial
from pathlib import Path

from elastic_cp.client.api.cluster import Cluster
from elastic_cp.cluster import declaring
from elastic_cp.cluster.setup import init as init_cluster
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.folders import Declaration

__all__ = ["declare_folders", "init_cluster"]


def declare_folders(
    cluster: Path | str,
    data_folders: Sequence[Path | str] = (),
    *,
    local_folders: declaring.LocalFolders | None = None,
    markers: Sequence[Path | str] = (),
    remove: Sequence[Path | str] = (),
) -> Declaration:
    """Changes what `init_cluster` was told of these folders, and returns all that is now declared.

    A folder that is added or removed also changes the cluster file, which nodes read when they start.
    """
    said = declaring.checked(data_folders, local_folders or {}, markers, remove)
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
        record = run(registry.change_folders(partial(declaring.entered, said, config.file)))
    declaring.rewrite_file(config, said, declaring.prefixes_among(data_folders))
    return config.file.declaration().changed_by(record.changes)
