"""A node's part in an export: turning one saved shard into Parquet files."""

import os
import secrets
from pathlib import Path

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.protocol.messages import Render
from elastic_cp.protocol.owner import Shard
from elastic_cp.protocol.packing import as_array
from elastic_cp.protocol.ports import Host
from elastic_cp.protocol.store import Store
from elastic_cp.tensor import factor_files, files
from elastic_cp.tensor.dictionary import Dictionary

UNFINISHED = "unfinished"
RESULT = "result"


async def render(host: Host, store: Store, request: Render) -> dict[str, Array]:
    shard = await store.load(request.rows, Shard, insist=False)
    dictionary = await store.load(request.dictionary, Dictionary, insist=False)

    def make_files() -> dict[str, Array]:
        unwritten = {}
        for mode, column in request.modes.items():
            labels, rows = dictionary.labels[mode], shard.rows[mode]
            if not len(labels):
                continue
            data = factor_files.render(labels, column.label_type, rows, column.scales, request.order)
            if not _write_shared(host, request.staging, column.path, data):
                unwritten[column.path] = as_array(data)
        return unwritten

    return await host.threads.compute(make_files)


def write_staged(staging: Path, path: str, data: bytes | memoryview) -> None:
    """Makes `<staging>/result/<path>` whole and durable, or leaves it alone.

    It creates no folder, so a writer that wakes from a pause cannot add to a result that has been moved into
    place. The folders are synced by whoever moves it.
    """
    target = (staging / RESULT / path).resolve()
    if not target.is_relative_to((staging / RESULT).resolve()):
        raise InputError(f"{path} is outside the result folder")
    unfinished = staging / UNFINISHED / secrets.token_hex(8)
    with unfinished.open("xb") as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
    unfinished.replace(target)


def _write_shared(host: Host, staging: str | None, path: str, data: bytes) -> bool:
    """A staging folder has a random name, so one that exists here is the client's own."""
    if staging is None:
        return False
    try:
        files.check_allowed(staging, host.data_folders)
        write_staged(Path(staging), path, data)
    except (InputError, OSError):
        return False
    return True
