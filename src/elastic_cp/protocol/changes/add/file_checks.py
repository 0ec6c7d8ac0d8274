"""What an add asks the nodes about files: their digests, and whether unnamed ones are still there."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence

from elastic_cp import objects
from elastic_cp.protocol.core.ports import Member
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import both
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.listing.messages import FindFiles, HashInput
from elastic_cp.protocol.listing.readers import assigned, in_turns, readers
from elastic_cp.protocol.load.messages import HashFiles


async def digests(view: View, sources: Sequence[Source]) -> dict[str, str]:
    """By path."""
    shares = assigned(view, sources)
    found = await view.each(shares, lambda node: HashFiles(tuple(shares[node])))
    return {
        own.file.path: digest
        for node in shares
        for own, digest in zip(shares[node], found[node], strict=True)
    }


async def digests_beside(
    view: View, sources: Sequence[Source], shuffle: Callable[[dict[str, str]], Awaitable[None]]
) -> dict[str, str]:
    """By path. The `shuffle` enters those of the files that it reads from disks."""
    found: dict[str, str] = {}
    remote, _ = await both(
        digests(view, [own for own in sources if objects.is_url(own.name)]), shuffle(found)
    )
    found |= remote
    return found | await digests(view, [own for own in sources if own.file.path not in found])


async def unpacked_digests(view: View, sources: Sequence[Source]) -> dict[str, str]:
    """Those that the files had before they were compressed."""
    found = await view.calls(list(zip(in_turns(view, sources), map(HashInput, sources), strict=True)))
    return {own.file.path: digest for own, digest in zip(sources, found, strict=True)}


async def find(view: View, wanted: Iterable[tuple[Source, Iterable[str]]]) -> dict[str, Source]:
    """The files that exist, by path. Each is sought on a machine that has the source beside it."""
    paths = defaultdict[Member, set[str]](set)
    for source, own in wanted:
        own = [path for path in own if not (source.upload and objects.is_url(path))]
        if own:
            paths[readers(view, source)[0]].update(own)
    replies = await view.each(paths, lambda node: FindFiles(tuple(sorted(paths[node]))))
    return {
        file.path: Source(file, {node.machine: file.mtime_ns})
        for node, files in replies.items()
        for file in files
    }
