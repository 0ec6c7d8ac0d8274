"""What an owner merges in a step, or a relay adds up: the parts staged with it, and its relays' sums.

Rules:
- The terms are those of exactly the exchanges that the step names, wherever they are staged.
- Under a standing rule, such an exchange takes the place of its block's last, and other blocks' terms stay.
  So a relay is not asked while all its blocks are late.
"""

from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping

from msgspec.structs import replace

from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.owner import Part, Proposals, by_mode


class Terms:
    """For one shard. It must be given each step that names any of its blocks, once and in order."""

    def __init__(self, session: Session, relays: m.Relays) -> None:
        self._session = session
        nearest, *lower = relays or ({},)
        self._relay_of = {block: relay for relay, blocks in nearest.items() for block in blocks}
        self._below = {
            relay: tuple(
                {address: blocks for address, blocks in level.items() if self._relay_of[blocks[0]] == relay}
                for level in lower
            )
            for relay in nearest
        }
        self._standing: dict[int | str, Proposals] = {}
        """By block, or by relay."""

    async def of_step(
        self, step: m.Collect, staged: Callable[[Mapping[int, int]], Awaitable[list[Part]]]
    ) -> Proposals:
        by_relay: dict[str, dict[int, int]] = defaultdict(dict)
        for block, sequence in step.exchanges:
            by_relay[self._relay_of.get(block, "")][block] = sequence
        here = by_relay.pop("", {})
        sums = await self._session.scope.run(self._collect(step, by_relay)) if by_relay else []
        terms = self._standing if step.rule.standing else {}
        for block, part in zip(here, await staged(here), strict=True):
            terms[block] = by_mode([part])
        terms.update(zip(by_relay, sums, strict=True))
        self._standing = terms if step.rule.standing else {}
        proposals: Proposals = {}
        for term in terms.values():
            for mode, each in term.items():
                proposals.setdefault(mode, []).extend(each)
        return proposals

    async def _collect(self, step: m.Collect, by_relay: dict[str, dict[int, int]]) -> list[Proposals]:
        peers, me = self._session.peers, self._session.host.me.address
        return await every(
            peers.insist(
                relay, replace(step, caller=me, exchanges=tuple(named.items()), below=self._below[relay])
            )
            for relay, named in by_relay.items()
        )
