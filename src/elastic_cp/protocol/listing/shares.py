"""Lists input that all workers see alike. A file or an object costs a dozen reads, so they share them out."""

import contextlib
import sys
from collections.abc import Sequence

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.peers import ask
from elastic_cp.protocol.core.ports import Member, Refused
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import ListShare
from elastic_cp.tensor.input import search
from elastic_cp.tensor.source import InputFile

OUTSIDER_TIMEOUT_S = 30.0


async def list_in_shares(
    view: View, witnesses: Sequence[Member] = ()
) -> tuple[list[InputFile], set[search.Manifest]]:
    """Nothing unless all see the same files, and some for each pattern. Whole listings then show why.

    The `witnesses` open no file, but must see the same too.
    """
    patterns, count = view.spec.inputs, len(view.workers)

    async def witness(node: Member) -> int | None:
        asking = ask(
            view.cluster.peers, node.address, ListShare(patterns, sys.maxsize, 1), OUTSIDER_TIMEOUT_S
        )
        with contextlib.suppress(InputError):
            reply = await view.cluster.members.while_alive(node, asking)
            return reply[0] if reply else None
        return None

    try:
        replies, seen = await both(
            view.calls([(node, ListShare(patterns, n, count)) for n, node in enumerate(view.workers)]),
            every(map(witness, witnesses)),
        )
    except Refused as refusal:
        if refusal.code not in ("input", "hung"):
            raise
        return [], set()
    found = {file.path: file for _, share, _ in replies for file in share}
    if search.unmatched(patterns, found) or len({*seen, *(digest for digest, _, _ in replies)}) > 1:
        return [], set()
    return [found[path] for path in sorted(found)], {
        each for _, _, manifests in replies for each in manifests
    }
