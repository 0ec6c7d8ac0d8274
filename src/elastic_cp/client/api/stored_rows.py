"""A dataset's rows, brought to this machine for `verify` and `inspect`."""

import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import numpy as np

from elastic_cp.client.api.bridge import Bridge
from elastic_cp.errors import ElasticError
from elastic_cp.model.block import Array
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.access.summing import PAUSE_S, TRIES
from elastic_cp.protocol.access.windows import FoundWindow, WindowReader, find_window
from elastic_cp.protocol.core.ports import Unreachable
from elastic_cp.protocol.windows.parts import span_of_index
from elastic_cp.tensor.input.batch_reader import Piece
from elastic_cp.tensor.source import Batch, InputOptions, Schema
from elastic_cp.tensor.stored.batches import ALL_HASHES, batches, prefixes_of
from elastic_cp.tensor.stored.file_format import Span
from elastic_cp.tensor.stored.window import Question

T = TypeVar("T")


class StoredRows:
    """Of one version. Several threads may read at once."""

    def __init__(
        self,
        control: Control,
        bridge: Bridge,
        name: str,
        options: InputOptions,
        loss: str,
        window: FoundWindow | None = None,
    ) -> None:
        """Another process's `window` gives the same version."""
        self.window = window = window or bridge.run(find_window(control, name, options))
        self.record, self.schema, self.options = window.record, window.inputs.schema, window.options
        self._run, self._reader, self._loss = bridge.run, WindowReader(control, window.holders), loss
        self._sources = {source.file: source for source in window.inputs.sources}
        holding = window.inputs.sources[0].holding
        assert holding and window.inputs.dataset
        self.counts = window.inputs.dataset.counts
        self.holding, self.rows_by_day = holding, window.record.rows_by_day
        self.rows = sum(file.rows for file in self._sources)
        """Of the files, before any is left out."""

    def pieces(self, hashes: range = ALL_HASHES) -> list[Piece]:
        """Those that may have rows of the long column's labels with these hashes."""
        low, high = prefixes_of(hashes)
        files = (
            file
            for file, own in self._sources.items()
            if own.tiles and own.tiles.low < high and low < own.tiles.high
        )
        return [Piece(file, number) for file in files for number in range(file.pieces)]

    def read(self, piece: Piece, schema: Schema, hashes: range = ALL_HASHES) -> Iterator[Batch]:
        tiles = self._sources[piece.file].tiles
        assert tiles

        def parts(span: Span) -> Array:
            return self._run(self._reader.parts(tiles, span)) if any(span.sizes) else np.empty(0, np.uint8)

        question = Question(self.holding, schema, self.options, self._loss)
        cancelled = self._run(self._reader.cancelled(tiles))
        return batches(parts, span_of_index(tiles), cancelled, question, piece.number, hashes)


def on_one_version(find: Callable[[], StoredRows], work: Callable[[StoredRows], T]) -> T:
    """Begins again if a file has gone meanwhile."""
    for attempt in range(TRIES):
        time.sleep(PAUSE_S * (attempt > 1))
        try:
            return work(find())
        except Unreachable as error:
            failure = error
    raise ElasticError(str(failure))
