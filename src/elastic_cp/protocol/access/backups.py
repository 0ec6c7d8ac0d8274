"""A client's side of `dataset keep-files`. `jobs/backups.py` has the rules."""

import asyncio
import secrets

from msgspec.structs import replace

from elastic_cp.errors import ElasticError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.jobs.messages import GetBackupFlaws

PATIENCE_S = 120.0
ASK_EVERY_S = 0.5


async def keep_files(control: Control, *, undo: bool = False) -> None:
    """Until it is undone, no dataset's file leaves a disk, so machines can be backed up one after another."""
    registry = control.registry
    if undo:
        await registry.update_datasets(
            lambda old: replace(old, keeps_files=False) if old.keeps_files else old
        )
        await registry.update_files_kept(lambda _: FilesKept())
        return
    kept, due_at = await _begin(registry), now() + PATIENCE_S
    while (flaws := await control.ask_leader(GetBackupFlaws(kept))) is None and now() < due_at:
        await asyncio.sleep(ASK_EVERY_S)
        kept = await registry.files_kept()
        if not kept.token:  # The leader has only now noticed a restore, which ends it.
            kept = await _begin(registry)
    if flaws != []:
        raise ElasticError(
            f"a backup would not be whole: {'; '.join(flaws or ['no leader has confirmed the datasets'])}. "
            "`elastic-cp status` says more. The files are kept until `elastic-cp dataset keep-files --undo`"
        )


async def _begin(registry: Registry) -> FilesKept:
    begun = FilesKept(secrets.token_hex(8))
    await registry.update_files_kept(lambda _: begun)
    records, unreadable = await registry.readable_datasets()
    names = (*(name for name, each in records.items() if each.exists), *unreadable)
    return await registry.update_files_kept(lambda old: replace(old, datasets=names) if old == begun else old)
