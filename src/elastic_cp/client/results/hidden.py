"""Which of a result's modes and labels are hidden, and why."""

import copy
from collections.abc import Collection, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from elastic_cp.client.results import label_tables
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.privacy import how_to_show, is_public
from elastic_cp.model.block import Array
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.labelling.users import HANDFUL

FORMAT_WITH_COUNTED_RIDERS = 4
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


def is_shown_in_part(result: ResultFolder, mode: str) -> bool:
    """Whether each of its labels needs ten riders."""
    return mode in result.summary.common_labels and not _is_public(result, mode)


def are_shown(result: ResultFolder, mode: str, labels: pa.Array) -> Array:
    """Of a mode that is not hidden as a whole."""
    if not is_shown_in_part(result, mode):
        return np.ones(len(labels), bool)
    return label_tables.looked_up(labels, label_tables.unpacked(result.summary.common_labels)[mode]) > 0


def were_shown(result: ResultFolder, mode: str, labels: pa.Array) -> Array:
    """Whether their rows in the warm start's factor may be shown too."""
    is_shown, is_rare = are_shown(result, mode, labels), were_rare(result, mode, labels)
    return is_shown & ~is_rare if is_rare.any() and not _is_public(result, mode) else is_shown


def were_rare(result: ResultFolder, mode: str, labels: pa.Array) -> Array:
    tables = label_tables.unpacked(origin.rare_labels) if (origin := result.summary.warm_start) else {}
    return label_tables.looked_up(labels, tables.get(mode)) > 0


def side_by_side(results: Sequence[ResultFolder]) -> list[ResultFolder]:
    """For one page: none shows a label of which another has a row that it hides."""
    counted = [each for each in results if each.summary.format >= FORMAT_WITH_COUNTED_RIDERS]
    modes = {mode for each in results for mode in each.summary.common_labels}
    rare = {mode: {own for each in counted for own in _rare(each, mode)} for mode in modes}

    def narrowed(result: ResultFolder) -> ResultFolder:
        tables, twin = label_tables.unpacked(result.summary.common_labels), copy.copy(result)
        common = {mode: dict.fromkeys(own.keys() - rare[mode], 1) for mode, own in tables.items()}
        twin.summary = replace(result.summary, common_labels=label_tables.packed(common))
        return twin

    return list(map(narrowed, results))


def _rare(result: ResultFolder, mode: str) -> set[str]:
    if mode not in result.exported_modes or _is_public(result, mode):
        return set()
    common = label_tables.unpacked(result.summary.common_labels).get(mode, {})
    return (
        label_tables.table_of(result.labels(mode), np.count_nonzero(result.matrix(mode), axis=1)).keys()
        - common.keys()
    )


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
