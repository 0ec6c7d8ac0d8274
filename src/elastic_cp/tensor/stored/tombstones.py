"""Finds the rows of erased labels in a file, to cancel them where there is no room to rewrite it."""

from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.empty_cells import IS_VOID
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter.row_format import Coding
from elastic_cp.tensor.stored.columns import QUARTERS_A_DAY, VOID, Column, columns_of, each, undated_bit
from elastic_cp.tensor.stored.erasures import Erased
from elastic_cp.tensor.stored.file_reader import NO_ROWS, Cut, OpenFile
from elastic_cp.tensor.stored.range_rewrite import Plan


def erased_columns(plan: Plan) -> list[int]:
    """Beside the long one."""
    columns = enumerate(columns_of(plan.form))
    return [at for at, column in columns if column.role == "label" and column.name in plan.erased]


def as_erased(column: Column, labels: Labels) -> Labels:
    """A column of integers may have become one of text since the file was written."""
    return labels.as_text() if column.coding == Coding.TEXTS else labels


def columns_read(plan: Plan) -> list[int]:
    return sorted({*erased_columns(plan), VOID, plan.dated or VOID})


def tombstone(
    plan: Plan, erased: Mapping[str, Erased], file: OpenFile, cuts: Iterable[Cut]
) -> tuple[Array, Counter[int]]:
    """Those that are not cancelled yet, and how many of them count on each day."""
    columns, long, dated = columns_of(plan.form), plan.long_column, plan.dated

    def are_erased(column: Column, labels: Labels) -> Array:
        if column.name not in erased:
            return np.zeros(len(labels), np.bool_)
        return erased[column.name].among(as_erased(column, labels))

    by_code = {at: are_erased(columns[at], file.lists[at]) for at in erased_columns(plan)}
    found, by_day = [NO_ROWS], Counter[int]()
    for cut in cuts:
        is_tombstoned = np.repeat(are_erased(long, cut.labels), cut.lengths)
        for at, is_erased in by_code.items():
            is_tombstoned |= is_erased[cut.numbers(at)]
        rows = np.flatnonzero(is_tombstoned if cut.is_live is None else is_tombstoned & cut.is_live)
        found.append(cut.first_row + rows)
        counted = rows[
            each(cut.numbers(VOID), cut.size)[rows] & (IS_VOID | undated_bit(plan.form.schema)) == 0
        ]
        days = np.zeros(len(counted), np.int64)
        if dated:
            days = file.lists[dated].values[each(cut.numbers(dated), cut.size)[counted]] // QUARTERS_A_DAY
        by_day.update(days.tolist())
    return np.concatenate(found), by_day
