"""The contents of `result.json`."""

from pathlib import Path
from typing import Any

import msgspec

from elastic_cp.client.results.layout import SUMMARY
from elastic_cp.cluster import json_files
from elastic_cp.errors import InputError
from elastic_cp.model.problem import EPSILON
from elastic_cp.tensor.source import DateOrder

FORMAT = 1


class Fingerprint(msgspec.Struct, frozen=True):
    path: str
    size: int
    fingerprint: str


class SavedVersion(msgspec.Struct, frozen=True):
    version: int
    loss: float
    fit: float
    seconds: float
    """Of fitting, loading left out."""
    exchanges: float
    bytes_exchanged: int


class Event(msgspec.Struct, frozen=True):
    time: float
    """Seconds since 1970."""
    kind: str
    """`note` or `failure`."""
    text: str


def without_quotes(event: Event) -> Event:
    """For a result that is to be shared. Why an earlier run failed may quote a label of the input."""
    return msgspec.structs.replace(event, text="failed") if event.text.startswith("failed: ") else event


class Origin(msgspec.Struct, frozen=True):
    """The result that a job was warm-started from."""

    path: str
    job: str
    version: int
    weights: list[float]


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """docs/results.md describes each field."""

    format: int
    software_version: str
    job: str
    version: int
    converged: bool
    loss_name: str
    epsilon: float = EPSILON
    loss: float
    standard_error: float
    null_loss: float
    saturated_loss: float
    fit: float
    rank: int
    weights: list[float]
    modes: list[str]
    omitted_modes: list[str]
    shape: list[int]
    value: str | None
    nnz: int
    repeats: int
    dropped_rows: int
    exchanges: float
    bytes_exchanged: int
    seconds: dict[str, float]
    phase_seconds: dict[str, float]
    copies_on_one_host: bool
    options: dict[str, Any]
    warm_start: Origin | None
    grid: list[int]
    slice_mode: int
    layer_sizes: list[list[int]]
    history: list[SavedVersion]
    events: list[Event]
    inputs: list[Fingerprint]
    date_orders: dict[str, DateOrder] = {}

    @property
    def identity(self) -> tuple[str, int]:
        return self.job, self.version

    def write(self, folder: Path) -> None:
        (folder / SUMMARY).write_bytes(json_files.encode(self))

    @staticmethod
    def read(folder: Path) -> "Summary":
        path = folder / SUMMARY
        try:
            summary = json_files.read(path, Summary, FORMAT)
        except OSError as error:
            raise InputError(f"{folder} is not a result: {SUMMARY}: {error.strerror}") from error
        if len(summary.weights) != summary.rank or len(summary.shape) != len(summary.modes):
            raise InputError(f"{path} is damaged: its weights, rank, modes and shape disagree")
        return summary
