"""A table beside a shuffled copy, each in several pieces, which different nodes read."""

import random

import pytest

from elastic_cp import InputError, anomalies, fit
from tests.tensor.test_counted_once import TIMED, TWICE, save, taps


@pytest.fixture(scope="module")
def twice(tmp_path_factory):
    folder, rows = tmp_path_factory.mktemp("twice"), taps(100_000)
    for seed in range(2):
        save(folder / f"{seed}.csv", random.Random(seed).sample(rows, len(rows)))
    return folder


def test_a_fit_refuses_it(cluster, twice):
    with pytest.raises(InputError, match=TWICE):
        fit(twice, 2, modes=TIMED, cluster=cluster)


@pytest.mark.parametrize("on_nodes", [False, True])
def test_anomalies_refuses_it(cluster, twice, on_nodes):
    result = fit(twice / "0.csv", 2, modes=TIMED, cluster=cluster)
    with pytest.raises(InputError, match=TWICE):
        anomalies(result, twice, ["station"], cluster=cluster if on_nodes else None)


@pytest.mark.parametrize("files", [2, 20])
def test_the_refusal_of_uploads_names_the_users_files(cluster, tmp_path, files):
    rows = taps(400 * files)
    for number in range(files):
        save(tmp_path / f"{number:02}.csv", rows[400 * number : 400 * number + 400])
    save(tmp_path / "part.csv", rows[100:300])
    with pytest.raises(InputError, match=rf"{tmp_path}/00.csv and {tmp_path}/part.csv share rows"):
        fit(tmp_path, 2, modes=TIMED, cluster=cluster, upload=True)
