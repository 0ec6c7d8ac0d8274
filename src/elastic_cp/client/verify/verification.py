"""Recomputes a result's loss and fit from its exported factors and the input, in float64."""

import math

import msgspec

from elastic_cp import resources
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.verify.local_input import Input, OnStep
from elastic_cp.client.verify.weights import mask_of
from elastic_cp.errors import InputError
from elastic_cp.model.exchange import Baseline, Score
from elastic_cp.model.problem import Settings
from elastic_cp.model.scoring.recompute import Recomputation, SecondSum
from elastic_cp.tensor.source import READER_EDITION, InputFile

TOLERANCE = 1e-6
FIT_TOLERANCE = 1e-5
"""Of the fit itself, since the losses may be far larger than the deviance that it is a share of."""
ROUNDING = 2.0**-24
"""Of an exported factor's entries, which are scaled and then rounded to float32 once more."""
REDRAWN = 0.1
"""Of the standard error. That rounding changes a few cells of a sample that follows the model."""
MOST_DEVIATIONS, NEGLIGIBLE_FIT = 6, 1e-3
"""A sampled loss is wrong if a sum without its sample is so many standard errors away, and the fit so far."""
MOST_DOUBT = 0.01
"""A sampled fit is not confirmed if, at two standard errors, the one over all cells may be further away."""


class Verification(msgspec.Struct, frozen=True, kw_only=True):
    """The recomputed figures."""

    agrees: bool
    disagreements: list[str]
    loss: float
    relative_error: float
    """Of the reported loss."""
    null_loss: float
    fit: float
    nnz: int
    is_sampled: bool = False
    """Whether the absent cells' loss was confirmed only by another sample of them."""
    dataset_version: int | None = None
    """The one that was read, if the input is a dataset."""


def recompute(
    result: ResultFolder, files: list[InputFile], memory_bytes: int | None, tell: OnStep
) -> Verification:
    """On this machine."""
    with resources.thread_pool() as pool:
        source = Input(result, files, pool, memory_bytes)
        source.settle(tell)
        entries = pool.submit(lambda: source.entries([result.stored(mode).labels() for mode in result.modes]))
        source.add_to(recomputation := recomputation_of(result), entries.result(), tell)
    return concluded(result.summary, recomputation, len(source.superseded))


def concluded(
    summary: Summary, sums: Recomputation, superseded: int | None, more_null_loss: float = 0.0
) -> Verification:
    """Once all entries have been added."""
    if not sums.nnz:
        raise InputError("the input has no entries")
    with resources.thread_pool() as pool:
        score, baseline = sums.result(pool.map)
        # The job's own sample cannot show its error.
        other = sums.without_the_sample(pool.map) if score.variance > 0 else None
    baseline = Baseline(baseline.null + more_null_loss, baseline.saturated)
    return judge(
        summary, score, baseline, sums.nnz, other, superseded, (sums.total, float(sums.margins[0].sum()))
    )


def recomputation_of(result: ResultFolder) -> Recomputation:
    summary = result.summary
    if summary.sampling == "margins" and summary.standard_error:
        raise InputError(
            "an earlier release estimated this loss from a sample that is no longer drawn; fit it again"
        )
    return Recomputation(
        msgspec.convert(summary.options, Settings),
        [result.stored(mode).matrix() for mode in result.modes],
        result.weights,
        summary.grid,
        summary.slice_mode,
        summary.layer_sizes,
        summary.nnz,
        summary.epsilon,
        summary.sampling,
        mask_of(result),
        summary.null_loss - summary.saturated_loss if summary.sampling == "strata" else None,
    )


