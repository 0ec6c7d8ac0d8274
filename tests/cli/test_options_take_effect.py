"""Each option of reading is read once, and takes effect or is refused, also where it is inherited."""

import subprocess

import pytest

from elastic_cp import InputError, Result, anomalies, assign, fit, inspect
from elastic_cp.tensor.input import inspection
from elastic_cp.tensor.source import InputOptions
from tests.cli.running import COMMAND, run
from tests.cli.test_later_input import week
from tests.tensor.reading_support import write

STAFF = {"card": ["C00", "C01"]}


def total(result):
    return round(result.weights.sum())


def with_values(name):
    return week(header=f"card,stop,{name}", more=lambda n: ",3")


def test_a_list_from_a_generator(cluster, tmp_path):
    cards = (card for card in STAFF["card"])
    assert total(fit(write(tmp_path / "a.csv", week()), 1, cluster=cluster, leave_out={"card": cards})) == 380


def test_a_list_from_a_pipe(cluster, tmp_path):
    words = ["fit", write(tmp_path / "a.csv", week()), "--rank", "1", "--leave-out", "card=/dev/stdin"]
    words += ["--cluster", cluster.config.path, "--out", tmp_path / "out"]
    subprocess.run([*COMMAND, *words], input=b"C00\nC01\n", check=True)
    assert total(Result(tmp_path / "out")) == 380


@pytest.mark.parametrize(
    ("given", "left"),
    [({"stop": ["10"]}, 285), ({"stop": []}, 380), ({"CARD": ["C02"]}, 370), ({"card": []}, 380)],
)
def test_lists_add_to_the_earlier_ones(cluster, tmp_path, given, left):
    earlier = fit(path := write(tmp_path / "a.csv", week()), 1, cluster=cluster, leave_out=STAFF)
    assert total(fit(path, warm_start=earlier, cluster=cluster, leave_out=given)) == left


def test_a_stripped_list_is_not_lifted_by_another(cluster, tmp_path):
    path = write(tmp_path / "a.csv", week())
    fit(path, 1, tmp_path / "whole", cluster=cluster, leave_out=STAFF)
    run("strip", tmp_path / "whole", "--omit-mode", "card", "--out", tmp_path / "stripped")
    with pytest.raises(InputError, match="--leave-out card, and that list was stripped"):
        fit(path, warm_start=tmp_path / "stripped", cluster=cluster, leave_out={"stop": ["10"]})
    again = fit(path, warm_start=tmp_path / "stripped", cluster=cluster, leave_out=STAFF)
    assert total(again) == 380 and "only the labels that were given now" in again.summary.events[0].text


def test_repeated_modes_keep_the_value_and_the_columns(cluster, tmp_path):
    path, names = write(tmp_path / "a.csv", week(header="", more=lambda n: ",3")), ["card", "stop", "taps"]
    earlier = fit(path, 1, cluster=cluster, columns=names, value="taps")
    assert total(fit(path, warm_start=earlier, cluster=cluster, modes=names[:2])) == 1200
    assert total(fit(path, warm_start=earlier, cluster=cluster, modes=names[:2], count_rows=True)) == 400


def test_input_without_the_column_of_values_is_refused(cluster, tmp_path):
    earlier = fit(write(tmp_path / "a.csv", with_values("count")), 1, cluster=cluster, modes=["card", "stop"])
    path = write(tmp_path / "b.csv", with_values("n_taps"))
    for command in (
        lambda: fit(path, warm_start=earlier, cluster=cluster),
        lambda: assign(earlier, path, out=tmp_path / "out", cluster=cluster),
        lambda: anomalies(earlier, path, ["stop"]),
    ):
        with pytest.raises(InputError, match="no column is named 'count'"):
            command()
    assert total(fit(path, warm_start=earlier, cluster=cluster, value="n_taps")) == 1200


def test_a_switch_is_inherited_unless_it_is_turned_off(cluster, tmp_path):
    path = write(tmp_path / "a.csv", week() + ",7\n")
    fit(path, 1, earlier := tmp_path / "earlier", cluster=cluster, drop_incomplete=True)
    run("fit", path, "--warm-start", earlier, "--cluster", cluster.config.path, "--out", tmp_path / "out")
    with pytest.raises(InputError, match="the label is empty"):
        fit(path, warm_start=earlier, cluster=cluster, drop_incomplete=False)


@pytest.mark.parametrize(("listed", "written"), [("c01", "C01"), ("C01", "c01"), ("aB", "Ab")])
def test_a_listed_label_in_another_case_is_refused(tmp_path, listed, written):
    path = write(tmp_path / "a.csv", f"card,stop\nX,1\nY,1\nY,2\n{written},2\n")
    with pytest.raises(InputError, match=f"{written}.* only in case"):
        inspect(path, leave_out={"card": ["X", listed]})
    assert inspect(path, leave_out={"card": ["X", listed]}, exact_labels=True).dropped == 1
    assert inspect(path, leave_out={"card": ["X", listed, written]}).dropped == 2


def test_a_warm_start_refuses_a_week_whose_ids_changed_case(cluster, tmp_path):
    earlier = fit(write(tmp_path / "a.csv", week()), 1, cluster=cluster, leave_out=STAFF)
    with pytest.raises(InputError, match="only in case"):
        fit(write(tmp_path / "b.csv", week().lower()), warm_start=earlier, cluster=cluster)


@pytest.mark.parametrize("rows_read", [10, 10_000])
def test_inspect_refuses_an_unused_list_as_fit_does(tmp_path, rows_read):
    paths = [str(write(tmp_path / "a.csv", week())), str(write(tmp_path / "b.csv", "card,stop\nZ,1\nY,2\n"))]

    def look(card):
        options = InputOptions.for_new_job({"leave_out": {"card": [card]}})
        return inspection.inspect(paths, options, rows_read=rows_read)

    assert look("Z").modes[0].name == "card"
    with pytest.raises(InputError, match="--leave-out card: none of the labels"):
        look("Q")


def test_anomalies_filters_by_the_column_that_the_fit_did(cluster, tmp_path):
    """A service day runs past midnight."""
    days = {0: "2025-03-06,2025-03-07 01:00", 1: "2025-03-05,2025-03-06 02:00"}
    text = "card,stop,service,t\n" + "".join(f"C{n % 40},S{n % 3},{days[n % 2]}\n" for n in range(6000))
    path, day = write(tmp_path / "a.csv", text), {"since": "2025-03-06", "until": "2025-03-06"}
    result = fit(
        path, 1, cluster=cluster, modes=["card", "stop", "service", "t:hour"], dated_by="service", **day
    )
    assert anomalies(result, path, ["stop", "hour"], **day) == []
