import datetime
import json
import re
import shutil
from html.parser import HTMLParser

import numpy as np
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError, Result, assign
from elastic_cp.client.pages import index
from elastic_cp.client.results import factor
from elastic_cp.client.results.counts import with_changes
from elastic_cp.client.results.imputed_shares import Filling
from elastic_cp.client.results.similarity import similarities
from elastic_cp.client.results.summary import Event, Fingerprint, Origin
from tests.client.commuters import LABELS, MARKUP, WEIGHTS, matrices
from tests.client.handmade import add_sums, even_matrices, random_matrices, write_result


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.links, self.text = set(), [], ""
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.links += [value for name, value in attributes if name in ("href", "src")]

    def handle_data(self, data):
        self.text += data


def test_report_names_patterns_keeps_labels_as_text_and_hides_the_long_mode(result):
    page = Page(result.report())
    for expected in ("Weekday mornings", "Weekend middays", "Sat 13:00", "75.0%", MARKUP, "child"):
        assert expected in page.text
    assert "script" not in page.tags
    assert all(link.startswith("#") for link in page.links)
    assert "secret" not in (result.path / "report.html").read_text()
    shown = Page(result.report(show=["rider"], hide="station")).text
    assert "secret" in shown and "Stop 4" not in shown


def test_report_compares_with_the_warm_start_by_label(tmp_path):
    events = [Event(0, "failure", "node-3 was lost")]
    earlier = {**LABELS, "station": ["Closed", *LABELS["station"][1:]]}
    before = {mode: labels[::-1] for mode, labels in earlier.items()}, [m[::-1] for m in matrices()]
    result = warm_result(tmp_path, LABELS, matrices(), WEIGHTS, *before, WEIGHTS, events=events)
    text = " ".join(Page(result.report()).text.split())
    assert "Closed has no taps, after 300" in text and "Stop 4 has" not in text and "node-3 was" in text


def test_report_works_for_signed_factors_without_any_hours(tmp_path):
    labels = {"a": list(range(900)), "b": list(range(800)), "c": ["x"]}
    signed = random_matrices(labels, 2)
    signed[1][799, 0] = -0.9
    result = write_result(tmp_path, labels, signed, WEIGHTS, loss="gaussian")
    assert "799+0.900" in Page(result.report(show=["b"])).text


def test_a_report_replaces_only_a_report(result, tmp_path):
    before = {path: path.read_bytes() for path in result.path.rglob("*") if path.is_file()}
    for path in (*before, result.path / "factors/rider/part-9.parquet"):
        with pytest.raises(InputError, match=r"not an earlier report|among a result's factors"):
            result.report(path)
    assert before == {path: path.read_bytes() for path in result.path.rglob("*") if path.is_file()}
    assert result.report(tmp_path / "page") == result.report(tmp_path / "page")


def numbered(pattern, count):
    return [pattern.format(number) for number in range(count)]


@pytest.mark.parametrize(
    ("people", "others"),
    [
        ({"card": numbered("P{}", 45)}, {"stop": numbered("S{}", 120)}),
        ({}, {"station": numbered("S{}", 60), "fare": ["adult", "child"]}),
        ({"card": numbered("P{}", 99), "driver": numbered("D{}", 4)}, {"fare": ["adult", "child"]}),
    ],
)
def test_no_persons_label_is_shown_whatever_the_sizes(tmp_path, people, others):
    labels = {**people, **others, "hour-of-week": list(range(168))}
    result = write_result(tmp_path, labels, random_matrices(labels, 2), WEIGHTS)
    assert list(result.hidden_modes()) == list(people)
    text = Page(result.report()).text
    for mode, names in people.items():
        assert f"no labels of {mode}" in text and not any(
            name in text for name in names if isinstance(name, str)
        )
    for names in others.values():
        assert any(name in text for name in names)


def warm_result(folder, labels, now, weights, old_labels, before, old_weights, **changes):
    """Two weeks whose rows are just what their models give."""
    monday, is_dated = datetime.date(2025, 3, 3), "hour-of-week" in list(labels)[1:]
    dates = [monday + datetime.timedelta(day) for day in range(14)] * is_dated
    origin = Origin("results/secret-1", "earlier", 1, old_weights, dates[:1] + dates[6:7])
    gone = [str(label) for own in old_labels.values() for label in own]
    known = {"gone": gone, "warm_start": origin, "total": sum(weights), "dates": dates[7:]}
    write_result(folder, labels, now, weights, **known | changes)
    add_sums(folder, "own", labels, now, weights, is_dated and dates[7])
    add_sums(folder, "earlier", old_labels, before, old_weights, is_dated and monday)
    old = write_result(folder / "old", old_labels, before, old_weights)
    (folder / "previous").mkdir()
    for mode in list(labels)[1:]:
        pq.write_table(old.factor(mode), folder / f"previous/{mode}.parquet")
    with_changes(Result(folder)).write(folder)
    return Result(folder)


