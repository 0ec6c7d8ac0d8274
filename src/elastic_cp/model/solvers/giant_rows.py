"""Newton's method for the rows of giant slices, under the non-negative losses other than Poisson.

Multiplicative steps take a component out of a row only as the reciprocal of their number. What is left of it
in a giant's row outweighs all of its own slices, and bends its pattern to the giant's.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import NonnegativeLoss
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.cells import products_at
from elastic_cp.model.solvers.chunks import Chunk, other_sizes
from elastic_cp.model.solvers.dominance import hubs_among, rest_beside_hubs
from elastic_cp.model.solvers.steps import are_listed

LEAST_RATIO = 1000
"""Of a giant to the mean of the other slices."""
LENGTHS = (1, 1 / 2, 1 / 4, 1 / 8)
AT_ONCE = 1 << 14


class Giants(NamedTuple):
    slices: Sequence[int] = ()
    """Those that are full enough to visit each of their cells."""
    rest: float = 1.0
    """The part of the block that all of them leave."""


def giants_of(block: Block, margin: Array) -> Giants:
    """The few of many slices that hold nearly all of the block. `margin` is that of the slice mode."""
    hubs, sizes = hubs_among(margin).tolist(), other_sizes(block)
    if not hubs or margin[hubs].min() < LEAST_RATIO * np.delete(margin, hubs).mean():
        return Giants()
    entries = {each: int(block.starts[each + 1] - block.starts[each]) for each in hubs}
    full = [each for each in hubs if block.only_given or are_listed(sizes, entries[each])]
    return Giants(full, rest_beside_hubs(margin))


def stepped(
    loss: NonnegativeLoss, block: Block, giant: Chunk, row: Array, others: Sequence[Array], penalty: Array
) -> Array:
    """The row of a chunk of one slice, after a step that does not raise its loss.

    Each square of the row's entries also costs its `penalty`.
    """
    wide = [other.astype(np.float64) for other in others]

    def runs(row: Array) -> Iterator[tuple[Array, Array, Array, Array | float]]:
        """The other modes' products, the model, the values and the weights."""
        for indices, x in _cells(block, giant):
            products = products_at(indices, wide)
            observed = block.observed_at(giant.first, np.array([0, len(x)]), indices)
            yield products, np.maximum(products @ row, 1e-25), *loss.exposed(x, observed)

    def cost(row: Array) -> float:
        own = math.fsum((weights * loss.value(x, m)).sum() for _, m, x, weights in runs(row))
        return own + float(penalty @ np.square(row, dtype=np.float64))

    gradient, hessian = 2 * penalty * row, np.diag(2 * penalty)
    for products, m, x, weights in runs(row):
        gradient += (weights * loss.derivative(x, m)) @ products
        curvatures = weights * np.maximum(loss.rise(m), loss.fall(x, m)) / (m * loss.damping)
        hessian += (products.T * curvatures) @ products
    move, before = (
        ill_conditioning.stepped(hessian, row[None].astype(np.float64), -gradient[None])[0] - row,
        cost(row),
    )
    return next((moved for length in LENGTHS if cost(moved := row + length * move) < before), row)


def _cells(block: Block, giant: Chunk) -> Iterator[tuple[Array, Array]]:
    indices, x = giant.nonzeros.indices, giant.x
    if not block.has_no_zeros_to_add:
        x = np.zeros(sizes := other_sizes(block), np.float32)
        x[tuple(indices.T)] = giant.x
        indices, x = np.indices(sizes, np.uint32).reshape(len(sizes), -1).T, x.ravel()
    for run in (slice(start, start + AT_ONCE) for start in range(0, len(x), AT_ONCE)):
        yield np.ascontiguousarray(indices[run]), x[run].astype(np.float64)
