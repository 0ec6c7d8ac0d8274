"""Lists input that all workers see alike. A file or an object costs a dozen reads, so they share them out."""

from elastic_cp.protocol.core.ports import Refused
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import ListShare
from elastic_cp.tensor.input import search
from elastic_cp.tensor.source import InputFile


async def list_in_shares(view: View) -> tuple[list[InputFile], set[search.Manifest]]:
    """Nothing unless all see the same files, and some for each pattern. Whole listings then show why."""
    patterns, count = view.spec.inputs, len(view.workers)
    try:
        replies = await view.calls(
            [(node, ListShare(patterns, n, count)) for n, node in enumerate(view.workers)]
        )
    except Refused as refusal:
        if refusal.code not in ("input", "hung"):
            raise
        return [], set()
    found = {file.path: file for _, share, _ in replies for file in share}
    if search.unmatched(patterns, found) or len({digest for digest, _, _ in replies}) > 1:
        return [], set()
    return [found[path] for path in sorted(found)], {
        each for _, _, manifests in replies for each in manifests
    }
