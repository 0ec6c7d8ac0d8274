"""Scores an assigned job by its stored blocks, where the score rests on a sample of cells.

That sample is drawn block by block, and `verify` knows only the stored layout.
"""

import numpy as np

from elastic_cp.model.exchange import Score
from elastic_cp.model.prediction.held_out import validated_blocks
from elastic_cp.model.problem import Problem
from elastic_cp.protocol.assignment import range_assignment as reassigning
from elastic_cp.protocol.assignment.holdings import whole
from elastic_cp.protocol.assignment.messages import Sources
from elastic_cp.protocol.assignment.range_transfer import gathered
from elastic_cp.protocol.core.ports import Epoch, Member, Request
from elastic_cp.protocol.core.tasks import both, every
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train import messages as m
from elastic_cp.protocol.train.epoch_start import private_parts
from elastic_cp.protocol.train.steps import Pin


class ScoreWhole(Request[Score], frozen=True):
    epoch: Epoch
    step: int
    block: int
    problem: Problem
    sources: Sources
    rows: tuple[tuple[str, int, m.Run | None], ...]
    """The address, shard and part of each piece of its layers, in order."""


async def score(view: View, assignment: reassigning.Assignment, pin: Pin) -> Score:
    """The blocks that are to cross-validate get their rows by scoring, so they do that too."""
    is_private = assignment.layout.sharding.is_private
    shared = [(node.address, shard, None) for shard, node in enumerate(view.owners) if not is_private(shard)]

    def call(block: int) -> tuple[Member, ScoreWhole]:
        node, sources = reassigning.gathering(view, assignment, block)
        rows = (*shared, *private_parts(view, assignment, whole(assignment.stored, block)))
        return node, ScoreWhole(view.epoch, pin.step, block, assignment.stored.problem, sources, rows)

    validating = [
        (view.blocks[block], m.ScoreBlock(view.epoch, pin.step, block, block in pin.named))
        for block in validated_blocks(assignment.layout.problem)
    ]
    terms, _ = await both(view.calls(list(map(call, assignment.parts))), view.calls(validating))
    return Score(sum(term.loss for term in terms), sum(term.variance for term in terms))


async def score_whole(session: Session, request: ScoreWhole) -> Score:
    """A node's side."""
    reads = (
        session.peers.insist(address, m.ReadPinned(request.epoch, shard, request.step, run))
        for address, shard, run in request.rows
    )
    held, pieces = await both(gathered(session, request.sources), every(reads))

    def work() -> Score:
        modes = range(len(held.margins))
        factors = [np.concatenate([rows[mode] for rows in pieces if mode in rows]) for mode in modes]
        replica = session.numerics.make_replica(request.problem, request.block, held.block, held.margins)
        return replica.score(factors)

    return await session.threads.compute(work)
