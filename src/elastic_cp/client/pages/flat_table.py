"""A result's public modes as one long table, for a spreadsheet or a BI tool."""

from collections.abc import Collection, Iterator

import numpy as np
import pyarrow as pa

from elastic_cp.client.pages.profiles import profiles_by_component, signs_of
from elastic_cp.client.pages.titles import names_of
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import WITHHELD, are_shown
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array

SHARE = "share"


def flat_table(result: ResultFolder, hidden: Collection[str]) -> pa.Table:
    """The labels that a mode withholds share one row, so that its shares still add up."""
    if not (modes := [mode for mode in result.modes if mode not in hidden]):
        raise InputError(f"{result.location} has no public mode; name with --public those that may be shown")
    profiles = profiles_by_component(result, {mode: signs_of(result, mode) for mode in modes})
    titles = names_of(profiles, result.summary.component_names, are_shares=result.nonnegative)
    names = [
        ": ".join(filter(None, own)) or name for own, name in zip(titles, result.components, strict=True)
    ]
    shown = {mode: _shown_rows(result, mode) for mode in modes}

    def parts() -> Iterator[pa.Table]:
        for number, (component, name) in enumerate(zip(result.components, names, strict=True)):
            for mode, (labels, rows) in shown.items():
                shares, size = rows[:, number].astype(np.float64), len(labels)
                counts = pa.array(
                    shares * result.weights[number], mask=np.full(size, not result.summary.has_counts)
                )
                texts = {"component": component, "name": name, "mode": mode}
                repeated = {column: pa.repeat(text, size) for column, text in texts.items()}
                yield pa.table({**repeated, "label": labels, SHARE: shares, "count": counts})

    return pa.concat_tables(parts())


def _shown_rows(result: ResultFolder, mode: str) -> tuple[pa.Array, Array]:
    labels, rows = result.labels(mode), result.matrix(mode)
    is_shown = are_shown(result, mode, labels)
    texts, kept = [str(label) for label in labels.filter(is_shown).to_pylist()], rows[is_shown]
    rest = rows[~is_shown].sum(axis=0) + np.array(result.summary.withheld_parts.get(mode, 0.0))
    if result.nonnegative and rest.any():
        texts, kept = [*texts, WITHHELD], np.vstack([kept, rest])
    return pa.array(texts, pa.string()), kept
