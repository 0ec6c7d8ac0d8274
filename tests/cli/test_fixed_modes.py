"""`--fix` holds some modes of a warm start still, and fits the others to them."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import elastic_cp
from elastic_cp import InputError
from tests.cli.running import TAP_MODES, taps

SLOPES = {
    "poisson": lambda x, m: 1 - x / m,
    "gaussian": lambda x, m: m - x,
    "negative-binomial": lambda x, m: (1 + x) / (1 + m) - x / m,
    "poisson-log": lambda x, m: np.exp(m) - x,
}


def counts(seed):
    random = np.random.default_rng(seed)
    factors = [random.uniform(0.3, 1.4, (size, 2)) for size in (60, 8, 6)]
    return random.poisson(np.exp(np.einsum("ir,jr,kr->ijk", *factors)))


def slope(result, tensor, mode):
    """The size of the loss's gradient in that mode, as a share of the terms that it sums."""
    matrices = [result.matrix(each).astype(float) for each in result.modes]
    parts = np.einsum("r,ir,jr,kr->ijkr", result.weights, *matrices)
    terms = SLOPES[result.summary.loss_name](tensor, parts.sum(axis=3) + 1e-10)[..., None] * parts
    return np.abs(terms.sum(axis=tuple({0, 1, 2} - {mode}))).sum() / np.abs(terms).sum()


@pytest.fixture(scope="module")
def starts(cluster):
    """With non-negative factors, and with signed ones."""
    return [elastic_cp.fit(counts(0), 2, cluster=cluster, loss=loss) for loss in ("poisson", "gaussian")]


@pytest.mark.parametrize(("loss", "fixed"), [*((loss, 1) for loss in SLOPES), ("poisson", 0)])
def test_a_fixed_mode_stays_and_the_others_reach_their_optimum(cluster, starts, loss, fixed):
    earlier, tensor = starts[loss in ("gaussian", "poisson-log")], counts(1)
    name = earlier.modes[fixed]
    later = elastic_cp.fit(tensor, warm_start=earlier, fix=[name], loss=loss, cluster=cluster)
    assert later.converged and later.summary.options["fix"] == [name]
    np.testing.assert_allclose(later.matrix(name), earlier.matrix(name), atol=2e-6)
    assert slope(later, tensor, fixed) > 0.1
    assert max(slope(later, tensor, mode) for mode in {0, 1, 2} - {fixed}) < 0.03
    assert elastic_cp.verify(later, tensor).agrees


@pytest.fixture(scope="module")
def week(cluster):
    return elastic_cp.fit(taps(), 3, cluster=cluster, modes=TAP_MODES)


def test_a_new_label_speaks_for_no_component_and_the_others_keep_their_proportions(cluster, week):
    rows = taps(1)
    rows = rows.set_column(1, "station", pc.replace_substring(rows["station"], "Zoo", "Aquarium"))
    later = elastic_cp.fit(rows, warm_start=week, fix=["Station", "tapped_at:hour-of-week"], cluster=cluster)
    now, before = later.to_pandas("station"), week.to_pandas("station").drop("Zoo")
    share = pc.mean(pc.equal(rows["station"], "Aquarium").cast(pa.int8())).as_py()
    np.testing.assert_allclose(now.loc["Aquarium"], share, rtol=1e-5)
    np.testing.assert_allclose(now.drop("Aquarium"), before / before.sum() * (1 - share), atol=1e-5)
    assert elastic_cp.fit(rows, warm_start=later, cluster=cluster).summary.options["fix"] is None


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"fix": ["station"], "warm_start": None}, "needs --warm-start"),
        ({"fix": ["gate"]}, "no mode 'gate'"),
        ({"fix": TAP_MODES}, "nothing is left to fit"),
        ({"fix": ["station"], "batch": 10}, "cannot go with --batch"),
    ],
)
def test_refusals(cluster, week, options, cause):
    with pytest.raises(InputError, match=cause):
        elastic_cp.fit(taps(1), 3, cluster=cluster, **{"warm_start": week} | options)


def test_a_score_is_that_of_the_best_rows_for_the_riders(cluster, starts):
    result, tensor = starts[1], counts(1)
    patterns = np.einsum("jr,kr->jkr", result.matrix("mode2"), result.matrix("mode3")).reshape(-1, 2)
    least = np.linalg.lstsq(patterns, tensor.reshape(len(tensor), -1).T)[1].sum()
    found = elastic_cp.score(result, tensor, cluster=cluster)
    assert found.loss == pytest.approx(least, rel=1e-4) and found.refitted == "mode1"
    assert found.fit == pytest.approx(1 - least / np.square(tensor).sum(), abs=1e-4)


def test_scores_tell_a_like_week_from_an_unlike_one(cluster, week, tmp_path):
    jobs, rows = len(cluster.jobs()), taps(1)
    assert elastic_cp.score(week, taps(), cluster=cluster).fit == pytest.approx(week.fit, abs=1e-4)
    like = elastic_cp.score(week.strip(tmp_path / "shared"), rows, cluster=cluster)
    assert like.fit == pytest.approx(week.fit, abs=0.02) and like.total == len(rows) and not like.new_labels
    stations = pc.replace_substring(rows["station"][::-1], "Zoo", "Aquarium")
    unlike = elastic_cp.score(week, rows.set_column(1, "station", stations), cluster=cluster)
    assert unlike.converged and unlike.fit < 0 and unlike.new_labels == {"station": 1}
    assert len(cluster.jobs()) == jobs


def test_a_result_without_its_riders_is_scored_where_they_are_not_the_longest_mode(cluster):
    tensor = counts(0)
    result = elastic_cp.fit(tensor, 2, cluster=cluster, omit=["mode2"])
    found = elastic_cp.score(result, tensor, mode="mode2", cluster=cluster)
    assert found.fit == pytest.approx(result.fit, abs=1e-3)


def test_the_same_taps_in_later_weeks_score_the_same(cluster):
    random, day = np.random.default_rng(0), np.timedelta64(1, "D")
    cards, days = random.integers(60, size=3000), np.datetime64("2024-01-01") + random.integers(9, size=3000)
    rows = {"card": cards, "station": cards % 2 * 2 + random.integers(3, size=3000)}
    result = elastic_cp.fit(rows | {"day": days}, 2, cluster=cluster, modes=["card", "station", "day:week"])
    found = elastic_cp.score(result, rows | {"day": days + 28 * day}, cluster=cluster)
    assert found.fit == pytest.approx(result.fit, abs=1e-3)


def test_a_label_whose_given_cells_are_all_zero_is_not_scored_as_a_new_one(cluster):
    random = np.random.default_rng(0)
    cells = np.column_stack([random.integers(30, size=300), np.arange(300), random.integers(5, size=300)])
    given = cells, random.integers(0, 5, size=300)
    result = elastic_cp.fit(given, 1, cluster=cluster, absent="unknown")
    assert elastic_cp.score(result, given, cluster=cluster, mode=result.modes[0]).fit > result.fit - 0.001
