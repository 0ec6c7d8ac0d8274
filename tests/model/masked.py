"""Small tensors with unknown cells, and a plain dense reference for their losses and optima."""

import math

import numpy as np
from msgspec.structs import replace
from scipy.optimize import minimize
from scipy.special import expit

from elastic_cp.model.null_model import with_null_model
from tests.model.inprocess import Partitioned

EPSILON = 1e-10
FORMULAS = {
    "poisson": lambda x, m: (m - x * np.log(m + EPSILON), 1 - x / (m + EPSILON)),
    "gaussian": lambda x, m: ((x - m) ** 2, 2 * (m - x)),
    "huber": lambda x, m: (
        np.where(abs(x - m) < 1, (x - m) ** 2, 2 * abs(x - m) - 1),
        2 * (m - x).clip(-1, 1),
    ),
    "bernoulli-odds": lambda x, m: (np.log1p(m) - x * np.log(m + EPSILON), 1 / (1 + m) - x / (m + EPSILON)),
    "negative-binomial": lambda x, m: (
        (1 + x) * np.log1p(m) - x * np.log(m + EPSILON),
        (1 + x) / (1 + m) - x / (m + EPSILON),
    ),
    "beta": lambda x, m: (2 * m**0.5 + 2 * x * m**-0.5, m**-0.5 - x * m**-1.5),
    "gamma": lambda x, m: (x / m + np.log(m), 1 / m - x / m**2),
    "rayleigh": lambda x, m: (2 * np.log(m) + math.pi / 4 * (x / m) ** 2, 2 / m - math.pi / 2 * x**2 / m**3),
    "poisson-log": lambda x, m: (np.exp(m.clip(max=50)) - x * m, np.exp(m.clip(max=50)) - x),
    "bernoulli-logit": lambda x, m: (np.logaddexp(0, m) - x * m, expit(m) - x),
}
FREE = ("gaussian", "huber", "poisson-log", "bernoulli-logit")


def model_of(factors):
    return np.einsum("ir,jr,kr->ijk", *(rows.astype(np.float64) for rows in factors), optimize=True)


def terms(loss, x, w, m):
    """Each cell's loss and its slope, as docs/unknown.md defines them."""
    if loss == "huber":
        values, slopes = FORMULAS[loss](x, w * m)
        return [values / np.where(w > 0, w, 1), slopes]
    if loss.startswith("bernoulli"):
        w = np.where(x == 1, 1, w)
    else:
        x = x / np.where(w > 0, w, 1)
    return [w * each for each in FORMULAS[loss](x, m if loss in FREE else np.maximum(m, 1e-30))]


def null_model(x, w):
    """The product of margins whose observed part has the margins of `x`."""
    means = np.ones(x.shape)
    for _ in range(25):
        for others in ((1, 2), (0, 2), (0, 1)):
            means *= x.sum(others, keepdims=True) / ((w * means).sum(others, keepdims=True) + 1e-300)
    return means


def null_loss(loss, x, w, means):
    if loss in FREE:
        means = np.log(means + 1e-300) if "log" in loss else 0 * means
    return terms(loss, x, w, means)[0].sum()


def polished(loss, x, w, factors):
    """The least loss that L-BFGS reaches from these factors."""
    return optimum(loss, x, w, factors)[0]


def optimum(loss, x, w, factors):
    """That loss, and the model that has it."""
    norms = [np.linalg.norm(rows.astype(np.float64), axis=0) + 1e-30 for rows in factors]
    start = np.vstack(
        [rows / own * np.prod(norms, 0) ** (1 / 3) for rows, own in zip(factors, norms, strict=True)]
    )

    def objective(flat):
        a, b, c = np.split(flat.reshape(start.shape), np.cumsum(x.shape)[:-1])
        values, slopes = terms(loss, x, w, model_of([a, b, c]))
        by_pair = slopes @ c
        parts = (
            (by_pair * b).sum(1),
            (by_pair * a[:, None]).sum(0),
            (np.tensordot(slopes, a, (0, 0)) * b[:, None]).sum(0),
        )
        return values.sum(), np.vstack(parts).ravel()

    bounds = None if loss in FREE else [(1e-9, None)] * start.size
    found = minimize(
        objective, start.ravel(), jac=True, method="L-BFGS-B", bounds=bounds, options={"maxiter": 60}
    )
    return found.fun, model_of(np.split(found.x.reshape(start.shape), np.cumsum(x.shape)[:-1]))


def planted(random, shape, rank, mean, sharpness=1.0):
    means = model_of([random.gamma(1 / sharpness, 1, (size, rank)) + 0.01 for size in shape])
    return means * (mean / means.mean())


def weights(random, shape, modes, dark=0.2, partly=0.2):
    draws = random.random([size if mode in modes else 1 for mode, size in enumerate(shape)])
    eighths = random.integers(1, 8, draws.shape) / 8
    return np.broadcast_to(np.where(draws < dark, 0, np.where(draws < dark + partly, eighths, 1)), shape)


def drawn(random, loss, means, w):
    """What is observed of a tensor with these means at full exposure."""
    if loss in ("gamma", "rayleigh"):
        return w * means * random.gamma(20, 1 / 20, means.shape)
    if loss.startswith("bernoulli"):
        return 1.0 * (random.random(means.shape) < w * means / (1 + w * means))
    return 1.0 * random.poisson(w * means)


def mask_of(w, modes, margins):
    own = w[tuple(slice(None) if mode in modes else 0 for mode in range(w.ndim))]
    cells = np.argwhere(own < 1).astype(np.uint32)
    return with_null_model(modes, cells, own[own < 1], [margins[mode] for mode in modes])


def with_mask(x, w, modes, grid, slice_mode=0):
    tensor = Partitioned(np.argwhere(x), x[x != 0], x.shape, grid, slice_mode)
    whole = mask_of(w, modes, tensor.margins)
    for index, layers in enumerate(tensor.layers):
        mask = whole
        for mode in modes:
            mask = mask.taken(mode, tensor.rows[mode][layers[mode]])
        tensor.blocks[index] = replace(tensor.blocks[index], mask=mask)
    return tensor


def only_given(x, w, grid):
    tensor = Partitioned(np.argwhere(w), x[w > 0], x.shape, grid)
    tensor.blocks = [replace(block, only_given=True) for block in tensor.blocks]
    return tensor
