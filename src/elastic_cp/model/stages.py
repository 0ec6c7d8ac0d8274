"""The stages of a fit, which of them a job goes through, and what the controller remembers of them.

WARM     fit the slice mode to an earlier result's rows
EXPLORE  quick, noisy steps until the fit stalls, on a sample if the tensor is large
SEARCH   for `elastic`: trials of reseeding
CONVERT  after exploring as Poisson for another loss: fit the slice mode, and change over
TRAIN    steps on all the data; each stall halves the step and raises the pull, up to their limits
SETTLE   synchronous passes, which go on where training came to rest short of an optimum; before TRAIN
         in a cold Poisson fit by `elastic` with private rows
CHECK    synchronous passes tell whether a doubtful fit rests at an optimum, and are taken back if it does
FINISH   fit the private rows to the final shared rows, and give the verdict
"""

import enum

import msgspec

from elastic_cp.model.general.steps import are_listed
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem

FORMAT = 1


class Stage(enum.Enum):
    WARM = "warm"
    EXPLORE = "explore"
    SEARCH = "search"
    CONVERT = "convert"
    TRAIN = "train"
    SETTLE = "settle"
    CHECK = "check"
    FINISH = "finish"


class Memory(msgspec.Struct):
    """What outlives an epoch."""

    format: int
    stage: Stage
    stalls: int = 0
    losses: list[float] = []
    steady_since: int = 0
    """The round at which the step and the pull last changed."""
    warm_rounds: int = 0
    search_s: float = 0.0
    """What is left of the search's time."""
    unconverged: bool = False
    """Whether the fit finishes because the time ran out, or because it came to rest short of an optimum."""
    setbacks: int = 0
    settling_passes: int = 0
    """Of Settle or Check."""
    settling_spell: int = 0


def recall(problem: Problem, saved: bytes | None, setbacks: int) -> Memory:
    """What an epoch starts from."""
    memory = Memory(FORMAT, _first_stage(problem))
    if saved is not None:
        memory = msgspec.msgpack.decode(saved, type=Memory)
        if memory.format != FORMAT:
            raise ValueError(f"the controller's state has format {memory.format}, not {FORMAT}")
    if setbacks != memory.setbacks:
        # The saved version may itself be worse than the rounds before it, and would diverge for ever.
        memory.setbacks, memory.losses, memory.steady_since = setbacks, [], 0
    return memory


def _first_stage(problem: Problem) -> Stage:
    is_poisson = problem.settings.is_poisson
    if problem.warm:
        # Poisson fits a private row at each visit, before it has any effect.
        return Stage.TRAIN if is_poisson and problem.has_private_slices else Stage.WARM
    return Stage.EXPLORE if is_poisson or starts_as_poisson(problem) or redraws(problem) else Stage.TRAIN


def stage_after(problem: Problem, stage: Stage, came_far: bool) -> Stage:
    method = problem.settings.method
    match stage:
        case Stage.EXPLORE if method == "elastic":
            return Stage.SEARCH
        case Stage.EXPLORE | Stage.SEARCH if starts_as_poisson(problem):
            return Stage.CONVERT
        case Stage.SEARCH if settles_early(problem):
            return Stage.SETTLE
        case Stage.SETTLE if settles_early(problem):
            return Stage.TRAIN
        case Stage.WARM | Stage.EXPLORE | Stage.SEARCH | Stage.CONVERT:
            return Stage.TRAIN
        case Stage.TRAIN if is_checked(problem) and not rests_short(problem):
            return Stage.CHECK
        case Stage.TRAIN if settles(problem, came_far):
            return Stage.SETTLE
    return Stage.FINISH


def starts_as_poisson(problem: Problem) -> bool:
    """Whether a job for another loss explores, and reseeds, as if its loss were Poisson."""
    settings = problem.settings
    # The two kernels define the ridge differently, and `tied` has no barrier to change over at.
    suitable = not problem.warm and not settings.ridge and settings.method != "tied"
    loss = loss_named(settings.loss)
    # Gamma and Rayleigh weigh small cells as much as large ones, and gain nothing.
    return suitable and not settings.is_poisson and loss.nonnegative and not loss.positive


def redraws(problem: Problem) -> bool:
    """Whether a job explores with its own loss, and then searches by drawing weak components afresh."""
    settings = problem.settings
    return loss_named(settings.loss).signed and settings.method == "elastic" and not problem.warm


def is_main_fit(problem: Problem) -> bool:
    """Whether a job is the default one: Poisson by `elastic`, with private rows."""
    settings = problem.settings
    return settings.is_poisson and settings.method == "elastic" and problem.has_private_slices


def settles_early(problem: Problem) -> bool:
    """Whether a job settles before it trains, and so on the sample that it explored."""
    return is_main_fit(problem) and not problem.warm


def creeps(problem: Problem) -> bool:
    """Whether a log link takes its long steps, which never stop gaining."""
    return loss_named(problem.settings.loss).log_link and problem.has_private_slices


def rests_short(problem: Problem) -> bool:
    """Whether a log link takes short steps on sampled zeros.

    Their noise holds it several per cent from an optimum, and a check has only the same steps to go by.
    """
    short_steps = loss_named(problem.settings.loss).log_link and not problem.has_private_slices
    return short_steps and not are_listed(problem.shape, problem.totals.nnz)


def is_checked(problem: Problem) -> bool:
    """Whether a job often comes to rest short of an optimum, in a way that its own losses do not show."""
    loss, method = loss_named(problem.settings.loss), problem.settings.method
    short_steps = loss.log_link and not creeps(problem)
    return method == "tied" or short_steps or (loss.robust and method != "elastic")


def settles(problem: Problem, came_far: bool = True) -> bool:
    """Whether a job ends with synchronous passes that it keeps. `tied` takes its own back.

    `came_far` says whether training gained much.
    """
    settings = problem.settings
    if is_main_fit(problem):
        # A cold fit has settled early. A warm start may have met new saddles.
        return problem.warm and came_far
    return (settings.is_poisson or loss_named(settings.loss).quadratic) and settings.method != "tied"
