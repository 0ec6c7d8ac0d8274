"""The likeness of components, by which those of two models are paired.

Likeness is the cosine of two rank-one tensors: the factor match score of Acar, Dunlavy, Kolda and Mørup's
"Scalable tensor factorizations for incomplete data" (2011), without the weights and the slice mode.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.scoring.zeros import in_float64

TWINS = 1 - 1e-8
"""The cosine of components that differ only by rounding."""


def paired(likeness: Array) -> tuple[Array, Array]:
    """For each row of a square matrix, a column of its own and the entry there. The largest entry first."""
    likeness = likeness.copy()
    partners, found = np.zeros(len(likeness), np.int64), np.zeros(len(likeness))
    for _ in partners:
        component, partner = divmod(int(likeness.argmax()), len(likeness))
        partners[component], found[component] = partner, likeness[component, partner]
        likeness[component] = likeness[:, partner] = -1
    return partners, found


def twins(model: Sequence[Array]) -> Array:
    """True for each component that is the same as an earlier one."""
    grams = np.asarray(math.prod(sum(part.T @ part for part in in_float64(rows)) for rows in model))
    return np.asarray(
        np.triu(grams > TWINS * np.sqrt(np.outer(np.diag(grams), np.diag(grams))), 1).any(axis=0)
    )
