"""Holds a listing against the manifests that the machines found. Files are measured where they lie."""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Sequence

from elastic_cp.protocol.core import placement
from elastic_cp.protocol.core.ports import Member, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.protocol.core.tasks import every
from elastic_cp.tensor.input.manifests import Claim, claims_on
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.source import InputOptions


class CheckClaims(Request[None], frozen=True):
    """Refused as bad input unless each file is as its manifests say."""

    files: tuple[tuple[Source, tuple[Claim, ...]], ...]
    options: InputOptions


async def check(
    patterns: Sequence[str],
    sources: Sequence[Source],
    manifests: Iterable[Manifest],
    options: InputOptions,
    readers: Callable[[Source], Sequence[Member]],
    call: Callable[[Member, CheckClaims], Awaitable[None]],
    passed_over: Sequence[Source] = (),
) -> None:
    """Where machines have their own copies of a file, each is checked, since any of them may be read."""
    claims = claims_on(patterns, [source.file for source in (*sources, *passed_over)], manifests)
    shares = defaultdict(list)
    for index, source in enumerate(each for each in sources if each.file.path in claims):
        able = readers(source)
        for nodes in placement.by_machine(able) if source.machines else [able]:
            shares[nodes[index % len(nodes)]].append((source, claims[source.file.path]))
    if shares:
        await every(call(node, CheckClaims(tuple(share), options)) for node, share in shares.items())
