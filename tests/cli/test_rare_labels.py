"""What is passed on has no label and no pattern of a handful of riders, whatever their columns are called."""

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, Result, erase, fit, inspect, track
from elastic_cp.client.results import label_tables
from elastic_cp.client.results.summary import Origin
from elastic_cp.model.block import Block
from elastic_cp.model.paging.paged import paged
from elastic_cp.tensor.labelling import users
from tests.cli.running import TAP_MODES, taps
from tests.cli.travellers import what_changed
from tests.client.handmade import even_matrices, labels_in, write_result
from tests.simulation.spills import small_pool

ADDRESS = "ann@example.org"
MONDAY = pd.Timestamp("2025-03-03")


def with_nights(stations, cards, each, week=0):
    random, count = np.random.default_rng(each), len(cards) * each
    seconds = (7 * week + random.integers(7, size=count)) * 86400 + random.integers(7200, 14400, count)
    more = {"card": np.repeat(cards, each), "station": random.choice(stations, count), "fare": "pass"}
    more["tapped_at"] = MONDAY + pd.to_timedelta(seconds, unit="s")
    return pd.concat([taps(week).to_pandas(), pd.DataFrame(more)], ignore_index=True)


def passed_on(result, folder, **options):
    copy = result.strip(folder / "copy", overwrite=True, all_components=True, **options)
    track([result, result], out=folder / "track.html")
    pages = [result.report(**options), copy.report(), copy.path / "result.json", folder / "track.html"]
    labels = [labels_in(path) for path in copy.path.rglob("*.parquet")]
    labels.append(label_tables.unpacked(copy.summary.common_labels))
    return "".join([str(labels), result._repr_html_(), *(path.read_text() for path in pages)])


@pytest.mark.parametrize("grid", [None, (2, 1, 2, 1), (1, 2, 1, 1)])
def test_a_label_needs_ten_riders_however_many_taps_it_has(cluster, tmp_path, grid):
    rows = with_nights([ADDRESS], [f"S{number}" for number in range(9)], 80)
    result = fit(rows, 4, tmp_path / "whole", cluster=cluster, modes=TAP_MODES, grid=grid)
    text = passed_on(result, tmp_path) + str(inspect(rows, modes=TAP_MODES))
    assert ADDRESS not in text and "Mill Lane" in text and "withholds 1 of the labels of station" in text
    assert ADDRESS in passed_on(result, tmp_path, public="station")


def test_last_weeks_labels_are_judged_by_last_weeks_riders(cluster, tmp_path):
    first = fit(with_nights([ADDRESS], ["S"], 1), 3, cluster=cluster, modes=TAP_MODES)
    rows = taps(1).to_pandas().query("station != 'Zoo'")
    text = passed_on(fit(rows, out=tmp_path / "next", cluster=cluster, warm_start=first), tmp_path)
    assert ADDRESS not in text and "Zoo" in text


def test_a_label_that_has_lost_its_riders_but_one_is_hidden_again(cluster, tmp_path):
    cards = [f"S{number}" for number in range(10)]
    first = fit(with_nights([ADDRESS], cards, 5), 3, tmp_path / "first", cluster=cluster, modes=TAP_MODES)
    assert ADDRESS in passed_on(first, tmp_path)
    rows = with_nights([ADDRESS], cards[:1], 50, week=1)
    text = passed_on(fit(rows, out=tmp_path / "next", cluster=cluster, warm_start=first), tmp_path)
    assert ADDRESS not in text and "Mill Lane" in text


def test_track_names_no_label_that_any_of_its_results_hides(cluster, tmp_path):
    cards = [f"S{number}" for number in range(10)]
    first = fit(with_nights([ADDRESS], cards, 40), 3, cluster=cluster, modes=TAP_MODES)
    (unknown := tmp_path / "unknown.csv").write_text(f"station\n{ADDRESS}\n")
    dark = fit(taps(1), cluster=cluster, warm_start=first, unknown=unknown)
    last = fit(with_nights([ADDRESS], cards[:1], 50, week=2), 3, cluster=cluster, modes=TAP_MODES)

    def page(*results):
        with pytest.warns(UserWarning, match="did not observe"):
            track(results, out=tmp_path / "track.html")
        return (tmp_path / "track.html").read_text()

    assert ADDRESS in page(first, dark)
    assert (
        ADDRESS not in (text := page(dark, last) + page(first, dark, last)) and "observe (withheld)" in text
    )


