"""Annealing on a sample whose slices have gaps of their own, since the mask varies along the slice mode.

A mini-batch's counts have its slices' gaps, which would pass for a pattern. So each gets the counts that the
model expects in those very gaps. The running average is then at full exposure, where it can be softened,
split and merged like any other.
"""

import numpy as np

from elastic_cp.model.block import Block
from elastic_cp.model.kernel import Ending, Kernel, column_sums
from elastic_cp.model.solvers.exposure import observed_shares

_ENDLESS = 2**62


class GapFillingKernel(Kernel):
    def __init__(self, block: Block, rank: int, threads: int = 1) -> None:
        super().__init__(block, rank, threads=threads)
        assert block.mask
        self._gaps, self._own = block.mask, np.zeros((len(block.starts) - 1, rank), np.float32)
        self._batch, self._counted = _ENDLESS, 0

    def set_steps(self, *, batch: int, memory: float, anchor: float = 0.0) -> None:
        self._batch = batch
        super().set_steps(batch=_ENDLESS, memory=memory, anchor=anchor)

    def _begin_to_follow_mask(self) -> None:
        self._attach(slice_counts=self._own)
        self.expose_slices_to(self.replica())

    def advance(self, entries: int) -> int:
        done = 0
        while done < entries and self._starts[-1]:
            left = int(self._starts[-1] - self._starts[self.cursor])
            done += self._count_run(min(entries - done, self._batch - self._counted, left))
            if self._counted >= self._batch:
                self.finish()
        return done

    def finish(self) -> Ending:
        self._counted = 0
        return super().finish()

    def _count_run(self, entries: int) -> int:
        """Counts the next slices, with their gaps, and returns how many nonzeros they held."""
        first, mode, shared = self.cursor, self._slice_mode, self.replica()
        if not entries:
            self.seek(0)
            return 0
        end = int(np.searchsorted(self._starts, self._starts[first] + entries))
        gaps, own = self._gaps.taken(mode, np.arange(first, end)), self._own[first:end]
        factors = [*shared[:mode], own, *shared[mode:]]
        self._arrays["slices_observed"][first:end, : self._rank] = observed_shares(gaps, factors, [mode])[0]
        self._counted += (done := self._visit(entries))
        observed = observed_shares(gaps, factors, [each for each in range(len(factors)) if each != mode])
        mass = column_sums(own)
        for counts, rows, shares in zip(self._by_mode("counts"), shared, observed, strict=True):
            counts += rows * ((1 - shares) * (mass / (column_sums(rows) + 1e-30)).astype(np.float32))
        return done
