"""Later input that has gained a column, or a second spelling, is not taken for something else."""

import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, anomalies, assign, fit
from tests.cli.test_later_input import week
from tests.tensor.reading_support import write


def test_a_new_column_of_prices_is_not_added_up(cluster, tmp_path):
    result = fit(write(tmp_path / "a.csv", week()), 2, cluster=cluster)
    later = write(tmp_path / "b.csv", week(header="card,stop,value", more=lambda n: ",2.80"))
    with pytest.raises(InputError, match=r"b.csv: .*price.*rename"):
        assign(result, later, out=tmp_path / "out", cluster=cluster)
    with pytest.raises(InputError, match=r"b.csv: .*price.*rename"):
        anomalies(result, later, by=["stop"])


@pytest.mark.parametrize(("known", "respelled"), [("Mill", "MILL"), ("7", "07")])
def test_a_card_keeps_its_row_whatever_the_other_cards_write(cluster, tmp_path, known, respelled):
    result = fit(write(tmp_path / "a.csv", week((known, "Quay", "Park", "Zoo"))), 2, cluster=cluster)
    alone, rows = "card,stop\n" + f"N1,{respelled}\n" * 9 + "N1,Park\n", []
    for name, text in (("alone", alone), ("together", f"{alone}N2,{known}\n")):
        assign(result, write(tmp_path / f"{name}.csv", text), out=tmp_path / name, cluster=cluster)
        rows += [
            [row["c0"], row["c1"]]
            for row in pq.read_table(tmp_path / name).to_pylist()
            if row["label"] == "N1"
        ]
    assert rows[0] == pytest.approx(rows[1], abs=0.01)