def test_a_label_that_has_gained_riders_does_not_show_its_only_earlier_one(cluster, tmp_path):
    first = fit(with_nights([ADDRESS], ["S"], 20), 3, cluster=cluster, modes=TAP_MODES)
    rows = with_nights([ADDRESS], [f"S{number}" for number in range(40)], 10, week=1)
    result = fit(rows, out=tmp_path / "next", cluster=cluster, warm_start=first)
    copy = result.strip(tmp_path / "copy", all_components=True)
    assert ADDRESS in copy.labels("station").to_pylist()
    earlier = copy.previous_factor("station")["label"].to_pylist()
    assert ADDRESS not in earlier and "Mill Lane" in earlier
    for each in (result, copy):
        assert ADDRESS not in what_changed(each)
    assert ADDRESS not in copy.sums("earlier").labels["station"].to_list()
    assert "is new" not in copy.report().read_text()
    copy = result.strip(tmp_path / "public", all_components=True, public="station")
    assert ADDRESS in copy.previous_factor("station")["label"].to_pylist()


def test_a_filter_does_not_show_the_label_that_it_leaves_out(cluster, tmp_path):
    rows, where = with_nights([ADDRESS], ["S"], 1), f"station!={ADDRESS}"
    result = fit(rows, 3, tmp_path / "whole", cluster=cluster, modes=TAP_MODES, where=where)
    assert ADDRESS not in passed_on(result, tmp_path)


@pytest.mark.parametrize("source", ["table", "dataset"])
def test_unless_many_riders_use_it(cluster, tmp_path, source):
    """Also where its column is no mode. Nine riders are too few, however many taps they have."""
    rows = with_nights([ADDRESS], list("ABCDEFGHI"), 40)
    staff = rows.card.isin(rows.card.unique()[:30]) & (rows.station != ADDRESS)
    data = rows = rows.assign(fare=rows.fare.astype(str).where(~staff, "staff"))
    if source == "dataset":
        rows.to_parquet(file := tmp_path / "taps.parquet")
        (data := cluster.dataset("with-staff")).add(file, modes=TAP_MODES)
    for modes in (TAP_MODES, [mode for mode in TAP_MODES if mode != "fare"]):
        result = fit(data, 2, cluster=cluster, modes=modes, where=["fare!=staff", f"station!={ADDRESS}"])
        text = passed_on(result, tmp_path)
        assert "fare!=staff" in text and ADDRESS not in text
    copy = fit(data, 2, cluster=cluster, modes=modes, where="fare!=staff").strip(tmp_path / "shared")
    assert fit(data, cluster=cluster, warm_start=copy).summary.total == (~staff).sum()


