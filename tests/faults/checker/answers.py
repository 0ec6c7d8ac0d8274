"""P3 and P4 on exports: each is recomputed in float64, over every cell, from the recorded input."""

import functools
import math

import numpy as np

EPSILON = 1e-10
LOSSES = {
    "poisson": lambda x, m: m - x * np.log(m + EPSILON),
    "gaussian": lambda x, m: (x - m) ** 2,
    "bernoulli-odds": lambda x, m: np.log1p(m) - x * np.log(m + EPSILON),
    "poisson-log": lambda x, m: np.exp(m) - x * m,
    "bernoulli-logit": lambda x, m: np.logaddexp(0, m) - x * m,
    "negative-binomial": lambda x, m: (1 + x) * np.log1p(m) - x * np.log(m + EPSILON),
    "beta": lambda x, m: 2 * np.sqrt(m) + 2 * x / np.sqrt(np.where(x == 0, 1, m)),
    "huber": lambda x, m: np.where(abs(x - m) <= 1, (x - m) ** 2, 2 * abs(x - m) - 1),
    "gamma": lambda x, m: x / m + np.log(m),
    "rayleigh": lambda x, m: 2 * np.log(m) + np.pi / 4 * (x / m) ** 2,
}
BEST_MODELS = {"gamma": 1.0, "rayleigh": math.sqrt(math.pi / 4)}
"""For a cell, as a multiple of its value."""
SIGNED_FACTORS = ("gaussian", "huber", "poisson-log", "bernoulli-logit")
TOLERANCE = 1e-6
LEAST_SHARE_OF_PLANTED_FIT = 0.9
"""A converged Poisson fit has twice the planted rank, so it should do about as well as the planted model."""
FURTHER_PASSES = 30
MOST_FURTHER_GAIN = 0.01
"""Of the gain on the null model."""
_further_losses = {}
"""By a result's recomputed loss, since the forgeries have one record checked many times."""


def check(record, centers, findings):
    inputs = {event["name"]: event for event in record["input"]}
    submits = {event["reply"]: event for event in record["submit"]}
    tensor_named = functools.cache(lambda name: Tensor(inputs[name]))
    first = {}
    for event in record["export"]:
        if not (result := event["reply"]):
            continue
        key = (event["job"], result["version"])
        name = f"job {key[0]}, version {key[1]}"
        findings.seen["exports to object storage"] += bool(event["url"])
        if key in first:
            same = all(map(np.array_equal, first[key]["factors"], result["factors"]))
            findings.require(same, "P4 a version always exports the same", name)
            continue
        first[key] = result
        submit = submits[event["job"]]
        tensor = tensor_named(submit["input"])
        if findings.require(tensor.is_whole_in(result), "a partial tensor is never fitted", name):
            _check_fit(name, result, tensor, submit["options"], findings)
        if centers:
            findings.require(_is_center(result, centers.get(key)), "P4 an export is one version's rows", name)


