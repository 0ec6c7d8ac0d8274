"""The one measure by which a fit ends: how fast the center still gains, overall and in any group of slices.

Along a solver's step the loss falls by the squared gradient, in the solver's own metric. So the gain for each
synchronous pass is the residual of the optimality conditions, in the very terms that define "converged". It
is taken over a window of rounds that grows with the fit, so that bounded noise counts for less and less.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.control.lateness import SLIGHT, Lateness
from elastic_cp.model.control.tally import Tally, add_progress_estimates
from elastic_cp.model.exchange import ProgressEstimate
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.steps import samples_zeros
from elastic_cp.model.training.budget import MANY_SLICES
from elastic_cp.model.training.groups import has_slight_noise, noisy_groups

HORIZON = 200
OVERALL_GAIN = 0.01
"""Of the gain over the null model.

A fit is converged if `HORIZON` passes at its present pace gain no more.
"""
LEAST_DRAWN_GAIN = 0.01
"""Of the deviance, where a log link draws its zeros. No sample tells a hundredth of that from no gain."""
GROUP_GAIN = 0.12
"""The same for a group. Half of what "converged" allows, since neighbouring labels may gain together."""
NEAR_ZERO, NEAR_ZERO_RIGOUR, NEAR_ZERO_PATIENCE = 0.1, 10, 2
"""Where a small group has under this part of the median gain, a 512th may have next to none. So groups must
then be so many times as slow, until the fit has gone this many times as far as to its first convergence."""
LEAST_GAIN = 0.1
"""Of the mean group's. "Converged" holds a group against at least this."""
NOISY_PATIENCE = 200
"""Passes for which small groups are waited for where the noise is slight."""
SHORT_FIT = 5
"""Rounds. The window is a third of those beyond them."""
CREEPING_FIT = 15
"""Rounds. A fit that converges in fewer has a pace that falls steeply, and leaves little to any slice."""
GATHERING = 0.5
"""A fit whose residual rises above this may be leaving a saddle, which a short window would take for
convergence.
"""
RECALLED = 25
"""Rounds of before the wait for late blocks that then count again. Under noise a rise tells nothing."""
LONGEST_WINDOW = 100
LEAST_NOISY_WINDOW = 3
"""Where steps sample their zeros, one round may be flat by chance, and cannot show its own error."""
LEAST_THOROUGH_WINDOW = 8
"""Steps that confirm convergence begin without momentum."""
DIVERGENCE = 0.5
WORSE_THAN_NULL = 0.01
"""Of the deviance. A fit that is so much worse may have diverged."""
WILD = 100.0
"""The same for one that surely has."""
REMEMBERED_PACES = 8
REMEMBERED_WINDOW, REMEMBERED_ROUNDS = 6, 24
"""Of a `History`: for the window, and with those since a late block's last exchange."""
CLOSING_IN, ROUNDING = 0.1, 1e-7
"""Least squares is not converged while a round removes this part of what is left, down to the progress
estimate's rounding. Of a nearly exact tensor that is next to nothing of the deviance, but a cell's error goes
as its root."""


class Round(NamedTuple):
    step: int
    """Of this epoch, from 1. It is 0 for a round of an earlier one."""
    travelled: float
    """The strides of all steps so far."""
    loss: float
    groups: Array


class Trend(msgspec.Struct, frozen=True, array_like=True):
    """What an epoch leaves to the next.

    A new replica estimates from another sample, so only differences hold.
    """

    travelled: float = 0.0
    paces: list[tuple[float, float]] = []
    rounds: list[bytes] = []
    """If a window needs several: the travel, the loss and the groups of some, less those of the latest."""


class History(msgspec.Struct, frozen=True, array_like=True):
    """What an epoch leaves to the next if the replicas stay, so that their estimates still compare."""

    total: ProgressEstimate
    rounds: list[tuple[int, float, float, np.ndarray]]
    count: int
    restarted: int
    first_loss: float
    least_loss: float
    first_convergence: float
    residual: float
    fall: float


