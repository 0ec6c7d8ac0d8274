"""Which of a result's modes and labels are hidden, and why."""

from collections.abc import Collection

import numpy as np
import pyarrow as pa

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.privacy import how_to_show, is_public, is_public_by_name
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.users import HANDFUL

WITHHELD = "(withheld)"
"""What a page says in place of a hidden label."""


def why_hidden(result: ResultFolder, mode: str) -> str | None:
    """None for a mode of which labels may be shown, the earlier result's among them."""
    if mode not in result.exported_modes:
        return "the result does not hold them"
    if mode in result.summary.common_labels or _is_public(result, mode):
        return None
    why = f"each may be a long number or have fewer than {HANDFUL} riders, so " * is_public_by_name(mode, ())
    return f"{why}they are private until {how_to_show([mode])} says that they name nobody"


def _is_public(result: ResultFolder, mode: str) -> bool:
    summary, size = result.summary, result.shape[result.mode_index(mode)]
    return is_public(mode, summary.made_from(mode)[1], size, lambda: result.labels(mode), summary.public)


def hidden_modes(result: ResultFolder, hide: Collection[str] = ()) -> dict[str, str]:
    """Each with its reason, in the order of the modes. Those in `hide` are hidden whatever they are."""
    for mode in hide:
        result.mode_index(mode)
    reasons = {
        mode: "they were left out on request" if mode in hide else why_hidden(result, mode)
        for mode in result.modes
    }
    return {mode: reason for mode, reason in reasons.items() if reason}


def are_shown(result: ResultFolder, mode: str, labels: pa.Array) -> Array:
    """Of a mode that is not hidden as a whole."""
    if mode not in result.summary.common_labels or _is_public(result, mode):
        return np.ones(len(labels), bool)
    return label_tables.looked_up(labels, label_tables.unpacked(result.summary.common_labels)[mode]) > 0


def shown_as(result: ResultFolder, mode: str, labels: pa.Array) -> list[object]:
    pairs = zip(labels.to_pylist(), are_shown(result, mode, labels), strict=True)
    return [label if is_shown else WITHHELD for label, is_shown in pairs]


def notes_on_withheld(result: ResultFolder, hidden: Collection[str]) -> list[str]:
    """For each mode that is shown in part, what it lacks."""
    modes = [mode for mode in result.summary.common_labels if mode not in hidden]
    counts = {mode: np.count_nonzero(~are_shown(result, mode, result.labels(mode))) for mode in modes}
    return [
        f"{count:,} of the labels of {mode}, which hold long numbers or which fewer than {HANDFUL} riders "
        f"are known to use; {how_to_show([mode])} says that they name nobody"
        for mode, count in counts.items()
        if count
    ]
