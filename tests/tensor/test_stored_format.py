"""A dataset's files in format 1 must open, and take an add, in every later release."""

from datetime import datetime
from pathlib import Path

import numpy as np

from elastic_cp.protocol.changes.notes import Notes
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.core.datasets import DatasetRecord
from tests.tensor.reading_support import save
from tests.tensor.stored_support import HeldDataset

STORED = Path(__file__).with_name("dataset-1.packed")
NAMES = ["card", "station", "time", "fare", "riders", "tap", "gate"]
MODES = ["card", "station", "time:hour-of-week", "fare"]
LONG_TAP = "tap " * 20
ADDED = {
    "a": [
        ("00A1B2C3D4F5A6B7", "Oak", datetime(2025, 3, 3, 8, 14, 59), 1, 2.0, "7f", -3),
        ("00A1B2C3D4F5A6B7", "Elm", datetime(2025, 3, 9, 23, 59, 1), 2, 0.5, LONG_TAP, 4),
        ("José", "Elm", datetime(2025, 3, 4, 0, 0, 7), 2, 300.0, "T-1", 4),
        ("José", "Oak", datetime(2025, 3, 5, 1, 0, 7), 2, 1.0, "T-2", 4),
        ("erased", "Oak", datetime(2025, 3, 5, 1, 0, 7), 2, 1.0, "T-3", 4),
    ],
    "c": [("José", "Ash", datetime(2025, 3, 10, 5, 0, 9), 7, 1.0, "T-1", 4)],
}


def saved(path, rows):
    return save(path, dict(zip(NAMES, zip(*rows, strict=True), strict=True)))


def test_format_1_opens_and_is_corrected(tmp_path):
    """It was made from `ADDED`, as the files /0 and /1, with a card erased in between."""
    dataset, kinds = HeldDataset(), tuple[DatasetRecord, Notes, dict[str, np.ndarray]]
    dataset.record, notes, dataset.files = stored_format.unpack(
        stored_format.as_array(STORED.read_bytes()), kinds
    )
    dataset.added, dataset.erased = list(notes.added), notes.erased
    cells = {("José", "Ash", 5, 7): 1, ("José", "Oak", 49, 2): 1}
    card = {("00A1B2C3D4F5A6B7", "Oak", 8, 1): 2, ("00A1B2C3D4F5A6B7", "Elm", 167, 2): 0.5}
    assert dataset.opened_cells(3, modes=MODES) == dataset.read_cells(modes=MODES) == cells | card

    again = [(*row[:4], 9.0, *row[5:]) for row in ADDED["a"] if row[0] != "José"]
    dataset.add([saved(tmp_path / "d.parquet", again)], 2)
    assert dataset.opened_cells(1, modes=MODES) == cells | dict.fromkeys(card, 9)
