"""How the rows that a block holds lie in the shards: cutting its proposals, and joining what it reads."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Proposal
from elastic_cp.model.paging import paged
from elastic_cp.model.subsets import Subset, Subsets
from elastic_cp.protocol.epochs.session import Span
from elastic_cp.protocol.train.owner import Part, Rows


class Layers:
    def __init__(self, spans: list[list[Span]], subsets: Subsets) -> None:
        self.subsets = subsets
        self.by_shard: dict[int, Subsets] = {each.shard: {} for own in spans for each in own}
        """The same, of each of the block's shards."""
        self.spans = list(spans)
        """In the block's own rows."""
        for mode, subset in subsets.items():
            flags, self.spans[mode], stop = subset.flags(), [], 0
            for each in spans[mode]:
                own = self.by_shard[each.shard][mode] = Subset.of(flags[each.start : each.stop])
                self.spans[mode].append(Span(each.shard, stop, stop := stop + own.count))

    def cut(self, proposals: list[Proposal | None]) -> dict[int, Part]:
        """One part for every shard that the block touches, so that all of them count the exchange.

        A rest has no counts, and is in no part.
        """
        parts: dict[int, Part] = {shard: {} for shard in self.by_shard}
        for mode, (spans, proposal) in enumerate(zip(self.spans, proposals, strict=True)):
            for each in spans:
                subset = self.by_shard[each.shard].get(mode)
                # Even without a row, since the owner must rescale the others to the step's counts.
                if proposal is not None and (subset.size if subset else each.stop > each.start):
                    rows = paged.part(proposal.rows, each.start, each.stop)
                    parts[each.shard][mode] = replace(proposal, rows=rows, subset=subset)
        return parts

    def joined(self, rows: Mapping[int, Rows], mode: int) -> Array:
        """From each shard's rows, which have been cut down to `by_shard`."""
        pieces = [rows[each.shard][mode] for each in self.spans[mode]]
        if mode not in self.subsets:
            return paged.joined(pieces)
        rest = np.sum([piece[-1:] for piece in pieces], axis=0, dtype=np.float64).astype(np.float32)
        return np.concatenate([*(piece[:-1] for piece in pieces), rest])
