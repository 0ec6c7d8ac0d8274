"""Lists input that all workers see alike. A file or an object costs a dozen reads, so they share them out."""

from elastic_cp.protocol.core.ports import Refused, Request
from elastic_cp.protocol.epochs.view import View
from elastic_cp.tensor.input import search
from elastic_cp.tensor.source import InputFile


class ListShare(Request[tuple[int, list[InputFile]]], frozen=True):
    """Asks for a hash of all the files' names and stamps, and for every `step`th file."""

    patterns: tuple[str, ...]
    first: int
    step: int


async def list_in_shares(view: View) -> list[InputFile]:
    """Nothing unless all see the same files, and some for each pattern. Whole listings then show why."""
    patterns, count = view.spec.inputs, len(view.workers)
    try:
        replies = await view.calls(
            [(node, ListShare(patterns, n, count)) for n, node in enumerate(view.workers)]
        )
    except Refused as refusal:
        if refusal.code not in ("input", "hung"):
            raise
        return []
    found = {file.path: file for _, share in replies for file in share}
    is_whole = not search.unmatched(patterns, found)
    return [found[path] for path in sorted(found)] if is_whole and len(dict(replies)) == 1 else []
