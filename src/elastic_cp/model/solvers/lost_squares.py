"""The sum of the model's squares over what was not observed, which Gram matrices wrongly include."""

import functools
import math
from collections.abc import Iterator, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.mask import Mask
from elastic_cp.model.solvers.arithmetic import all_but_each, moment
from elastic_cp.model.solvers.cells import Cells

AT_ONCE = 1 << 15


class LostSquares:
    """Halves of that sum's gradients, while the modes other than the slice mode stay as they are."""

    def __init__(self, mask: Mask, slice_mode: int, others: Sequence[Array]) -> None:
        self._mask, self._mode, self._others = mask, slice_mode, others

    def of_slices(self, first: int, rows: Array) -> Array:
        """For the rows of the slices from `first` on."""
        if self._mode not in self._mask.modes:
            return np.asarray(rows @ self._of_any_slice)
        return self._gradients(np.arange(first, first + len(rows)), rows)[self._mode]

    def of_others(self, slices: Array, rows: Array) -> list[Array]:
        """As far as these slices add to the sum."""
        return [each for mode, each in enumerate(self._gradients(slices, rows)) if mode != self._mode]

    @functools.cached_property
    def _of_any_slice(self) -> Array:
        factors = self._with(self._others[0][:0])
        grams = [_gram(rows) for n, rows in enumerate(factors) if n not in (*self._mask.modes, self._mode)]
        lost = sum((p.T @ (p * w[:, None]) for _, w, p in _runs(self._mask, factors)), _gram(factors[0][:0]))
        return np.asarray(math.prod(grams, start=lost), np.float32)

    def _with(self, rows: Array) -> list[Array]:
        return [*self._others[: self._mode], rows, *self._others[self._mode :]]

    def _gradients(self, slices: Array, rows: Array) -> list[Array]:
        mask, factors = self._mask.taken(self._mode, slices), self._with(rows)
        whole = [mode for mode in range(len(factors)) if mode not in mask.modes]
        grams, lost = [_gram(factors[mode]) for mode in whole], _gram(rows[:0])
        rest = math.prod(grams, start=np.ones_like(lost)).astype(np.float32)
        masked, gradients = [factors[mode] for mode in mask.modes], list(map(np.zeros_like, factors))
        for cells, shares, products in _runs(mask, factors):
            lost += products.T @ (products * shares[:, None])
            parts = cells.sum_into_others(shares, products @ rest, masked)
            for mode, part in zip(mask.modes, parts, strict=True):
                gradients[mode] += part
        for mode, others in zip(whole, all_but_each([*grams, lost]), strict=False):
            gradients[mode] = factors[mode] @ others.astype(np.float32)
        return gradients


def _runs(mask: Mask, factors: Sequence[Array]) -> Iterator[tuple[Cells, Array, Array]]:
    """Some of the cells, each as a slice, with their lost shares and the products of their rows."""
    for start in range(0, len(mask.cells), AT_ONCE):
        indices = np.ascontiguousarray(mask.cells[start : start + AT_ONCE])
        cells = Cells(np.arange(len(indices) + 1), indices)
        products = cells.sum_into_slices(np.ones(len(indices)), [factors[mode] for mode in mask.modes])
        yield cells, 1 - mask.weights[start : start + AT_ONCE], products


def _gram(rows: Array) -> Array:
    return len(rows) * moment(rows, None)