class Tensor:
    def __init__(self, event):
        columns = [np.unique(column, return_inverse=True) for column in event["coordinates"].T]
        self.labels, indices = zip(*columns, strict=True)
        self.nnz = len(event["values"])
        self.cells = np.zeros(list(map(len, self.labels)))
        self.cells[indices] = event["values"]
        self.planted = [rows[labels] for rows, labels in zip(event["planted"], self.labels, strict=True)]

    def is_whole_in(self, result):
        has_labels = all(map(np.array_equal, self.labels, map(np.sort, result["labels"])))
        return has_labels and (result["nnz"], tuple(result["shape"])) == (self.nnz, self.cells.shape)

    def loss(self, name, factors):
        return LOSSES[name](self.cells, np.einsum("ir,jr,kr,lr->ijkl", *factors, optimize=True)).sum()

    def size_of(self, name, loss):
        """What its error is a share of. Under gamma and Rayleigh a loss shifts with the data's unit, and may
        be 0 by chance, so there it is the deviance.
        """
        if name not in BEST_MODELS:
            return abs(loss)
        return loss - LOSSES[name](self.cells, BEST_MODELS[name] * self.cells).sum()

    @functools.cached_property
    def poisson_null_and_saturated(self):
        modes = range(self.cells.ndim)
        margins = [self.cells.sum(axis=tuple(other for other in modes if other != mode)) for mode in modes]
        margins[1:] = [margin / margin.sum() for margin in margins[1:]]
        null = self.loss("poisson", [margin[:, None] for margin in margins])
        return null, LOSSES["poisson"](self.cells, self.cells).sum()

    def after_poisson_passes(self, factors):
        """Multiplicative updates, one mode after another."""
        factors, indices = list(factors), self.cells.nonzero()
        values = self.cells[indices]
        terms = [rows[index] for rows, index in zip(factors, indices, strict=True)]
        for mode in FURTHER_PASSES * list(range(len(factors))):
            shares = math.prod(terms)
            shares *= (values / (shares.sum(axis=1) + 1e-300))[:, None]
            counts = [np.bincount(indices[mode], column, len(factors[mode])) for column in shares.T]
            mass = math.prod(rows.sum(axis=0) for other, rows in enumerate(factors) if other != mode)
            factors[mode] = np.column_stack(counts) / (mass + 1e-300)
            terms[mode] = factors[mode][indices[mode]]
        return factors

    def fit(self, name, loss):
        """None where the promise gives no exact figure."""
        if name == "gaussian":
            return 1 - loss / (self.cells**2).sum()
        if name == "poisson":
            null, saturated = self.poisson_null_and_saturated
            return (null - loss) / (null - saturated)
        return None


def _check_fit(name, result, tensor, options, findings):
    pairs = zip(result["factors"], result["labels"], strict=True)
    factors = [rows.astype(np.float64)[np.argsort(labels)] for rows, labels in pairs]
    factors[0] = factors[0] * result["weights"]
    loss = tensor.loss(options["loss"], factors)
    # These tensors are small enough to be summed exactly under every loss.
    allowed = TOLERANCE * tensor.size_of(options["loss"], loss)
    findings.require(
        abs(loss - result["loss"]) <= allowed,
        "P3 the loss matches a recomputation",
        f"{name} ({options['loss']}): {result['loss']} +- {result['standard_error']}, recomputed {loss}",
    )
    if (fit := tensor.fit(options["loss"], loss)) is not None:
        findings.measured["relative error of an exact loss"].append(abs(result["loss"] / loss - 1))
        detail = f"{name}: {result['fit']}, recomputed {fit}"
        findings.require(abs(fit - result["fit"]) <= 1e-5, "P3 the fit matches a recomputation", detail)
    else:
        null, saturated = result["null_loss"], result["saturated_loss"]
        detail = f"{name}: {result['fit']}, from the losses {(null - loss) / (null - saturated)}"
        agrees = (
            abs((null - loss) - result["fit"] * (null - saturated)) <= 1e-5 * (null - saturated) + allowed
        )
        findings.require(agrees, "P3 the fit follows from the recomputed loss", detail)
    if result["converged"] and options["loss"] == "poisson":
        share = fit / tensor.fit("poisson", tensor.loss("poisson", tensor.planted))
        findings.measured["converged fit over the planted model's"].append(share)
        findings.require(
            share >= LEAST_SHARE_OF_PLANTED_FIT, "P5 a converged fit is good", f"{name}: {share}"
        )
        if loss not in _further_losses:
            _further_losses[loss] = tensor.loss("poisson", tensor.after_poisson_passes(factors))
        gain = (loss - _further_losses[loss]) / abs(tensor.poisson_null_and_saturated[0] - loss)
        findings.measured["gain of further passes over a converged fit"].append(gain)
        findings.require(gain <= MOST_FURTHER_GAIN, "further passes gain little", f"{name}: {gain}")


def _is_center(result, center):
    """Compares sorted entries, which depend neither on the labels nor on the order of the components."""
    if center is None or None in center.values():
        return False
    for mode, exported in enumerate(result["factors"]):
        rows = np.concatenate([shard[mode] for shard in center.values() if mode in shard], dtype=np.float64)
        norms = np.linalg.norm(rows, ord=2 if result["loss_name"] in SIGNED_FACTORS else 1, axis=0)
        expected = np.sort(rows / np.where(norms > 0, norms, 1), axis=None)
        if expected.size != exported.size:
            return False
        if not np.allclose(np.sort(exported, axis=None), expected, rtol=1e-5, atol=1e-7):
            return False
    return True
