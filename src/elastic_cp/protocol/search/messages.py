"""The requests of the search for components."""

import msgspec
import numpy as np

from elastic_cp.model.problem import Problem
from elastic_cp.model.search.continuation import Counted, Earlier
from elastic_cp.model.search.samples import Cut, Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.stored import Stored
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.tensor.days.calendar import Rescaling
from elastic_cp.tensor.factor_files import EarlierRows
from elastic_cp.tensor.source import Schema


class SearchSetting(msgspec.Struct, frozen=True, kw_only=True):
    """Where a searcher finds its samples and their labels."""

    problem: Problem
    schema: Schema
    layer_sizes: tuple[tuple[int, ...], ...]
    warm_pieces: tuple[Located, ...] = ()
    dictionaries: tuple[Located, ...]
    """Of the shards of every mode but the slice mode, in order."""
    alike: bool
    """Whether each block is a fair sample."""
    training: tuple[Cut, ...]
    validation: tuple[Cut, ...]
    addresses: dict[int, str]
    """By block."""
    distant: frozenset[int]
    """The blocks on other hosts."""
    relays: dict[int, str] = {}
    """By block, any node through which its excerpts for all searchers come."""


class RunTrial(Request[float], frozen=True):
    """Answered with the score. The rows stay on the node until the next generation."""

    epoch: Epoch
    generation: int
    trial: Trial
    parent: Located | None
    setting: SearchSetting
    time_left_s: float | None
    """After which the trial is cut short, and scored as it stands."""

    @property
    def seed(self) -> int:
        return self.trial.seed

    @property
    def rank(self) -> int:
        return self.setting.problem.settings.rank


class Continue(Request[Counted | None], frozen=True):
    """Matches a warm start's labels to the tensor's, and counts its patterns on the training sample."""

    epoch: Epoch
    setting: SearchSetting
    rows: Located
    earlier: Earlier | None
    rescaling: Rescaling | None = None


class KeepTrial(Request[Stored], frozen=True):
    epoch: Epoch
    rank: int
    file: str
    in_memory: bool = False
    """Whether the file is only to be served until the epoch ends."""


class SaveTrial(Request[Stored], frozen=True):
    """Saves a model that was kept in memory, under another name."""

    epoch: Epoch
    kept: Located
    file: str


class FetchFirstRows(Request[dict[str, EarlierRows] | None], frozen=True):
    """Before they are needed."""

    epoch: Epoch
    file: Located
    source: str | None
    """A node to ask in the place of its holders."""
    is_of_a_peer: bool = False
    """Only then is it answered with the rows."""


class EndSearch(Request[None], frozen=True):
    epoch: Epoch
    rank: int


class GetExcerpt(Request[Sample], frozen=True):
    epoch: Epoch
    problem: Problem
    cut: Cut


class GetPackedExcerpt(Request[np.ndarray], frozen=True):
    """The same, compressed. That costs less than it saves in encryption, and is done once for a cut."""

    epoch: Epoch
    problem: Problem
    cut: Cut
    source: str | None = None
    """The block's address, if this goes to a relay, which asks there once."""