@pytest.mark.parametrize("others", [["card"], []])
def test_riders_own_numbers_in_a_column_called_line_are_hidden(cluster, tmp_path, others):
    rows = taps().to_pandas()
    rows["line"] = "07700 9" + (rows.card.str[1:].astype(int) // 2).astype(str)
    modes = [*others, "line", "tapped_at:hour-of-week"]
    result = fit(rows, 3, tmp_path / "whole", cluster=cluster, modes=modes)
    assert "07700 9" not in passed_on(result, tmp_path) + str(inspect(rows, modes=modes))
    assert "--public line" in result.hidden_modes()["line"]


def test_a_time_that_each_rider_has_once_is_no_period(cluster, tmp_path):
    rows = taps().to_pandas()
    rows["signed_up"] = pd.Timestamp("2019-05-06") + pd.to_timedelta(rows.card.str[1:].astype(int), unit="h")
    result = fit(rows, 2, tmp_path / "whole", cluster=cluster, modes=["card", "station", "signed_up:hour"])
    assert "2019-05" not in passed_on(result, tmp_path) + str(track([result, result]).to_pylist())


@pytest.mark.parametrize("seed", range(20))
def test_users_are_counted_as_a_set_counts_them(monkeypatch, seed):
    random = np.random.default_rng(seed)
    cells = np.argwhere(random.random((30, 8, 12)) < random.random(12) * random.random((8, 1)) * 0.4)
    starts = np.searchsorted(cells[:, 0], np.arange(31))
    block = Block((8, 30, 12), 1, starts, cells[:, 1:].astype(np.uint16), np.ones(len(cells)))
    monkeypatch.setattr(users, "_ENTRIES_AT_ONCE", int(random.integers(1, 50)))
    for mode, column in ((0, 1), (2, 2)):
        true = [len(set(cells[cells[:, column] == row, 0])) for row in range(block.sizes[mode])]
        assert users.users_in(block, mode).tolist() == np.minimum(true, users.HANDFUL).tolist()


@pytest.mark.parametrize("kind", [np.uint8, np.uint16, np.float32, np.float64])
@pytest.mark.parametrize("measured", [1 << 21, 100])
@pytest.mark.parametrize(("at_once", "is_paged"), [(1 << 16, False), (20, False), (20, True)])
def test_the_busiest_users_sums_are_bounded_and_closely_if_all_are_read(
    monkeypatch, kind, measured, at_once, is_paged
):
    random = np.random.default_rng(0)
    dense = random.poisson(random.lognormal(-1, 1, (60, 1, 1)) * random.random((8, 1)) * random.random(12))
    cells, values = np.argwhere(dense), dense[dense > 0].astype(kind)
    entries = [cells[:, 1:].astype("u2"), values]
    entries = [paged(small_pool(), own, 7) for own in entries] if is_paged else entries
    block = Block((8, 60, 12), 1, np.searchsorted(cells[:, 0], np.arange(61)), *entries)
    monkeypatch.setattr(users, "_ENTRIES_AT_ONCE", at_once)
    monkeypatch.setattr(users, "_MEASURED_ENTRIES", measured)
    for mode, other in ((0, 2), (2, 1)):
        true = np.sort(dense.sum(axis=other).T)[:, 1 - users.HANDFUL :]
        found = users.decoded(users.top_users_in(block, mode, dense.sum(axis=(1, 2))))
        assert (found >= true).all() and (measured < len(cells) or (found <= 1.15 * true).all())


HAUNTS = ["Mill Lane", "Zoo"]
"""No group of the other riders has both."""


def has_the_pattern(result):
    return (result.to_pandas("station").loc[HAUNTS].min() > 0.3).any()


def test_an_erased_riders_pattern_is_not_copied(cluster, tmp_path):
    fit(with_nights(HAUNTS, ["S"], 900), 4, whole := tmp_path / "whole", cluster=cluster, modes=TAP_MODES)
    erase(whole, {"card": ["S"]})
    assert has_the_pattern(Result(whole)) and not has_the_pattern(Result(whole).strip(tmp_path / "copy"))


def test_nor_is_a_handfuls_in_an_export_without_the_riders(cluster, tmp_path):
    cards = [f"S{number % 6}" for number in range(200)] + [f"T{number}" for number in range(100)]
    (job := cluster.submit(with_nights(HAUNTS, cards, 3), 4, modes=TAP_MODES)).wait()
    result = job.export(tmp_path / "whole", omit="card")
    assert has_the_pattern(result) and not has_the_pattern(result.strip(tmp_path / "copy"))


def test_nor_is_one_that_later_weeks_have_held_fixed(cluster, tmp_path):
    result = fit(with_nights(HAUNTS, ["S"], 900), 4, cluster=cluster, modes=TAP_MODES)
    for week in (1, 2):
        rows = with_nights(["Zoo"], [f"T{number}" for number in range(200)], 1, week)
        result = fit(rows, cluster=cluster, warm_start=result, fix=["station", "hour-of-week"])
        assert has_the_pattern(result) and not has_the_pattern(result.strip(tmp_path / f"{week}"))


@pytest.mark.parametrize("riders", ["card", "uid"])
def test_a_fit_of_a_few_riders_is_not_copied_unasked(tmp_path, riders):
    labels = {riders: ["a", "b", "c"], "hour": list(range(24))}
    result = write_result(tmp_path / "whole", labels, even_matrices(labels, 2), [9.0, 5.0])
    with pytest.raises(InputError, match="--all-components"):
        result.strip(tmp_path / "copy")
    assert result.strip(tmp_path / "copy", all_components=True).rank == 2


def test_a_warm_start_that_its_release_did_not_judge_is_not_copied(tmp_path):
    labels, origin = {"card": list(range(60)), "hour": list(range(24))}, Origin("", "a", 1, [9.0])
    result = write_result(tmp_path / "whole", labels, even_matrices(labels, 1), [9.0], warm_start=origin)
    (result.path / "previous").mkdir()
    pq.write_table(result.factor("hour"), result.path / "previous/hour.parquet")
    assert result.strip(tmp_path / "copy").previous_factor("hour") is None


def test_a_telephone_number_that_a_hundred_riders_share_is_hidden(cluster, tmp_path):
    rows = taps().to_pandas()
    rows["line"] = "07700 90000" + rows.station.astype("category").cat.codes.astype(str)
    result = fit(rows, 2, tmp_path / "whole", cluster=cluster, modes=["card", "line", "fare"])
    assert "07700 9" not in passed_on(result, tmp_path)


def test_a_long_number_is_hidden_however_it_is_written_and_other_stops_are_shown(cluster, tmp_path):
    numbers = ["(415) 555-0100", "+44.7700.900123", "Tel. 555/0199", "07700900124", "٠٧٧٠٠ ٩٠٠١٢٥"]
    stops = ["Station 00017", "Main St @ 5th Ave", "990123", "Stop 12345 Route 101"]
    rows, modes = taps().to_pandas(), ["card", "stop", "fare"]
    rows["stop"] = np.resize(numbers + stops, len(rows))
    result = fit(rows, 1, tmp_path / "whole", cluster=cluster, modes=modes)
    text = passed_on(result, tmp_path) + str(inspect(rows, modes=modes))
    assert [label for label in numbers + stops if label in text] == stops
    assert "--public stop" in text
    text = passed_on(result, tmp_path, public="stop")
    assert all(label in text for label in numbers)


@pytest.mark.parametrize(("column", "is_shown"), [("station", True), ("driver", False)])
def test_only_its_column_tells_whether_a_name_that_many_riders_share_is_a_persons(
    cluster, tmp_path, column, is_shown
):
    rows = taps().to_pandas().assign(**{column: "Victoria Park"})
    result = fit(rows, 1, tmp_path / "whole", cluster=cluster, modes=["card", column, "fare"])
    assert ("Victoria Park" in passed_on(result, tmp_path)) == is_shown


@pytest.mark.parametrize("longest", ["destination", "trip"])
def test_one_riders_many_destinations_do_not_show_a_filters_label(cluster, tmp_path, longest):
    rows = with_nights(["Depot"], ["S"], 80)
    rows[longest] = np.random.default_rng(0).integers(200, size=len(rows)).astype(str)
    rows["stop"] = np.where(rows.card == "S", ADDRESS, "other")
    modes = ["station", longest, "tapped_at:hour"]
    result = fit(rows, 2, cluster=cluster, modes=modes, where=f"stop!={ADDRESS}", public=modes[:2])
    assert ADDRESS not in passed_on(result, tmp_path)


def test_a_datasets_own_filter_is_shown_if_many_riders_use_its_label(cluster, tmp_path):
    rows = with_nights([ADDRESS], list("ABCDEFGHI"), 40)
    staff = rows.card.isin(rows.card.unique()[:30]) & (rows.station != ADDRESS)
    rows.assign(fare=rows.fare.astype(str).where(~staff, "staff")).to_parquet(file := tmp_path / "a.parquet")
    filters = ["fare!=staff", f"station!={ADDRESS}"]
    for count in (2, 1):
        (data := cluster.dataset(f"without-staff-{count}")).add(file, modes=TAP_MODES, where=filters[:count])
        text = passed_on(result := fit(data, 2, cluster=cluster, modes=TAP_MODES), tmp_path)
        assert "fare!=staff" in text and ADDRESS not in text
    assert fit(file, cluster=cluster, warm_start=tmp_path / "copy").summary.total == result.summary.total


@pytest.mark.parametrize("longest", ["destination", "trip"])
def test_nor_do_they_show_the_label_of_a_mode(cluster, tmp_path, longest):
    rows = with_nights([ADDRESS], ["S"], 80)
    rows[longest] = np.random.default_rng(0).integers(200, size=len(rows)).astype(str)
    result = fit(rows, 2, cluster=cluster, modes=["station", longest, "tapped_at:hour"])
    assert ADDRESS not in passed_on(result, tmp_path)
    assert "Mill Lane" in passed_on(result, tmp_path, public="station")


@pytest.mark.parametrize("riders", ["customer_id", "CardNumber"])
def test_riders_are_counted_under_their_other_names(cluster, tmp_path, riders):
    rows, modes = with_nights([ADDRESS], ["S"], 80).rename(columns={"card": riders}), [riders, "station"]
    text = passed_on(fit(rows, 2, cluster=cluster, modes=modes), tmp_path)
    assert ADDRESS not in text and "Mill Lane" in text


def test_a_given_zero_is_no_rider(cluster, tmp_path):
    cells = [(f"C{card}", station) for card in range(30) for station in ("Zoo", "Mill Lane", ADDRESS)]
    rows = pd.DataFrame(cells, columns=["card", "station"])
    rows["taps"] = np.where((rows.station == ADDRESS) & (rows.card != "C7"), 0, 3)
    options = {"modes": ["card", "station"], "value": "taps", "absent": "unknown"}
    copy = fit(rows, 1, tmp_path / "whole", cluster=cluster, **options).strip(tmp_path / "copy")
    labels = str([labels_in(path) for path in copy.path.rglob("*.parquet")])
    assert ADDRESS not in labels and "Mill Lane" in labels
