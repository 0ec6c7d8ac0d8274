"""Has the nodes score a rank's last version on held-out cells, where the tensor is a small table.

Each node gathers the whole table and the pinned rows, and takes some of the folds. If any rank lacks a score,
as when the time limit gave it up, the job compares all its ranks by their predictive fits.
"""

import math

import numpy as np

from elastic_cp.model.prediction import ranking
from elastic_cp.model.problem import Problem
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Layout
from elastic_cp.protocol.core.tasks import every, first
from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.train.messages import ReadPinned
from elastic_cp.protocol.train.predicting import given_up, whole_tensor

CELLS_PER_S = 16_000
"""That a node fits for each second of a rank's time limit. They take about a tenth of it."""


class ScoreFolds(Request[tuple[float, float]], frozen=True):
    epoch: Epoch
    step: int
    folds: tuple[int, ...]
    problem: Problem
    layer_sizes: tuple[tuple[int, ...], ...]
    blocks: tuple[str, ...]
    owners: tuple[str, ...]
    """The address of every block, and of every shard."""


async def held_out_score(view: View, layout: Layout, step: int, loss: float) -> float | None:
    """Of the version of a pinned step, which has this loss."""
    nodes, ranks = list(dict.fromkeys(view.blocks)), len(view.writer.record.ranks)
    count, limit_s = ranking.folds_of(layout.problem), view.spec.time_limit_s
    if not count or ranks == 1:
        return None
    if limit_s is not None:  # Every rank must have the same folds, however many nodes are left for it.
        each = math.ceil(CELLS_PER_S * limit_s / ranks / math.prod(layout.problem.shape))
        count = min(count, each * layout.problem.blocks)
    folds, nodes = tuple(range(count)), nodes[:count]
    blocks, owners = (tuple(node.address for node in each) for each in (view.blocks, view.owners))
    whole = layout.problem, layout.layer_sizes, blocks, owners
    asked = [
        (node, ScoreFolds(view.epoch, step, folds[n :: len(nodes)], *whole)) for n, node in enumerate(nodes)
    ]
    return ranking.score(await first(view.calls(asked), given_up(view)), layout.baseline.fit(loss))


async def score_folds(session: Session, request: ScoreFolds) -> tuple[float, float]:
    """A node's side."""
    problem = request.problem
    tensor = await whole_tensor(session, problem, request.layer_sizes, request.blocks, interleaved=False)
    shards = await every(
        session.peers.insist(address, ReadPinned(session.epoch, shard, request.step))
        for shard, address in enumerate(request.owners)
    )
    modes = range(len(problem.shape))
    factors = [np.concatenate([rows[mode] for rows in shards if mode in rows]) for mode in modes]
    return await session.threads.compute(
        lambda: session.numerics.held_out_deviances(
            problem, tensor, factors, request.folds, lambda: session.scope.closed
        )
    )
