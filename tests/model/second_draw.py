"""The true predictive fit: what exported factors gain on a second draw from the same model."""

import numpy as np

LOSSES = {
    "poisson": lambda x, m: m - x * np.log(m),
    "negative-binomial": lambda x, m: (1 + x) * np.log1p(m) - x * np.log(m),
    "bernoulli-odds": lambda x, m: np.log1p(m) - x * np.log(m),
    "beta": lambda x, m: 2 * np.sqrt(m) + 2 * x / np.sqrt(m),
    "gamma": lambda x, m: x / m + np.log(m),
    "rayleigh": lambda x, m: 2 * np.log(m) + np.pi / 4 * (x / m) ** 2,
    "gaussian": lambda x, m: (x - m) ** 2,
    "huber": lambda x, m: np.where(abs(x - m) < 1, (x - m) ** 2, 2 * abs(x - m) - 1),
    "poisson-log": lambda x, m: np.exp(np.minimum(m, 50)) - x * m,
    "bernoulli-logit": lambda x, m: np.logaddexp(0, m) - x * m,
}
SIGNED, LOG_LINKS = ("gaussian", "huber"), ("poisson-log", "bernoulli-logit")


def draws(random, loss, shape, mean, count=2):
    """Tensors from one model of rank 4, with this mean value."""
    rows = [random.dirichlet(np.full(4, 0.3), shape[0])]
    rows += [random.dirichlet(np.full(size, 0.3), 4).T for size in shape[1:]]
    means = np.einsum("ir,jr,kr->ijk", *rows)
    means *= mean / means.mean()
    for _ in range(count):
        if loss in ("gamma", "rayleigh"):
            yield (means + 0.3) * random.rayleigh(0.8, shape)
        elif loss in SIGNED and mean >= 1:
            yield means + random.normal(0, 2, shape)
        else:
            yield np.minimum(random.poisson(means), 1 if "bernoulli" in loss else np.inf)


def true_fit(result, loss, seen, *unseen):
    cells = dict(zip(result.modes, np.indices(seen.shape).reshape(3, -1), strict=True))
    is_smoothed = loss not in SIGNED + LOG_LINKS
    model = result.predict_smoothed(cells) if is_smoothed else result.predict(cells)
    margins = [seen.sum(axis=others) for others in ((1, 2), (0, 2), (0, 1))]
    null = np.einsum("i,j,k->ijk", *margins).ravel() / seen.sum() ** 2 * (loss not in SIGNED)
    known = np.isfinite(model) & ((null > 0) | (loss in SIGNED))
    x, model, null = np.reshape(unseen, (len(unseen), -1))[:, known], model[known], null[known]
    gain = LOSSES[loss](x, np.log(null) if loss in LOG_LINKS else null) - LOSSES[loss](x, model)
    return gain.sum() / len(x) / (result.summary.null_loss - result.summary.saturated_loss)


def holds(interval, truth, closely=0.02):
    """Whether the interval has the truth, and its middle is near that."""
    (low, high), truth = interval, min(truth, 1)  # It is a share of another draw's deviance.
    return low <= truth <= high and abs((low + high) / 2 - truth) <= closely