def what_changed(result, **options):
    return " ".join(Page(result.report(**options)).text.split("What changed")[1].split("Overview")[0].split())


def test_an_equal_total_is_not_called_fewer(tmp_path):
    same = (LABELS, matrices(), [3000.0, 1000.0])
    assert "The whole input has 4,000 taps, after 4,000." in what_changed(warm_result(tmp_path, *same, *same))


def test_an_earlier_releases_result_claims_no_change(tmp_path):
    same = (LABELS, matrices(), [3000.0, 1000.0])
    path = warm_result(tmp_path, *same, *same).path / "result.json"
    shutil.rmtree(tmp_path / "sums")
    claims = {"changes": [{"component": 0, "before": 1, "after": 9, "standard_error": 0}], "unexplained": 50}
    path.write_text(
        json.dumps(json.loads(path.read_text()) | claims | {"format": 4, "changed_components": [1]})
    )
    result = Result(tmp_path)
    assert (result.summary.changes, result.summary.changed_components) == ([], [])
    assert what_changed(result).startswith("Cannot tell: an earlier release made this result")
    assert not re.search("different pattern|fit none", Page(result.report()).text)


def steady(seed=0):
    """Twenty stations and two patterns, of which each has half of the day."""
    labels = LABELS | {"station": numbered("Stop {}", 20), "hour-of-week": list(range(168))}
    factors = random_matrices(labels, 2, seed)
    factors[2] = np.stack([np.arange(168) % 24 < 12, np.arange(168) % 24 >= 12], axis=1) / 84
    return labels, factors


def test_a_warm_report_opens_with_taps_and_blames_no_group_whose_share_alone_moved(tmp_path):
    labels, factors = steady()
    opening = what_changed(warm_result(tmp_path, labels, factors, [1e6, 1e6], labels, factors, [2e6, 1e6]))
    assert opening.startswith("Mon 2025-03-10 to Sun 2025-03-16, against Mon 2025-03-03 to Sun 2025-03-09.")
    assert re.search(r"The whole input has [\d,]+ fewer taps \(-33%\)", opening)
    assert re.search(r"c0 [^.]* has [\d,]+ fewer taps \(-50%\)", opening) and "c1" not in opening


def test_new_and_vanished_stations_are_named_unless_they_have_a_trip_or_so(tmp_path):
    def week(busy, rare):
        counts = np.r_[np.full(20, 1000.0), 400, 2]
        labels = {"card": list("abc"), "station": [*numbered("Stop {}", 20), busy, rare]}
        return labels, [np.full((3, 1), 1 / 3), counts[:, None] / counts.sum()], [float(counts.sum())]

    opening = what_changed(warm_result(tmp_path, *week("Pier", "Depot"), *week("Mill", "Yard")))
    assert "New stations Pier Vanished stations Mill" in opening and not re.search("Depot|Yard", opening)


def test_an_all_clear_names_what_was_compared_and_what_was_not(tmp_path):
    opening = what_changed(warm_result(tmp_path, *(LABELS, matrices(), WEIGHTS) * 2), hide="station")
    assert "ordinarily vary: components, fares, days, hours of the day." in opening
    assert "not compared for riders, stations." in opening


@pytest.mark.parametrize("how", [{"loss": "gaussian"}, {"options": {"ridge": 1, "method": "elastic"}}])
def test_components_whose_weights_are_not_counts_are_not_compared(tmp_path, how):
    opening = what_changed(warm_result(tmp_path, *(LABELS, matrices(), WEIGHTS) * 2, **how))
    assert "not compared for components, riders" in opening and "vary: stations, fares" in opening


def test_values_that_may_be_no_counts_are_not_compared(tmp_path):
    result = warm_result(tmp_path, *(LABELS, matrices(), WEIGHTS) * 2, loss="gaussian", value="degrees")
    assert what_changed(result).startswith("Cannot tell: the values are not known to be counts")


def test_a_small_station_that_halves_is_named_among_thousands_that_waver(tmp_path):
    labels = {"card": numbered("P{}", 3), "station": numbered("S{}.", 2000)}
    before = np.r_[400, np.full(1999, 1e5)]
    now = np.r_[200, before[1:] + 300]
    now, before = (
        (labels, [np.full((3, 1), 1 / 3), each[:, None] / each.sum()], [float(each.sum())])
        for each in (now, before)
    )
    assert "S0. has 200 fewer" in what_changed(warm_result(tmp_path, *now, *before))


