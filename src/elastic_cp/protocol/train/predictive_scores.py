"""Has the nodes measure a version's predictive fit.

A fit afresh needs nothing of the job's model, so it begins with the search, and a version only collects it.
Under a time limit it may be given up, and its rank then counts as one without a figure.
A measure of the own rows turns to the quick one when the rank's time is out, and may be given up too.
"""

import asyncio
from collections.abc import Callable

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Score
from elastic_cp.model.prediction import held_out
from elastic_cp.model.prediction.interval import HeldOut
from elastic_cp.model.problem import Problem
from elastic_cp.model.search import samples
from elastic_cp.model.training.budget import REFIT_SHARE
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.fairness import SHARE_BESIDE_PRIORITY
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.time_shares import left_but_for_s
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.search.messages import GetExcerpt
from elastic_cp.protocol.train import messages as m

GRACE_S = 3.0
"""How long a version waits for its predictive fit once the time limit has passed."""
PATIENCE_S = 5.0
"""How long one that is not final waits for a fit afresh."""
LONGEST_S = 15.0
"""Of a measure of the own rows, before the quick one must do. The save would soon count as stalled."""


async def terms(
    view: View, layout: Layout, step: int, sums: Array, is_final: bool, scoring: asyncio.Future[Score]
) -> list[HeldOut]:
    """For the version of a pinned step, whose factors have these column sums. Empty if time ran out."""
    if held_out.is_fitted_afresh(layout.problem):
        if not is_final:
            return await first(fit_afresh(view, layout), asyncio.sleep(PATIENCE_S, list[HeldOut]()))
        return await first(fit_afresh(view, layout), _given_up(view)) or await _without_a_figure(view)

    async def too_late() -> list[HeldOut]:
        """The nodes need the rows that they read for the score, and the version waits for that anyway."""
        await asyncio.wait([scoring])
        return await _given_up(view)

    if not held_out.validated_blocks(layout.problem):
        return []
    found = await first(_of_own_rows(view, layout, step, sums), too_late())
    return found if found or not is_final else await _without_a_figure(view)


async def _of_own_rows(view: View, layout: Layout, step: int, sums: Array) -> list[HeldOut]:
    whole = held_out.HoldingOut(sums, layout.baseline, layout.schema.value is None)
    blocks = held_out.validated_blocks(layout.problem)
    left_s = LONGEST_S / (SHARE_BESIDE_PRIORITY if view.cluster.allocation.why_slowed(view.epoch.job) else 1)
    if (of_rank_s := left_but_for_s(view, 0.0)) is not None:
        left_s = min(left_s, of_rank_s + GRACE_S / 2)  # The other half is for the quick measure.
    return await view.calls(
        [(view.blocks[b], m.CrossValidate(view.epoch, step, b, whole, left_s)) for b in blocks]
    )


async def _given_up(view: View) -> list[HeldOut]:
    limit_s = view.spec.time_limit_s
    if limit_s is None:
        await asyncio.Future()
    else:
        await asyncio.sleep(max(0.0, limit_s - view.writer.seconds()) + GRACE_S)
    return []


async def _without_a_figure(view: View) -> list[HeldOut]:
    text = "no predictive fit: the time limit came before the fit that measures it had ended"
    await view.writer.write(lambda record: view.writer.noted(record, text))
    return []


async def fit_afresh(view: View, layout: Layout) -> list[HeldOut]:
    """If the tensor calls for that. Asked again in an epoch, the nodes repeat their answers."""
    problem, addresses = layout.problem, tuple(node.address for node in view.blocks)
    blocks = held_out.validated_blocks(problem) if held_out.is_fitted_afresh(problem) else []
    whole = problem, layout.baseline, layout.schema.value is None, layout.layer_sizes, addresses
    limits = left_but_for_s(view, REFIT_SHARE), len(view.writer.record.ranks) > 1
    return await view.calls([(view.blocks[b], m.FitAfresh(view.epoch, b, *whole, *limits)) for b in blocks])


def stopped_after(session: Session, time_left_s: float | None) -> Callable[[], bool]:
    """Tells a node's thread whether that time has passed, or the epoch has ended."""
    is_out_of_time = False

    async def keep_time(left_s: float) -> None:
        nonlocal is_out_of_time
        await asyncio.sleep(left_s)
        is_out_of_time = True

    if time_left_s is not None:
        session.scope.spawn(keep_time(time_left_s))
    return lambda: is_out_of_time or session.scope.closed


async def gather_and_fit(session: Session, request: m.FitAfresh) -> HeldOut:
    """A node's side."""
    problem, stopped = request.problem, stopped_after(session, request.time_left_s)

    def fit() -> HeldOut:
        return session.numerics.gain_afresh(
            problem,
            request.block,
            tensor,
            request.baseline,
            request.counts_rows,
            stopped,
            request.is_compared,
        )

    tensor = await _whole_tensor(session, problem, request.layer_sizes, request.addresses)
    return await session.threads.compute(fit)


async def _whole_tensor(
    session: Session, problem: Problem, layer_sizes: tuple[tuple[int, ...], ...], addresses: tuple[str, ...]
) -> Block:
    """From the blocks at these addresses."""
    cuts = [samples.Cut(block, 1.0, 0, whole=True) for block in range(problem.blocks)]
    parts = await every(
        session.peers.insist(addresses[cut.block], GetExcerpt(session.epoch, problem, cut)) for cut in cuts
    )
    placed = list(zip(cuts, parts, strict=True))
    return await session.threads.compute(lambda: samples.assemble(problem, layer_sizes, False, placed).block)
