"""A result as the warm start of a job that only assigns or scores."""

from collections.abc import Iterator

import pyarrow as pa

from elastic_cp.client.api.result import Result
from elastic_cp.client.options import Location
from elastic_cp.client.results.label_tables import texts_of
from elastic_cp.client.results.people import mode_to_assign
from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_named


class FixedResult(Result):
    def __init__(self, path: Location, mode: str | None) -> None:
        super().__init__(path)
        self.assigned = mode or mode_to_assign(self)
        """The one mode that is fitted."""
        self.mode_index(self.assigned)


class OnOpenDates(Result):
    """A warm start whose mode of days is scaled from its own open dates to those of the input.

    Under a log link no scaling of its rows does that, so there the job weighs their cells.
    """

    def __init__(self, whole: Result, mode: str, scales: Array, is_seen: Array) -> None:
        """A label that is not seen was closed throughout its period. It counts as a new one."""
        vars(self).update(vars(whole))
        self._whole, self._mode, self._scales, self._is_seen = whole, mode, scales, is_seen
        parts = zip(texts_of(whole.labels(mode)), (scales / scales.max().clip(1)).tolist(), strict=True)
        self.open_parts = (mode, dict(parts)) if loss_named(whole.summary.loss_name).log_link else None

    def groups(self, mode: str) -> list[Iterator[tuple[pa.Array, Array]]]:
        if mode != self._mode:
            return self._whole.groups(mode)
        rows = self._whole.matrix(mode) * (1 if self.open_parts else self._scales[:, None])
        return [iter([(self._whole.labels(mode).filter(self._is_seen), rows[self._is_seen])])]