def test_a_report_names_its_dates_and_the_days_that_are_missing(tmp_path):
    dates = [datetime.date(2025, 3, day) for day in (10, 11, 13, 14, 15)]
    factors = random_matrices(LABELS, 2)
    factors[2][:24] = 0
    text = Page(write_result(tmp_path, LABELS, factors, WEIGHTS, dates=dates).report()).text
    assert "Mon 2025-03-10 to Sat 2025-03-15" in text and "nothing on Wed 2025-03-12, Sunday." in text


@pytest.mark.parametrize("modes", [list(LABELS), list(LABELS)[1:]])
def test_no_path_reaches_a_report_or_a_stripped_result(tmp_path, modes):
    inputs = [Fingerprint(f"/secret/{name}", 500, "") for name in ("secret-2.csv", "card=secret-1/b.csv")]
    events = [Event(0, "failure", "node-1 hangs on /secret/a secret"), Event(0, "note", "no s3://secret/*")]
    same = ({mode: LABELS[mode] for mode in modes}, matrices()[-len(modes) :], WEIGHTS) * 2
    result = warm_result(tmp_path / "all", *same, inputs=inputs, events=events)
    page = result.report().read_text()
    assert "secret" not in page and "2 files, 1 kB" in page and "node-1 hangs on" in page
    assert "secret" not in (result.strip(tmp_path / "shared").path / "result.json").read_text()


def test_every_station_can_be_looked_up(tmp_path):
    labels = {"card": numbered("P{}", 400), "station": numbered("S{}.", 300)}
    factors = random_matrices(labels, 2)
    text = Page(write_result(tmp_path, labels, factors, WEIGHTS).report()).text.split("their components")[1]
    for label, amounts in zip(labels["station"], factors[1] * WEIGHTS, strict=True):
        shares = amounts / amounts.sum()
        line = next(line for line in text.splitlines() if line.startswith(label))
        assert all((f"c{c} {share:.0%}" in line) == (share >= 0.02) for c, share in enumerate(shares))


def test_a_long_index_keeps_the_busiest(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "MOST_LABELS", 20)
    monkeypatch.setattr(factor, "PART_NUMBERS", 64)
    labels = {"card": numbered("P{}", 4), "station": list(range(300))}
    factors = random_matrices(labels, 2)
    found = index.index(
        result := write_result(tmp_path, labels, factors, WEIGHTS), "station", None, Filling(result)
    )
    busiest = sorted(np.argsort(-factors[1] @ WEIGHTS)[:20])
    assert [entry.label for entry in found.entries] == [
        f"station {row}" for row in busiest
    ] and found.left_out == 280


def test_a_report_counts_riders_and_points_out_two_staff_cards(tmp_path):
    labels = {"card": numbered("P{}", 1002), "station": ["a", "b", "c"]}
    cards = np.zeros((1002, 2), np.float32)
    cards[:2, 1], cards[2:, 0] = 0.5, 0.001
    result = write_result(tmp_path / "all", labels, [cards, random_matrices(labels, 2)[1]], WEIGHTS)
    text = Page(result.report()).text
    assert "1,000 cards" in text and "2 cards; 100% of it is 2 of the cards" in text
    assert text.count("of it is") == 2
    assert "1,000 cards" in Page(result.strip(tmp_path / "stripped").report()).text


def test_a_commuter_counts_for_mornings_and_evenings_however_ties_fall_and_assign_agrees(tmp_path):
    labels = {"card": numbered("P{}", 1200), "station": ["a", "b", "c"]}
    taps = np.repeat([[5.0, 5.0], [9.0, 1.0]], [1000, 200], axis=0)
    for seed in range(2):
        counts = taps * np.random.default_rng(seed).uniform(0.995, 1.005, taps.shape)
        factors = [(counts / counts.sum(axis=0)).astype(np.float32), random_matrices(labels, 2)[1]]
        result = write_result(tmp_path / f"{seed}", labels, factors, counts.sum(axis=0).tolist())
        text = Page(result.report()).text
        assert "; 1,200 cards" in text and "; 1,000 cards" in text and "over 35% of their taps" in text
        cards = pq.read_table(assign(result, out=tmp_path / f"cards-{seed}")).sort_by("label")
        assert sorted(cards["member_of"].to_pylist()) == [[0]] * 200 + [[0, 1]] * 1000


