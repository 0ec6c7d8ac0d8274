"""The labels whose level a robust loss cannot tell, since under half of them was observed.

Its estimate is near a median, which thinning moves by as much as the counts' skew allows.
"""

import numpy as np

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.observed import WHOLE, Doubts, folding_of
from elastic_cp.model.losses import loss_named


def with_thinned(result: ResultFolder, doubts: Doubts) -> Doubts:
    """Under a robust loss, each such label gets the doubt of one that is wholly dark."""
    if not loss_named(result.summary.loss_name).robust:
        return doubts
    thinned = _thinned(result, doubts)
    return {
        mode: {**doubts.get(mode, {}), **dict.fromkeys(thinned.get(mode, ()), WHOLE)}
        for mode in (*doubts, *thinned)
    }


def _thinned(result: ResultFolder, doubts: Doubts) -> dict[str, list[str]]:
    """A copy without the list or its modes has only the doubts, which are over a quarter for such labels."""
    folding = folding_of(result.summary)
    if folding is None or not {result.modes[mode] for mode in folding.modes} <= set(result.exported_modes):
        return {mode: [label for label in own if own[label] > WHOLE / 4] for mode, own in doubts.items()}
    labels = {mode: result.labels(result.modes[mode]) for mode in folding.modes}
    found, cells, thinned = folding.folded(labels), np.prod([float(len(own)) for own in labels.values()]), {}
    for (mode, own), rows in zip(labels.items(), found.cells.T, strict=True):
        lost = np.bincount(rows, 1 - found.weights, len(own)) * len(own) / cells
        texts = label_tables.texts_of(own)
        thinned[result.modes[mode]] = [texts[row] for row in np.flatnonzero(lost > 1 / 2 + 1e-6)]
    return thinned
