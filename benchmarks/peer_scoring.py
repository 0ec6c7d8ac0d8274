"""One scorer for every package that `peers.py` runs: float64 NumPy, sharing no code with any of them."""

from dataclasses import dataclass
from functools import cached_property, reduce
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

LOSSES = ("poisson", "gaussian", "bernoulli-odds")
LOG_GUARD = 1e-10
ENTRIES_AT_ONCE = 8192
CELLS_AT_ONCE = 1 << 20
MAX_CELLS = 1_000_000_000


@dataclass(frozen=True)
class Model:
    weights: np.ndarray
    factors: list[np.ndarray]

    def total(self) -> float:
        return float(self.weights @ np.prod([factor.sum(axis=0) for factor in self.factors], axis=0))

    def total_of_squares(self) -> float:
        grams = np.prod([factor.T @ factor for factor in self.factors], axis=0)
        return float(self.weights @ grams @ self.weights)

    def total_of_log1p(self) -> float:
        """Exact up to MAX_CELLS cells. Beyond, a fixed sample of the longest mode's slices estimates only
        the difference from `total`."""
        *others, longest = sorted(self.factors, key=len)
        rank = len(self.weights)
        across = reduce(
            lambda left, right: (left[:, None] * right).reshape(-1, rank), others, self.weights[None]
        )
        sample = longest[
            np.random.default_rng(0).permutation(len(longest))[: max(1, MAX_CELLS // len(across))]
        ]
        difference = 0.0
        step = max(1, CELLS_AT_ONCE // len(across))
        for first in range(0, len(sample), step):
            cells = sample[first : first + step] @ across.T
            difference += np.log1p(cells).sum() - cells.sum()
        return self.total() + float(difference) * len(longest) / len(sample)

    def at(self, coords: np.ndarray) -> np.ndarray:
        values = np.empty(len(coords))
        for first in range(0, len(coords), ENTRIES_AT_ONCE):
            run = slice(first, first + ENTRIES_AT_ONCE)
            rows = (factor[indices] for factor, indices in zip(self.factors, coords[run].T, strict=True))
            values[run] = reduce(np.multiply, rows) @ self.weights
        return values


class Problem:
    """A loss, and a folder of Parquet files with one column a mode, then the value. Cells must not repeat."""

    def __init__(self, folder: Path, loss_name: str) -> None:
        table = pq.read_table(sorted(map(str, folder.glob("*.parquet"))))
        *modes, value = table.column_names
        # In order, the peers' gathers stay in cache.
        table = table.sort_by([(mode, "ascending") for mode in modes])
        self.loss_name = loss_name
        self.values = table[value].to_numpy().astype(np.float64)
        self.labels = {}
        self.coords = np.empty((len(table), len(modes)), np.int64)
        for axis, mode in enumerate(modes):
            self.labels[mode], self.coords[:, axis] = np.unique(table[mode].to_numpy(), return_inverse=True)
        self.shape = tuple(map(len, self.labels.values()))

    def margins(self) -> list[np.ndarray]:
        return [np.bincount(indices, self.values) / self.values.sum() for indices in self.coords.T]

    def loss(self, model: Model) -> float:
        predicted = model.at(self.coords)
        if self.loss_name == "gaussian":
            return model.total_of_squares() + float(self.values @ (self.values - 2 * predicted))
        every_cell = model.total() if self.loss_name == "poisson" else model.total_of_log1p()
        return every_cell - float(self.values @ np.log(predicted + LOG_GUARD))

    @cached_property
    def null_loss(self) -> float:
        if self.loss_name == "gaussian":
            return float(self.values @ self.values)
        return self.loss(Model(np.array([self.values.sum()]), [margin[:, None] for margin in self.margins()]))

    def score(self, model: Model) -> dict[str, float]:
        """The loss, and the share of deviance explained."""
        saturated = float(self.values @ (1 - np.log(self.values))) if self.loss_name == "poisson" else 0.0
        loss = self.loss(model)
        return {"loss": loss, "fit": (self.null_loss - loss) / (self.null_loss - saturated)}

    def read_export(self, folder: Path, weights: list[float]) -> Model:
        """The factors of an elastic-cp result, with their rows in this problem's order."""
        factors = []
        for mode, labels in self.labels.items():
            table = pq.read_table(folder / "factors" / mode).sort_by("label")
            if not np.array_equal(table["label"].to_numpy(), labels):
                raise ValueError(f"{folder}: the labels of {mode} are not the input's")
            columns = [table[f"c{component}"].to_numpy() for component in range(len(weights))]
            factors.append(np.column_stack(columns).astype(np.float64))
        return Model(np.array(weights), factors)
