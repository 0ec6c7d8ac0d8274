"""A Poisson worker's probe: the center's loss on the block's leading slices, which are a fair sample."""

import math

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Probe
from elastic_cp.model.kernel import Inner, Kernel
from elastic_cp.model.problem import Problem

PART = 1 / 16
ENTRIES = (200_000, 1_000_000)
"""The least and the most, over all blocks."""
INNER_STEPS = 5


class Prober:
    def __init__(self, problem: Problem, block: Block, margins: list[Array], block_total: float) -> None:
        self._problem, self._block_total = problem, block_total
        entries = np.clip(PART * problem.totals.nnz, *ENTRIES) * len(block.values) / problem.totals.nnz
        self.slices = min(int(np.searchsorted(block.starts, entries)), len(block.starts) - 1)
        self._total, self._null = _null_loss(block, self.slices, margins, problem.totals.total)

    def probe(self, kernel: Kernel, floor: float) -> Probe:
        """Of the rows that the kernel starts from, scaled up to the block."""
        if self._total == 0:
            return Probe(0.0, 0.0)
        # A replicated row is probed as the center has it.
        steps = INNER_STEPS * self._problem.has_private_slices
        kernel.set_inner(Inner(steps, floor=floor), self._problem.settings.ridge)
        loss = kernel.probe(self.slices) + self._total * math.log(kernel.row_scale / kernel.unit)
        weight = self._block_total / self._total
        return Probe(weight * loss, weight * self._null)


def _null_loss(block: Block, slices: int, margins: list[Array], total: float) -> tuple[float, float]:
    """The sum of the leading slices' values, and the loss there of the margins' outer product."""
    starts = block.starts[: slices + 1]
    values = block.values[: starts[-1]].astype(np.float64)
    own = margins[block.slice_mode][:slices]
    logs = np.log(np.repeat(own, np.diff(starts)))
    mass = own.sum()
    for place, margin in enumerate(margins[: block.slice_mode] + margins[block.slice_mode + 1 :]):
        logs += np.log(margin[block.indices[: starts[-1], place]] / total)
        mass *= margin.sum() / total
    return float(values.sum()), float(mass - (values * logs).sum())
