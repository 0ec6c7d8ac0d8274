"""The mathematics that the protocol drives. A simulator can put a model that counts in its place."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from elastic_cp.model.block import Array, Block
from elastic_cp.model.checks import require_no_deficit
from elastic_cp.model.control.controller import Controller, check_final
from elastic_cp.model.exchange import Baseline, Proposal, Rule
from elastic_cp.model.prediction.held_out import HoldingOut, gain_afresh, held_out
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.problem import Problem
from elastic_cp.model.scoring import baseline, objective
from elastic_cp.model.search import searcher
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.training import center, replica


@dataclass(frozen=True)
class Numerics:
    make_replica: Callable[[Problem, int, Block, list[Array]], replica.Replica]
    baseline: Callable[[Problem, int, Block, list[Array]], Baseline]
    initial_rows: Callable[[Problem, int, Array, Array, Array | None], Array]
    merge: Callable[[Problem, Rule, int, Array, Sequence[Proposal]], Array]
    combine: Callable[[Problem, Rule, Sequence[Proposal]], list[Proposal]]
    """As few proposals as `merge` treats like these, whatever others it is given with them."""
    refit_private: Callable[[Problem, replica.Replica, list[Array], Callable[[], bool]], Array]
    make_controller: Callable[[Problem, bytes | None, int], Controller]
    make_searcher: Callable[[Problem, Sample, Sample, list[Array]], searcher.Searcher]
    objective: Callable[[Problem, float, Sequence[Array], Sequence[Array]], float]
    held_out: Callable[
        [Problem, Block, Sequence[Array], Sequence[Array], HoldingOut, Callable[[], bool]], HeldOut
    ]
    gain_afresh: Callable[[Problem, int, Block, Baseline, bool, Callable[[], bool], bool], HeldOut]
    check_final: Callable[[Problem, bytes, Array], None]
    require_no_deficit: Callable[[Array, float, str], None]


GENERALIZED_CP = Numerics(
    replica.make_replica,
    baseline.baseline,
    center.initial_rows,
    center.merge,
    center.combine,
    replica.refit_private,
    Controller,
    searcher.make_searcher,
    objective.objective,
    held_out,
    gain_afresh,
    check_final,
    require_no_deficit,
)
