"""`verify`, on this machine or on a cluster's nodes."""

import contextlib
import queue
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec
from msgspec.structs import replace

from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.indices import counted_as
from elastic_cp.client.input_names import cluster_of_dataset, dataset_in, paths_in
from elastic_cp.client.options import Location
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.client.verify.local_input import OnStep, numbers_in_job
from elastic_cp.client.verify.verification import Verification, reader_note, recompute
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.manifests import check_here
from elastic_cp.tensor.input.stamps import stamp
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.verify.entries import UnknownLabel

if TYPE_CHECKING:
    from elastic_cp.client.api.bridge import Errands
    from elastic_cp.client.api.cluster import Cluster


@forwarded()
def verify(
    result: ResultFolder | Location,
    data: Any,
    *,
    cluster: "Cluster | Location | None" = None,
    memory_bytes: int | None = None,
    on_step: OnStep | None = None,
) -> Verification:
    """`data` is what was fitted, in any form that `fit` takes.

    The nodes of `cluster` read a dataset, and files unless this machine has them all. Here, entries take
    about 8 bytes each. If they need more than `memory_bytes`, by default a quarter of the machine's, the
    input is read several times. The factors are held in memory besides.
    """
    folder = result if isinstance(result, ResultFolder) else ResultFolder(result)
    tell = on_step or (lambda step, done: None)
    if folder.summary.erased_labels:
        raise InputError(f"{folder.location} cannot be verified, since `erase` has removed some of its rows")
    tell("reading the factors", 0.0)
    with _one_state_of(folder):
        return _verify(folder, data, cluster, memory_bytes, tell)


@contextlib.contextmanager
def _one_state_of(result: ResultFolder) -> Iterator[None]:
    """The factors are read several times. A change explains any other error, so it comes first."""
    before = {str(path): stamp(str(path)) for mode in result.modes for path in result.files(mode)}
    try:
        yield
    finally:
        result.check_unchanged()
        for path in (path for path, own in before.items() if stamp(path) != own):
            raise InputError(f"{path} has changed while it was read; verify it again")


def _verify(
    folder: ResultFolder,
    data: Any,
    cluster: "Cluster | Location | None",
    memory_bytes: int | None,
    tell: OnStep,
) -> Verification:
    summary = folder.summary
    if dataset_in(data):
        with as_paths(data) as paths:
            return _on_nodes(folder, paths, cluster or cluster_of_dataset(data), tell)
    are_files, data = paths_in(data) is not None, given_cells(data) if summary.only_given else data
    with as_paths(counted_as(folder, data)) as paths:
        try:
            if cluster and are_files and not _are_all_here(folder, paths):
                found = _on_nodes(folder, paths, cluster, tell)
            else:
                files, options = local_files(paths), msgspec.convert(summary.options, InputOptions)
                if options.knows_manifests:
                    check_here(paths, files, options)
                found = recompute(folder, files, memory_bytes, tell)
        except (InputError, UnknownLabel) as error:
            error.args = (f"{error}{reader_note(summary)}",)
            raise
    if summary.dataset and not found.agrees:
        why = (
            f"it is of dataset {summary.dataset.name}, whose adds, drops and erasures may have left rows out"
        )
        return replace(found, disagreements=[*found.disagreements, why])
    return found


def _are_all_here(result: ResultFolder, paths: list[str]) -> bool:
    try:
        return len(numbers_in_job(result.summary, local_files(paths))) == len(result.summary.inputs)
    except InputError:
        return False


def _on_nodes(
    result: ResultFolder, paths: list[str], cluster: "Cluster | Location | None", tell: OnStep
) -> Verification:
    from elastic_cp.client.api.cluster import connected
    from elastic_cp.client.verify.on_nodes import recompute_on_nodes

    options = msgspec.convert(result.summary.options, InputOptions)
    if dataset_in(paths):
        options = replace(result.summary.dated_as_fitted(options), modes=options.modes or result.modes)
    errands: Errands = queue.SimpleQueue()
    with connected(cluster) as nodes:
        work = partial(
            recompute_on_nodes,
            result,
            lambda *step: errands.put(partial(tell, *step)),
            is_local=nodes.config.is_local,
        )
        return nodes.query(paths, options, work, errands)
