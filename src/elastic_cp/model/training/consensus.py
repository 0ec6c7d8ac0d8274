"""Lets unlike blocks that share rows each take a step of its own, and still agree on the optimum.

There each block's gradient stays large, and only their sum vanishes. So a step that is shortened, or solved
with the block's own Hessian, is a bias. Each block therefore adds a tilt to its gradient, which grows for as
long as its proposals differ from the center. The tilts add up to zero, and at rest they cancel each block's
own gradient. They are the multipliers of consensus ADMM (Boyd and others, 2011, section 7).
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array


class Consensus:
    def __init__(self, mean_cells: Sequence[Array], slice_prior: float) -> None:
        """A tilt grows as firmly as the steps' prior holds its row, which is by the row's mean cell."""
        self._rates = [each[:, None].astype(np.float32) for each in mean_cells]
        self._rates[0] *= slice_prior
        self._tilts: list[Array] = []
        self._proposed: list[tuple[Array, Array]] = []

    def propose(self, moved: Sequence[Array], curvatures: Sequence[Array]) -> None:
        """With the very matrices that the owners weigh by, or the tilts would not add up to zero."""
        self._proposed = list(zip(moved, curvatures, strict=False))

    def tilts(self, center: Sequence[Array]) -> list[Array]:
        """`center` is what came of the last proposal."""
        self._tilts = self._tilts or [np.zeros_like(rows) for rows in center]
        for mode, (moved, curvature) in enumerate(self._proposed):
            self._tilts[mode] += self._rates[mode] * ((moved - center[mode]) @ curvature.astype(np.float32))
        self._proposed = []
        return self._tilts
