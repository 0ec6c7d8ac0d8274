"""Several ranks in one job, and the comparison of seeds."""

import numpy as np
import pytest

from elastic_cp import InputError, fit, track, verify
from tests.cli.running import MODES, TAP_MODES, run, run_json
from tests.model.planted import events


def test_the_planted_rank_is_exported_and_the_others_can_be(cluster, taps_csv, tmp_path):
    on_cluster = ("--cluster", cluster.config.path)
    job = run("submit", taps_csv, *MODES, "--rank", "12,2,3,3", *on_cluster).stdout.strip()
    best = run_json("wait", job, "--out", tmp_path / "best", *on_cluster)
    assert (best["rank"], best["options"]["rank"], best["converged"]) == (3, 3, True)
    assert [list(each) for each in best["ranks"]] == [["rank", "fit", "predictive_interval"]] * 3 and best[
        "best_ranks"
    ] == [3]
    small, planted, large = best["ranks"]
    assert (small["rank"], large["rank"]) == (2, 12) and small["fit"] < planted["fit"] < large["fit"]
    assert (planted["fit"], planted["predictive_interval"]) == (best["fit"], best["predictive_interval"])
    assert {line["rank"] for line in best["history"]} == {3}
    assert sum(event["text"].startswith("read ") for event in best["events"]) == 1
    run("verify", tmp_path / "best", taps_csv)

    versions = run_json("versions", job, *on_cluster)
    assert [line["version"] for line in versions] == list(range(1, best["version"] + 1))
    last = {line["rank"]: line["version"] for line in versions}
    other = cluster.job(job).export(tmp_path / "other", version=last[12])
    assert (other.rank, other.fit, other.converged) == (12, large["fit"], True)
    assert verify(other.location, taps_csv).agrees


def test_a_warm_start_has_one_rank(cluster, taps_csv):
    alone = fit(taps_csv, np.array([3]), cluster=cluster, modes=TAP_MODES, grid=(1, 1, 1, 1))
    with pytest.raises(InputError, match="cannot try several"):
        cluster.submit(taps_csv, [2, 3], modes=TAP_MODES, warm_start=alone)


@pytest.mark.parametrize("ranks", [None, [], [4, 0], [4, 257], [4, 2.5], "4,8", range(1, 14)])
def test_bad_ranks_are_refused(taps_csv, ranks):
    with pytest.raises(InputError, match="--rank"):
        fit(taps_csv, ranks)


def test_the_command_refuses_what_is_no_list_of_numbers(taps_csv, tmp_path):
    assert "8,16,32" in run("fit", taps_csv, "--rank", "8,", "--out", tmp_path / "out", status=2).stderr


def test_a_warm_start_gives_the_rank_the_loss_and_the_modes_with_their_values(cluster, tmp_path):
    cells, counts = events((200, 20, 10), [2000] * 2, 0, spread=0.3)
    table = {"a": cells[:, 0], "b": cells[:, 1], "c": cells[:, 2], "taps": counts, "note": cells[:, 0] % 2}
    given = {"modes": ["c", "a", "b"], "value": "taps", "loss": "huber:0.5"}
    earlier = fit(table, 2, cluster=cluster, time_limit=1, **given)
    warm = fit(table, cluster=cluster, time_limit=1, warm_start=earlier)
    assert {name: warm.summary.options[name] for name in ("rank", *given)} == {"rank": 2, **given}
    other = fit(table, cluster=cluster, time_limit=1, warm_start=earlier, loss="gaussian", count_rows=True)
    assert (other.summary.loss_name, other.summary.value) == ("gaussian", None)


def test_track_shows_which_components_another_seed_draws_differently(cluster):
    """Twelve equal districts and a far larger one, with room for five components."""
    random = np.random.default_rng(0)
    district = np.maximum(random.integers(-12, 13, 40_000), 0)
    rows = np.column_stack([district * size + random.integers(size, size=40_000) for size in (100, 4, 4)])
    results = [fit((rows, np.ones(len(rows))), 5, cluster=cluster, seed=seed) for seed in range(4)]
    least = track(results).to_pandas().groupby("component").similarity.min().sort_index().tolist()
    assert least[0] > 0.99 and max(least[1:]) < 0.9
