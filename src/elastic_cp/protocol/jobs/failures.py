"""The writes that end a job as failed, or send a diverged fit back to its latest version."""

import errno
import functools
import os

from msgspec.structs import replace

from elastic_cp.protocol.changes import claims
from elastic_cp.protocol.core.bare_paths import bare_text
from elastic_cp.protocol.core.label_files import summary_of_refusal
from elastic_cp.protocol.core.records import JobRecord
from elastic_cp.protocol.core.refusals import encodable
from elastic_cp.protocol.epochs.view import (
    JobWriter,
    NoRoom,
    Stall,
    View,
)
from elastic_cp.protocol.train import ranks


async def fail_change_without_room(view: View, stall: Stall) -> bool:
    """It would hold up every later change, also a drop that makes room.

    A refresh is a change until its fit is loaded. Its add is then committed whatever the fit meets.
    """
    change, uncommitted = view.writer.record.change, view.writer.uncommitted
    lacks_room = isinstance(stall, NoRoom) or os.strerror(errno.ENOSPC) in str(stall)
    if not (change and lacks_room) or (uncommitted and uncommitted.loaded.is_set()):
        return False
    await fail(view.writer, claims.without_room(change, str(stall)))
    return True


async def set_back(writer: JobWriter) -> None:
    def change(record: JobRecord) -> JobRecord:
        record = replace(record, setbacks=record.setbacks + 1, rolled_back_in=record.epoch)
        return writer.noted(record, "the fit diverged; going back to the latest version with a smaller step")

    if writer.record.setbacks < ranks.MOST_SETBACKS:
        await writer.write(change)
    elif ranks.has_something_to_show(writer.record):
        await writer.write(lambda record: ranks.given_up(writer, record))
    else:
        await fail(writer, "the fit keeps diverging, even with the smallest step")


async def refuse(writer: JobWriter, message: str) -> None:
    """A drop must say why on full disks too. Only an add or an erasure meets labels."""
    spec, message = writer.record.spec, writer.hiding(message)
    if spec and spec.change and not (spec.inputs or spec.change.erases):
        return await fail(writer, message, bad_input=True)
    await fail(writer, summary_of_refusal(message), quote=message, bad_input=True)


async def fail(writer: JobWriter, reason: str, *, quote: str | None = None, bad_input: bool = False) -> None:
    """`quote` is the whole reason, if that may quote the input."""
    text = f"failed: {reason}"
    if bare_text(reason, writer.record.known_folders) != reason:
        quote = quote or reason
    note = functools.partial(writer.noted, text=text)
    noting = await writer.quoting([(text, f"failed: {quote}")]) if quote else note
    await writer.write(
        lambda record: noting(record.given_up("failed", encodable(reason), bad_input=bad_input))
    )
