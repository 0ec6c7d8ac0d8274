"""A shard's labels, gathered from the blocks that touch it."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from elastic_cp.tensor.labelling import users
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid, Sharding
from elastic_cp.tensor.source import Mode, Schema

_DECLARED_AT_ONCE = 1 << 18


class Offer(msgspec.Struct, frozen=True, eq=False):
    """The distinct labels that one block has in one shard, by mode."""

    labels: dict[int, Labels]
    margins: dict[int, np.ndarray]
    """float64: each label's sum of magnitudes over the block's entries."""
    users: dict[int, np.ndarray] = {}
    """As `users.users_in` counts them, in some of the modes."""
    top_users: dict[int, np.ndarray] = {}
    """Likewise from `users.top_users_in`, unless the entries are no sums of rows."""


class Dictionary(msgspec.Struct, frozen=True, eq=False):
    """The labels of a shard's rows, in order, by mode."""

    labels: dict[int, Labels]
    margins: dict[int, np.ndarray]
    """float64: each label's sum of magnitudes over the whole tensor."""


def merge_offers(
    schema: Schema, grid: Grid, sharding: Sharding, shard: int, offers: Sequence[Offer]
) -> Dictionary:
    """Takes one offer from each of the shard's blocks. Margins are added in the order given."""
    dictionary = Dictionary({}, {})
    for mode in sharding.modes_of(shard):
        declared = list(_declared(schema.modes[mode], mode, grid, sharding, shard))
        if len(offers) == 1 and not declared:
            dictionary.labels[mode] = offers[0].labels[mode]
            dictionary.margins[mode] = offers[0].margins[mode]
            continue
        labels, codes = Labels.concatenate([offer.labels[mode] for offer in offers] + declared).encode()
        offered = np.concatenate([np.empty(0), *(offer.margins[mode] for offer in offers)])
        margins = np.bincount(codes[: len(offered)], offered, minlength=len(labels))
        order = labels.hash_order()
        dictionary.labels[mode] = labels.take(order)
        dictionary.margins[mode] = margins[order].astype(np.float64, copy=False)
    return dictionary


def common_labels(
    dictionary: Dictionary, grid: Grid, blocks: Sequence[int], offers: Sequence[Offer]
) -> dict[int, bytes]:
    """0 for a row that only a handful use, and else a code for the most that a handful have in it.

    Blocks of one layer of riders may count the same ones.
    """
    by_layer: dict[int, list[Offer]] = {}
    for layer, offer in zip(
        np.unravel_index(blocks, grid.counts)[grid.slice_mode].tolist(), offers, strict=True
    ):
        by_layer.setdefault(layer, []).append(offer)
    common = {}
    for mode in offers[0].users:
        labels = dictionary.labels[mode]
        total, top = np.zeros(len(labels), np.int64), np.zeros((len(labels), users.HANDFUL - 1))
        is_measured = all(mode in own.top_users for own in offers)
        for alike in by_layer.values():
            most, sums = np.zeros_like(total), np.zeros_like(top)
            for offer in alike:
                rows = offer.labels[mode].positions_in(labels)
                most[rows] = np.maximum(most[rows], offer.users[mode])
                sums[rows] += users.decoded(offer.top_users[mode]) if is_measured else 0
            total, top = total + most, np.sort(np.hstack([top, sums]))[:, users.HANDFUL - 1 :]
        codes = users.coded(top.sum(axis=1)).clip(users.UNMEASURED)
        common[mode] = users.packed(codes * (total >= users.HANDFUL))
    return common


def joined(shards: Sequence[Dictionary], modes: Sequence[int]) -> Dictionary:
    """All the rows of some modes, from their shards in order."""
    whole = Dictionary({}, {})
    for mode in modes:
        parts = [shard for shard in shards if mode in shard.labels]
        whole.labels[mode] = Labels.concatenate([part.labels[mode] for part in parts])
        whole.margins[mode] = np.concatenate([part.margins[mode] for part in parts])
    return whole


def _declared(described: Mode, mode: int, grid: Grid, sharding: Sharding, shard: int) -> Iterator[Labels]:
    first, count = described.declared or (0, 0)
    for start in range(first, first + count, _DECLARED_AT_ONCE):
        labels = Labels(np.arange(start, min(start + _DECLARED_AT_ONCE, first + count), dtype=np.int64))
        if described.kind == "text":
            labels = labels.as_text()
        labels = labels.take(np.flatnonzero(grid.parts(mode, labels) == sharding.layer_of(shard, mode)))
        places = sharding.places(mode, labels.hashes())
        yield labels.take(np.flatnonzero(places == sharding.place_of(shard, mode)))
