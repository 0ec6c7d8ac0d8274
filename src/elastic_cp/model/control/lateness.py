"""How far behind each block is, and so how firmly its standing proposal holds the center back."""

from collections.abc import Collection, Iterable

import msgspec
import numpy as np

from elastic_cp.model.control.tally import Tally

STALE = 0.25
"""Steps, as a mean over the nonzeros.

A stationary point must be seen from the last exchange of blocks further behind.
"""
HELD = 0.75
"""The same. By then the others have settled around the late blocks' proposals."""
SLIGHT = 1 / 32
"""Of the nonzeros. Late blocks with no more let the center go as far as the most momentum carries it."""


class LatenessState(msgspec.Struct, frozen=True, array_like=True):
    steps: int
    travelled: float
    forgone: np.ndarray
    by_step: np.ndarray
    by_amount: np.ndarray
    """These two have a column for each block."""


class Lateness:
    def __init__(self, blocks: int, travelled: float, plain_stride: float) -> None:
        """`plain_stride` is that of a step without momentum."""
        self._plain_stride = plain_stride
        self.steps = 0
        self.travelled = travelled
        """The strides of all steps so far."""
        self.forgone = [0.0, 0.0]
        """By step, the strides before it that late blocks undid."""
        self._shares = np.zeros(blocks)
        self.entries = np.zeros(blocks)
        self._heard_in, self._heard_before, self._read_in, self._origins = np.zeros((4, blocks), int)
        """By block: its latest step, the same before this one, the step whose rows it has read, and the step
        that its proposal came from."""
        self._read_at, self._origins_at = np.full((2, blocks), travelled)
        """The travel at the last two of those."""

    def record(self, tally: Tally) -> None:
        self.steps += 1
        self._heard_before, blocks = self._heard_in.copy(), list(tally.work)
        self._origins[blocks], self._origins_at[blocks] = self._read_in[blocks], self._read_at[blocks]
        self._heard_in[blocks], self.entries[blocks] = self.steps, [size for _, size in tally.work.values()]
        self._shares = self.entries / self.entries.sum()
        stride = float(tally.strides / self.entries.sum())
        self.travelled += (counted := min(stride, self._longest_stride()))
        self.forgone.append(self.forgone[-1] + stride - counted)
        self.note_reading(blocks)

    def note_reading(self, blocks: Collection[int]) -> None:
        """They read the present center."""
        self._read_in[list(blocks)], self._read_at[list(blocks)] = self.steps, self.travelled

    def state(self) -> LatenessState:
        by_step = np.array([self._heard_in, self._heard_before, self._read_in, self._origins])
        by_amount = np.array([self.entries, self._read_at, self._origins_at])
        return LatenessState(self.steps, float(self.travelled), np.array(self.forgone), by_step, by_amount)

    def go_on(self, state: LatenessState) -> None:
        self.steps, self.travelled, self.forgone = state.steps, state.travelled, state.forgone.tolist()
        self._heard_in, self._heard_before, self._read_in, self._origins = np.array(state.by_step)
        self.entries, self._read_at, self._origins_at = np.array(state.by_amount)
        self._shares = self.entries / (self.entries.sum() or 1)

    @property
    def latest(self) -> list[int]:
        """The blocks that the latest step named."""
        return list(map(int, np.flatnonzero(self._heard_in == self.steps)))

    @property
    def oldest_step(self) -> int:
        """In which some block was heard last."""
        return int(self._heard_before.min())

    @property
    def is_held(self) -> bool:
        """Whether only a late block's exchange can move the center much further."""
        return bool((self.steps - self._heard_in) @ self._shares > HELD)

    @property
    def has_jumped(self) -> bool:
        """Whether the latest step took in late blocks of some weight, whose effect no progress estimate has
        shown yet.
        """
        returned = (self._heard_in == self.steps) & (self._heard_before < self.steps - 1)
        return bool(returned @ self._shares > SLIGHT)

    def oldest_origin(self, blocks: Iterable[int]) -> int:
        return int(self._origins[list(blocks)].min())

    def is_stale(self, since: int) -> bool:
        """Of the blocks whose latest exchange had its effect before that step."""
        return bool(
            (self.steps - 1 - self._heard_before) * (self._heard_before < since) @ self._shares > STALE
        )

    def _longest_stride(self) -> float:
        """A proposal pulls the center back to where it came from. Once the late ones' pull undoes a whole
        step, the momentum is spent, and counting on it would make a held center seem to have converged.
        """
        if not (late := self._shares * (self._heard_in < self.steps)).any():
            return np.inf
        pull = late @ (self.travelled - self._origins_at)
        return max(float((self._plain_stride - pull) / late.sum()), self._plain_stride)