def test_signed_components_are_shown_positive_and_one_that_subtracts_says_so(tmp_path):
    cards, *others = (np.abs(each) for each in random_matrices(LABELS, 2))
    factors = [cards * [1, -1], -others[0], -others[1], others[2]]
    page = write_result(tmp_path, LABELS, factors, WEIGHTS, loss="gaussian").report()
    text = Page(page).text
    assert '<rect class="negative"' not in page.read_text() and not re.search(r"Stop \d+ ?-", text)
    assert text.count("is subtracted") == 1 and re.search(r"c1 .* is subtracted", text)


@pytest.mark.parametrize(
    ("figure", "words"),
    [
        ((0.3, 0.31), "Predictive fit 30.0% to 31.0%."),
        ((-0.07, -0.05), "-5.0%: do not trust"),
        ((0.0, 0.1), "10.0%: cannot tell"),
    ],
)
def test_a_report_leads_with_the_predictive_fit(tmp_path, figure, words):
    result = write_result(tmp_path, LABELS, matrices(), WEIGHTS, predictive_interval=figure)
    assert words in Page(result.report()).text.split("Fit to its own input")[0]


def test_similarities_do_not_read_the_long_mode_which_an_export_may_still_be_writing(tmp_path):
    labels = {"card": numbered("P{}", 9), "hour": list(range(168))}
    result = warm_result(tmp_path, *(labels, random_matrices(labels, 2), WEIGHTS) * 2)
    result.files("card")[1].unlink()
    assert similarities(result) == [1, 1]


def headings(result, **options):
    found = re.findall(r"<h3>.*?</span>(.*?)</h3>", result.report(**options).read_text())
    return [re.sub("<.*?>", "", each).strip() for each in found]


def test_components_of_the_same_hours_get_different_names(tmp_path):
    labels = {"station": ["Hub", "Mill", "Zoo"], "hour-of-week": list(range(168))}
    stations = np.array([[0.6, 0.6, 0.6], [0.4, 0, 0.2], [0, 0.4, 0.2]])
    result = write_result(tmp_path, labels, [stations, np.eye(168)[:, [8, 8, 17]]], [3.0, 2.0, 1.0])
    assert headings(result) == ["Weekday mornings: Mill", "Weekday mornings: Zoo", "Weekday evenings"]


def test_an_origin_and_a_destination_are_told_apart(tmp_path):
    labels = dict.fromkeys(["origin", "destination"], numbered("S{}", 12))
    result = write_result(
        tmp_path, labels, [np.eye(12, 2), np.eye(12, 2)[:, ::-1]], WEIGHTS, public=list(labels)
    )
    assert "origin S0 100.0% · destination S1 100.0%" in Page(result.report()).text


def test_a_component_that_many_share_is_not_said_to_have_no_bikes(tmp_path):
    labels = {"bike": list(range(500)), "station": ["a", "b", "c"]}
    text = Page(write_result(tmp_path, labels, even_matrices(labels, 2), WEIGHTS).report()).text
    assert "; 500 bikes" in text and "; shared by about 500 bikes" in text and " 0 bikes" not in text


def test_a_long_index_is_printed_too(tmp_path):
    labels = {"station": list(range(1200)), "fare": ["a", "b", "c"]}
    page = write_result(tmp_path, labels, random_matrices(labels, 2), WEIGHTS).report().read_text()
    assert re.search(r'<section id="index-1">\s*<h2>.*</h2>\s*<details [^>]* open>', page)


@pytest.mark.parametrize("seed", range(40))
def test_a_components_name_takes_in_its_peak(tmp_path, seed):
    labels, random = {"station": ["Hub"], "hour-of-week": list(range(168))}, np.random.default_rng(seed)
    hours = np.outer(random.dirichlet(np.ones(7)), np.repeat(random.dirichlet(np.full(6, 0.5)), 4)).ravel()
    hours[peak := random.integers(168)] = 1.1 * hours.max()
    (name,) = headings(write_result(tmp_path, labels, [np.ones((1, 1)), hours[:, None] / hours.sum()], [9.0]))
    span = ["nights", "mornings", "middays", "evenings", "nights"][np.digitize(peak % 24, [5, 10, 16, 20])]
    assert span in name or "all hours" in name
    assert not name.startswith("Weekend" if peak < 120 else "Weekday")


@pytest.mark.parametrize(
    ("counts", "hours"),
    [({8: 90, 9: 80, 17: 60}, [8, 17]), ({8: 90, 17: 40}, [8]), ({23: 50, 0: 50}, [0]), ({3: 9}, [])],
)
def test_a_stations_busiest_hours_are_its_peaks(counts, hours):
    assert index.peaks(np.bincount(list(counts), list(counts.values()), 24)) == hours
