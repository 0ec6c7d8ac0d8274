"""What one event is worth where the value is an amount, such as cents, and whether two values are alike."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.client.anomalies.periods import Axis, cells_of
from elastic_cp.client.changes.weeks import worth_of
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.margins import Margin
from elastic_cp.tensor.source import InputOptions

OTHER_UNIT = 10


def require_kind_of_value(options: InputOptions) -> None:
    if options.value and options.value.lower() != "count" and not options.value_is:
        raise InputError(
            f"anomalies must know what the value {options.value!r} is: say --value-is count if it counts "
            "events, such as taps, or --value-is amount if it measures them, as cents or seconds do"
        )


def require_like_value(baseline: ResultFolder, options: InputOptions) -> None:
    """Columns may be named otherwise, but no median can be taken of counts and amounts."""
    own, wanted = baseline.summary.reading(), options.value_is or "count"
    if own.value == options.value:
        return
    require_kind_of_value(replace(own, value_is=own.value_is or options.value_is))
    kind = own.value_is or ("count" if (own.value or "count").lower() == "count" else wanted)
    if kind != wanted:
        raise InputError(
            f"{baseline.location} has {kind}s, and the input has {wanted}s; "
            "give a --baseline that was fitted to the same value"
        )


def require_like_unit(baseline: ResultFolder, result: ResultFolder) -> None:
    """Of amounts. Nothing names their unit, but another one changes both a row's amount and a day's.

    An outage changes only the day's, and rows that are sums only the row's.
    """
    own, theirs = baseline.summary, result.summary
    if not (own.total and theirs.total):
        return
    ratio = own.mean_value / theirs.mean_value
    daily = (own.full_total or own.total) / (theirs.full_total or theirs.total)
    daily *= len(theirs.dates) / len(own.dates) if own.dates and theirs.dates else 1
    if min(ratio, daily) >= OTHER_UNIT or max(ratio, daily) <= 1 / OTHER_UNIT:
        raise InputError(
            f"the amounts of {baseline.location} are {ratio:.3g} times those of {result.location}, as if in "
            "another unit; give a --baseline that was fitted to the same value"
        )


def common_unit(margin: Margin) -> float:
    """Of all labels together."""
    return float(margin.squares.sums.sum() / margin.sums.sum()) if margin.squares else 1.0


def label_worths(margins: Sequence[Margin], axes: Sequence[Axis]) -> Array | None:
    """As (labels, 1), from the input's margin and then those of the earlier inputs that could be read."""
    if not margins[0].squares:
        return None
    sums, squares = (
        np.sum([cells_of(own, axes, margins[0].clock).sum(axis=(1, 2)) for own in each], axis=0)
        for each in zip(*((own, own.squares) for own in margins if own.squares), strict=True)
    )
    return worth_of(sums, squares)[:, None]
