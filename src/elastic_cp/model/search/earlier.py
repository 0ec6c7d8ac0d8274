"""What a warm start knows of the result that it starts from, beside its rows."""

import msgspec

CUT_SHORT = "the time limit cut the search short"
"""The end of the note by which a result tells that."""


class Earlier(msgspec.Struct, frozen=True):
    """Of a Poisson result."""

    weights: tuple[float, ...]
    gain: float
    """Over the null model, for each count."""
    weekdays: tuple[int, ...] = ()
    """How many Mondays, Tuesdays and so on it had. Empty unless that is certain."""
    is_settled: bool = True
    """Whether its search and its training both came to their end. If not, as good a gain proves nothing."""
    job: str = ""
    """Whose saved version may still have its private rows."""
