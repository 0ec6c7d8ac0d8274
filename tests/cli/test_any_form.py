"""Whichever nodes read which files, a job fits exactly the known table or refuses it."""

from collections import Counter

import pytest

from elastic_cp import InputError, anomalies, fit
from tests.tensor.forms import HAZARDS, as_text, write_table
from tests.tensor.reading_support import write
from tests.tensor.test_counted_once import TIMED, save, taps


@pytest.mark.parametrize("seed", range(1000, 1000 + 2 * len(HAZARDS)))
def test_the_exact_margins_or_a_refusal(cluster, tmp_path, seed):
    written = write_table(tmp_path, seed)
    try:
        result = fit(tmp_path, 1, cluster=cluster, **written.options)
    except InputError:
        if written.hazard:
            return
        raise
    assert result.summary.nnz == len(written.cells)
    for position, mode in enumerate(result.modes):
        counts = (round(share * result.weights[0]) for share in result.matrix(mode)[:, 0])
        found = Counter(dict(zip(map(as_text, result.labels(mode).to_pylist()), counts, strict=True)))
        assert +found == Counter(cell[position] for cell in written.cells.elements())


@pytest.mark.parametrize(("one", "other"), [("4120.1", "4120.10"), ("7", "007")])
def test_two_spellings_that_first_meet_in_the_cluster_are_refused(cluster, tmp_path, one, other):
    for name, last in (("a", one), ("b", other)):
        rows = "".join(f"{n % 90},Station {name}{n % 7}\n" for n in range(120_000))
        write(tmp_path / f"{name}.csv", f"card,station\n{rows}1,{last}\n")
    with pytest.raises(InputError, match=f"'station': '({one}|{other})' and '({one}|{other})'"):
        fit(tmp_path, 1, cluster=cluster)


@pytest.mark.parametrize("is_local", [True, False])
def test_anomalies_do_not_count_a_later_part_twice(cluster, tmp_path, is_local):
    rows = taps(3000)
    result = fit(save(tmp_path / "week/all.csv", rows), 1, cluster=cluster, modes=TIMED)
    save(tmp_path / "week/late.csv", rows[2000:])
    with pytest.raises(InputError, match="count twice"):
        anomalies(result, tmp_path / "week", by=["station"], cluster=None if is_local else cluster)
