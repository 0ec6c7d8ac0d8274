"""Lets unlike blocks that share rows each take a step of its own, and still agree on the optimum.

There each block's gradient stays large, and only their sum vanishes. So a step that is shortened, or solved
with the block's own Hessian, is a bias. Each block therefore adds a tilt to its gradient, which grows for as
long as its proposals differ from the center. The tilts add up to zero, and converged they cancel each block's
own gradient. They are the multipliers of consensus ADMM (Boyd and others, 2011, section 7).
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array


class Consensus:
    """Lists have the slice mode first."""

    def __init__(self, mean_cells: Sequence[Array], slice_prior: float, private: Sequence[bool]) -> None:
        """A tilt grows as firmly as the Hessian that all rows share holds its row: by the row's mean cell."""
        self._rates = [each[:, None].astype(np.float32) for each in mean_cells]
        self._rates[0] *= slice_prior
        self._shared = [n for n, is_private in enumerate(private) if not is_private]
        self._tilts: list[Array] = []
        self._proposed: dict[int, tuple[Array, Array, Array]] = {}
        self._taken = 1.0

    def propose(
        self, center: Sequence[Array], moved: Sequence[Array], curvatures: Sequence[Array], taken: float
    ) -> list[Array]:
        """With the very matrices that the owners weigh by, or the tilts would not add up to zero.

        `taken` is the part of the way to the proposals' mean that the center will go. Returns the rows
        to propose, shifted by their tilts. The shifts cancel, or else restore the sum that late blocks upset.
        """
        self._proposed = {n: (center[n], moved[n], curvatures[n]) for n in self._shared if n < len(moved)}
        self._taken, shifted = taken, list(moved)
        for n in self._proposed:
            sizes = np.sqrt(np.diag(curvatures[n])) + 1e-30
            inverse = np.linalg.pinv(curvatures[n] / np.outer(sizes, sizes)) / np.outer(sizes, sizes)
            shifted[n] = moved[n] + ((self._tilts[n] / self._rates[n]) @ inverse).astype(np.float32)
        return shifted

    def tilts(self, center: Sequence[Array]) -> list[Array]:
        """`center` is what came of the last proposal. Private slices have no tilts."""
        self._tilts = self._tilts or [
            np.zeros_like(rows if n or n in self._shared else rows[:0]) for n, rows in enumerate(center)
        ]
        for n, (before, moved, curvature) in self._proposed.items():
            mean = before + (center[n] - before) / self._taken
            self._tilts[n] += self._rates[n] * ((moved - mean) @ curvature.astype(np.float32))
        self._proposed = {}
        return self._tilts
