"""A node's share of a warm start's rows."""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np

from elastic_cp.protocol.epochs.session import Session
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.storage.messages import Located
from elastic_cp.tensor.earlier_pieces import MOST_UNCUT_ROWS, fetched, is_large
from elastic_cp.tensor.factor_files import EarlierRows, possible_matches
from elastic_cp.tensor.labelling.labels import Labels


def located_pieces(view: View) -> tuple[Located, ...]:
    warm = view.writer.record.warm_start
    return tuple(view.inventory.locate(warm.rows, index) for index in warm.piece_files) if warm else ()


async def rows_for(
    session: Session,
    earlier: dict[str, EarlierRows],
    pieces: Sequence[Located],
    labels: Mapping[str, Labels],
    most_rows: int = MOST_UNCUT_ROWS,
) -> dict[str, EarlierRows]:
    """A large mode keeps only the labels that may match these."""
    found = {name: mode for name, mode in earlier.items() if name in labels or not mode.piece_rows}
    for name, mode in found.items():
        if mode.piece_rows or (name in labels and is_large(mode, most_rows)):
            places = await session.threads.compute(partial(possible_matches, labels[name], mode.labels))
            found[name] = await fetched(mode, places, lambda at: session.store.load(pieces[at], np.ndarray))
    return found
