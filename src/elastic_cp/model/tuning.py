"""Each method's tuned settings. journal/tuning-the-baselines.md says how they were found."""

from typing import NamedTuple

from elastic_cp.model.problem import Settings


class Tuning(NamedTuple):
    passes: float
    """The shortest period, in passes over a block. For `sync` it is the mini-batch."""
    most_passes: float
    """The longest period, for when exchanges are slow."""
    least_step: float
    """A stall halves the step, down to this."""
    most_pull: float = 0.0
    """A stall raises the spring's strength, up to this."""
    exploring_stalls: int = 1
    """Exploring ends at this many stalls."""
    head_start: int = 0
    """Training after that begins as if it had stalled this often."""


_POISSON = {
    "elastic": Tuning(1, 4, 1 / 4, 0.5, head_start=2),
    "average": Tuning(1, 4, 1 / 8, exploring_stalls=2, head_start=2),
    "tied": Tuning(1 / 4, 1 / 4, 1 / 16),
    "sync": Tuning(1, 1, 1, exploring_stalls=4),
}
_OTHER_LOSSES = {
    "elastic": Tuning(1, 4, 1 / 8, 0.5),
    "average": Tuning(1, 4, 1 / 8),
    "tied": Tuning(1, 1, 1 / 8),
    "sync": Tuning(1, 1, 1 / 8),
}


def tuning_for(settings: Settings) -> Tuning:
    return (_POISSON if settings.is_poisson else _OTHER_LOSSES)[settings.method]
