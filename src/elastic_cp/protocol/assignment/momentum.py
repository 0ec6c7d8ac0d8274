"""Gives a node that is new to a fit the others' momentum. Without it the fit needs more passes."""

import msgspec
import numpy as np

from elastic_cp.model.subsets import Subsets
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.epochs.messages import AsOf
from elastic_cp.protocol.epochs.session import KeptRows, Session


class KeptMomentum(msgspec.Struct, frozen=True):
    snapshot: bytes
    state: tuple[float, list[np.ndarray], list[np.ndarray]]
    subsets: Subsets


class GetMomentum(Request[KeptMomentum], frozen=True):
    """Only a fit of counts has one that is the same in every block."""

    epoch: Epoch
    block: int


class TakeMomentum(Request[None], frozen=True):
    epoch: Epoch
    address: str
    block: int


async def get_momentum(session: Session, request: GetMomentum) -> KeptMomentum:
    kept = session.kept[request.block]
    return KeptMomentum(kept.snapshot, kept.momentum.state(), kept.subsets)


async def take_momentum(session: Session, request: TakeMomentum) -> None:
    """It is kept without rows, and as of no epoch, so that nothing is resumed from it."""
    found = await session.peers.insist(request.address, GetMomentum(request.epoch, request.block))
    momentum = Momentum(*found.state)
    session.kept = {request.block: KeptRows(AsOf(0, 0, 0), found.snapshot, [], [], momentum, found.subsets)}