def judge(
    summary: Summary,
    score: Score,
    baseline: Baseline,
    nnz: int,
    other: SecondSum | None = None,
    superseded: int | None = None,
    totals: tuple[float, float] | None = None,
) -> Verification:
    """Compares the reported figures with these. `totals` are of the values and of their magnitudes."""
    null, saturated = baseline.null, baseline.saturated
    loss, error = score.loss, math.sqrt(score.variance)
    redrawn = REDRAWN * error
    null_size = abs(null)
    # A near-perfect fit has a loss near zero, which is only known to a share of the null loss.
    # And one whose terms cancel is only known to a share of its deviance.
    scale = max(abs(loss), loss - saturated, 1e-6 * null_size, math.ulp(0.0))
    # The rounding moves the residuals by a share of the model, however small they are.
    rounding = len(summary.modes) * ROUNDING * math.sqrt(abs(loss)) * math.sqrt(null_size)
    checks: dict[str, tuple[float, float | None, float]] = {
        "loss": (summary.loss, loss, max(TOLERANCE * scale, rounding, redrawn)),
        "null loss": (summary.null_loss, null, TOLERANCE * null_size),
        "saturated loss": (summary.saturated_loss, saturated, TOLERANCE * (null_size + scale)),
    }
    if totals and summary.total is not None:
        checks["total"] = (summary.total, totals[0], TOLERANCE * totals[1])
    fit = baseline.fit(loss)
    checks["fit"] = (
        summary.fit,
        fit,
        FIT_TOLERANCE * max(1.0, abs(fit)) + abs(baseline.fit(loss + redrawn) - fit),
    )
    checks["standard error"] = (summary.standard_error, error, 2 * REDRAWN * error + 1e-12 * scale)
    checks["number of nonzeros"] = (summary.nnz, nnz, 0)
    checks["number of superseded rows"] = (
        summary.superseded_rows,
        None if summary.dataset else superseded,
        0,
    )
    disagreements = [
        f"the {name} is reported as {reported:.12g}, but recomputes to {found:.12g}"
        for name, (reported, found, allowed) in checks.items()
        if found is not None and not abs(reported - found) <= allowed < math.inf
    ]
    if other is not None:
        noise = MOST_DEVIATIONS * math.sqrt(score.variance + other.variance)
        if not abs(other.loss - loss) <= max(noise, NEGLIGIBLE_FIT * (baseline.null - baseline.saturated)):
            disagreements.append(
                f"the loss is {loss:.12g} by the job's sample of the absent cells, with a standard error of "
                f"{error:.3g}, but {other.loss:.12g} without that sample, for a fit of "
                f"{baseline.fit(other.loss):.6g}"
            )
        elif doubt := _doubt_of(fit, baseline, other):
            disagreements.append(doubt)
    if max(fit, summary.fit) > 1 + FIT_TOLERANCE:
        cause = (
            "its sample of the absent cells is too noisy for this tensor; fit it again"
            if error
            else f"an epsilon of {summary.epsilon:g} is too large for these values"
        )
        disagreements.append(f"a fit of {max(fit, summary.fit):.6g} is no share of deviance: {cause}")
    return Verification(
        agrees=not disagreements,
        disagreements=[*disagreements[:-1], *(own + reader_note(summary) for own in disagreements[-1:])],
        loss=loss,
        relative_error=abs(summary.loss - loss) / scale,
        null_loss=null,
        fit=fit,
        nnz=nnz,
        is_sampled=bool(other and other.variance),
    )


def reader_note(summary: Summary) -> str:
    """The note that follows any complaint about the input of an earlier release's result."""
    if summary.reading().reader_edition >= READER_EDITION:
        return ""
    return " (an earlier release made this result, and its input was read again by today's rules)"


def _doubt_of(fit: float, baseline: Baseline, other: SecondSum) -> str | None:
    """An honest standard error does not make a fit right."""
    baseline = Baseline(baseline.null + other.null_shift, baseline.saturated)
    again = baseline.fit(other.loss)
    noise = abs(baseline.fit(other.loss + 2 * math.sqrt(other.variance)) - again)
    if abs(again - fit) + noise <= MOST_DOUBT * max(1.0, abs(again)):
        return None
    source = f"by another, give or take {noise:.2g}" if other.variance else "over all cells"
    return (
        f"the fit is {fit:.4g} by the job's sample of the absent cells, but {again:.4g} {source}: "
        "that sample is too noisy for this tensor; fit it again"
    )
