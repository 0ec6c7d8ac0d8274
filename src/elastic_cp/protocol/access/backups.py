"""A client's side of `dataset keep-files`. `jobs/backups.py` has the rules."""

import asyncio

from msgspec.structs import replace

from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.backups import FilesKept
from elastic_cp.protocol.core.registry import Registry
from elastic_cp.protocol.core.tasks import now
from elastic_cp.protocol.core.tickets import Ticket
from elastic_cp.protocol.jobs.messages import GetBackupFlaws

PATIENCE_S = 120.0
ASK_EVERY_S = 0.5


async def keep_files(control: Control, *, undo: bool = False) -> None:
    """Until it is undone, no dataset's file leaves a disk, so machines can be backed up one after another."""
    registry, ticket = control.registry, await control.once()

    def ended(kept: FilesKept) -> FilesKept:
        if control.meant not in (None, kept.token) and kept.token:
            raise InputError("the files are still kept, for a backup that began after this was asked")
        return FilesKept()

    if undo:
        await registry.update_datasets(
            lambda old: replace(old, keeps_files=False) if old.keeps_files else old
        )
        await registry.update_files_kept(ended, ticket)
        return
    kept, due_at = await _begin(registry, ticket), now() + PATIENCE_S
    while (flaws := await control.ask_leader(GetBackupFlaws(kept))) is None and now() < due_at:
        await asyncio.sleep(ASK_EVERY_S)
        kept = await registry.files_kept()
        if not kept.token:  # The leader has only now noticed a restore, which ends it.
            if control.ticket:  # Or it has been undone since this call's first attempt.
                raise ElasticError("the files are no longer kept; repeat the command")
            kept = await _begin(registry, await control.once())
    if flaws != []:
        raise ElasticError(
            f"a backup would not be whole: {'; '.join(flaws or ['no leader has confirmed the datasets'])}. "
            "`elastic-cp status` says more. The files are kept until `elastic-cp dataset keep-files --undo`"
        )


async def _begin(registry: Registry, ticket: Ticket) -> FilesKept:
    begun = FilesKept(ticket.id)
    await registry.update_files_kept(lambda _: begun, ticket)
    records, unreadable = await registry.readable_datasets()
    names = (*(name for name, each in records.items() if each.exists), *unreadable)
    return await registry.update_files_kept(lambda old: replace(old, datasets=names) if old == begun else old)