class Stationarity:
    def __init__(self, problem: Problem, earlier: Trend, lateness: Lateness) -> None:
        self._earlier = earlier
        self.rounds: list[Round] = []
        self._total = ProgressEstimate(0.0, 0.0, np.zeros(()))
        """Of every block's latest progress estimate."""
        self._restarted = 0
        """The entries of the blocks whose gain the round under way lacks, since their workers are new."""
        self._lateness = lateness
        self._first_loss = self._least_loss = np.inf
        self._count = self._set_aside = 0
        self._blocks, self._complete_rounds = problem.blocks, np.inf
        """The rounds since a step lacked a block."""
        self._least_explained = LEAST_DRAWN_GAIN * (loss_of(problem).log_link and samples_zeros(problem))
        self._least_window = 1 if loss_of(problem).closed_form else LEAST_NOISY_WINDOW
        self._least_window = LEAST_THOROUGH_WINDOW if problem.thorough else self._least_window
        self._has_small_groups = (
            loss_of(problem).by_counts and problem.shape[problem.slice_mode] < MANY_SLICES
        )
        self._is_thorough, self._patience = problem.thorough, NOISY_PATIENCE * has_slight_noise(problem)
        self._noisy_groups = noisy_groups(problem) if samples_zeros(problem) else None
        self._most_recalled = 0 if samples_zeros(problem) else RECALLED
        self._is_quadratic = loss_of(problem).quadratic
        self._group_paces = list(earlier.paces)
        self._first_convergence = np.inf if problem.settings.method in ("elastic", "sync") else 0.0
        """The travel by then. The other methods are too slow to go on from there."""
        self.is_beyond_rest = False
        """Whether the latest round was converged, but for `NEAR_ZERO_RIGOUR`."""
        self._may_go_wild = loss_of(problem).log_link and not problem.settings.ridge
        self.residual = np.inf
        """At most 1 converged: what `HORIZON` passes would gain, over what they may."""
        self.fall = 1.0
        """The residual over the one before, if there was one."""

    def record(self, tally: Tally, is_measured: bool) -> None:
        """Takes in a step. With a progress estimate it ends a round, which tells of the center before it."""
        travelled = self._lateness.travelled
        # A late progress estimate tells of gains that were made long ago.
        if past := tally.before(self._lateness.steps):
            groups = 0 if past.groups is None else past.groups
            self.rounds = [
                each._replace(loss=each.loss + past.loss, groups=each.groups + groups) for each in self.rounds
            ]
        self._lateness.record(tally)
        self._total = add_progress_estimates([self._total, tally.change]) or self._total
        self._complete_rounds = self._complete_rounds + is_measured if len(tally.work) == self._blocks else 0
        self._restarted += tally.restarted
        if is_measured:
            unseen, self._restarted = min(float(self._restarted / self._lateness.entries.sum()), 1.0), 0
            if (lacks_gain := unseen > SLIGHT) and self.rounds:
                # So that part of the round's travel does not count either, or later windows would seem flat.
                ahead = unseen * (travelled - self.rounds[-1].travelled)
                self.rounds = [each._replace(travelled=each.travelled + ahead) for each in self.rounds]
            loss = self._total.loss
            latest = Round(self._lateness.steps, travelled, loss, np.asarray(self._total.groups))
            self.rounds = [*(self.rounds[-LONGEST_WINDOW:] or self._leading_to(latest)), latest]
            self._first_loss = self._first_loss if self._count else loss
            self._least_loss = min(self._least_loss, loss)
            self._count, self.is_beyond_rest = self._count + 1, False
            before, self.residual = (
                self.residual,
                np.inf if lacks_gain or (past and self._lateness.has_jumped) else self._residual(),
            )
            self.fall = self.residual / before if 0 < before < np.inf else 1.0
            if self._set_aside and self.fall > 1 and GATHERING < self.residual <= 1:
                self._count, self._set_aside, self.residual = self._count + self._set_aside, 0, np.inf

    @property
    def null(self) -> float:
        return self._total.null

    @property
    def _deviance(self) -> float:
        return abs(self.null - self._total.saturated)

    @property
    def explained(self) -> float:
        """The best gain over the null model so far. Never zero, also where that model is exact."""
        return float(abs(self.null - self._least_loss) + 1e-5 * self._deviance + 1e-300)

    @property
    def gain(self) -> float:
        """Of the latest round, as a part of what is explained. Infinite until there have been two."""
        if len(self.rounds) < 2:
            return np.inf
        return (self.rounds[-2].loss - self.rounds[-1].loss) / self.explained

    @property
    def lost(self) -> float:
        """Since the best round, as a part of what is explained."""
        return float(self.rounds[-1].loss - self._least_loss) / self.explained

    @property
    def window(self) -> int:
        return min(max(self._least_window, (self._count - SHORT_FIT) // 3), LONGEST_WINDOW)

    def had_every_block(self, rounds: int) -> bool:
        """Over so many of the latest.

        The round in which a late block returns still has its old progress estimate.
        """
        return self._complete_rounds > rounds + 1

    def anew(self, problem: Problem) -> "Stationarity":
        """For progress estimates of another kind, whose next tally gives their change from these."""
        other = Stationarity(problem, Trend(self._lateness.travelled), self._lateness)
        other._total = self._total
        return other

    def start_afresh(self) -> None:
        """Forgets the rounds so far, and how many they were unless the fit gathers pace again."""
        self.restart()
        self._count, self._set_aside = 1, min(self._count - 1, self._most_recalled)

    def restart(self) -> None:
        """Forgets the rounds so far, when those to come will take steps of another size."""
        del self.rounds[:-1]
        # A long fit keeps most of its window, or the top of a swing would pass for convergence.
        self._count, self.residual = max(1, self._count - SHORT_FIT), np.inf

    def trend(self) -> Trend:
        if not self.rounds:
            return self._earlier
        count = self._least_window if self._least_window > 1 else 0
        count *= self.had_every_block(count)
        flat = np.array(
            [[each.travelled, each.loss, *each.groups.flat] for each in self.rounds[-1 - count :]]
        )
        rounds = [(each - flat[-1]).astype(np.float32).tobytes() for each in flat[:-1]]
        return Trend(self._lateness.travelled, self._group_paces[-REMEMBERED_PACES:], rounds)

    def history(self) -> History:
        window, since = min(self.window, REMEMBERED_WINDOW), self._lateness.oldest_step
        needed = max(window + 2, 1 + sum(each.step >= since for each in self.rounds))
        rounds = [
            (step, float(travelled), float(loss), groups)
            for step, travelled, loss, groups in self.rounds[-min(needed, REMEMBERED_ROUNDS) :]
        ]
        count = min(self._count, SHORT_FIT + 3 * REMEMBERED_WINDOW)
        figures = self._first_loss, self._least_loss, self._first_convergence, self.residual, self.fall
        return History(self._total, rounds, count, self._restarted, *map(float, figures))

    def go_on(self, history: History) -> None:
        self._total, self._count, self._restarted = history.total, history.count, history.restarted
        self.rounds = [Round(*each) for each in history.rounds]
        self._first_loss, self._least_loss = history.first_loss, history.least_loss
        self._first_convergence = history.first_convergence
        self.residual, self.fall = history.residual, history.fall

    def is_wild(self) -> bool:
        """Rates that have overflowed are capped, so their loss stands still."""
        return self._may_go_wild and self.rounds[-1].loss > self.null + WILD * self._deviance

    def diverged(self) -> bool:
        loss = self.rounds[-1].loss
        lost = loss - self._least_loss > DIVERGENCE * self.explained
        return lost and loss > max(self._first_loss, self.null) + WORSE_THAN_NULL * self._deviance

    def _leading_to(self, first: Round) -> list[Round]:
        """The last epoch's rounds, as if its latest were this one's first."""
        shifts = [np.frombuffer(each, np.float32).astype(np.float64) for each in self._earlier.rounds]
        shape = first.groups.shape
        return [
            Round(0, first.travelled + s[0], first.loss + s[1], first.groups + s[2:].reshape(shape))
            for s in shifts
            if len(s) == 2 + first.groups.size  # An earlier release may have had fewer groups.
        ]

    def _residual(self) -> float:
        first = len(self.rounds) - 1 - self.window
        while first >= 0 and self._lateness.is_stale(self.rounds[first].step):
            first -= 1
        if first < 0 or not self.rounds[-2].step:
            return np.inf
        steps, travelled, losses, groups = map(np.array, zip(*self.rounds[first:], strict=True))
        loss_slope, doubt = _slopes(travelled, losses[:, None])
        # A new replica steps in its own way, so the last epoch's rounds must not outvote this one's.
        own_slope, _ = _slopes(travelled[steps > 0], losses[steps > 0, None])
        steepest = max(abs(loss_slope[0]) + 2 * doubt[0], abs(own_slope[0]))
        explained = max(self.explained, self._least_explained * self._deviance)
        overall = float(HORIZON * steepest / explained / OVERALL_GAIN)
        least, count = explained - self.explained, self._noisy_groups
        if self._is_thorough:
            least = LEAST_GAIN * explained
        elif count and groups.ndim > 1 and count < groups.shape[-1]:
            if travelled[-1] < self._patience:
                least = LEAST_GAIN * explained
            else:
                groups = np.add.reduceat(groups, np.arange(count) * groups.shape[-1] // count, axis=-1)
        groups = groups.reshape(len(groups), -1)
        least = least / groups.shape[1] + 1e-300
        # Groups follow the momentum's swings, also where the center gets no further.
        swung = travelled + [self._lateness.forgone[step] for step in steps]
        pace = float(np.max(_slopes(swung, groups)[0] / np.maximum(np.abs(groups[0]), least)))
        by_group = pace * self._lasting(pace) / GROUP_GAIN
        residual = max(overall, by_group, self._part_removed() / CLOSING_IN)
        if residual <= 1 and self._count > CREEPING_FIT and self._are_gains_near_zero():
            self._first_convergence = min(self._first_convergence, travelled[-1])
            if travelled[-1] < NEAR_ZERO_PATIENCE * self._first_convergence:
                self.is_beyond_rest = True
                return max(residual, NEAR_ZERO_RIGOUR * by_group)
        return residual

    def _are_gains_near_zero(self) -> bool:
        gains = np.extract(self.rounds[-1].groups, self.rounds[-1].groups)
        return self._has_small_groups and len(gains) > 0 and bool(gains.min() < NEAR_ZERO * np.median(gains))

    def _part_removed(self) -> float:
        """By the latest round, of the squares that were left."""
        before, left = (each.loss - self._total.saturated for each in self.rounds[-2:])
        return 1 - left / before if self._is_quadratic and before > left > ROUNDING * self._deviance else 0.0

    def _lasting(self, pace: float) -> float:
        """How many passes at this pace the horizon is worth, for the fastest group.

        A group's loss follows the shared rows' error itself, so its pace is the last to fall. It is taken to
        go on falling by the power of the time by which it has lately fallen, and at most by the first. But
        where small groups' gains lie around zero, it falls as one leaves zero, and that foretells nothing.
        """
        if self._has_small_groups and (self.rounds[-1].groups < 0).any():
            return HORIZON
        now = self.rounds[-1].travelled
        earlier = [(then, its_pace) for then, its_pace in self._group_paces if 0 < then <= now / 2]
        if (
            len(self.rounds) > 2 or self._earlier.travelled
        ):  # The first round mostly undoes the smoothing of the start.
            self._group_paces.append((float(now), pace))
        return _worth(*earlier[-1], now, pace) if earlier else HORIZON


def _worth(then: float, pace_then: float, now: float, pace: float) -> float:
    """Of the horizon, in passes at this pace, if that goes on falling as it has since `then`."""
    if not (0 < pace < pace_then and 0 < then < now):
        return HORIZON
    power = min(np.log(pace_then / pace) / np.log(now / then), 1)
    return float(np.sum((1 + np.arange(HORIZON) / now) ** -power))


def _slopes(x: Array, columns: Array) -> tuple[Array, Array]:
    """Of the straight lines that fit the columns best, with their standard errors."""
    x, columns = x - x.mean(), columns - columns.mean(axis=0)
    slopes = x @ columns / (x @ x)
    scatter = np.square(columns - np.outer(x, slopes)).sum(axis=0) / max(1, len(x) - 2)
    return slopes, np.sqrt(scatter / (x @ x))
