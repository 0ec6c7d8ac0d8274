"""A named date whose file is missing still has late rows. It is refused, until `--closed` names it."""

import pytest

import elastic_cp
from elastic_cp import InputError, fit
from tests.cli.alike_weeks import MODES, at, period, week

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

WHOLE = week(0, cards=600)
IS_WEDNESDAY = WHOLE.time.dt.day_of_week == 2
LATE = WHOLE[~IS_WEDNESDAY | (WHOLE.index % 25 == 0)]
COLUMNS, REFUSAL = ["card", "station", "time", "fare"], r"only [\d,]+ of the usual [\d,]+ rows on Wednesday"


@pytest.fixture(params=["files", "dataset"])
def held(request, cluster, tmp_path):
    def hold(taps, **options):
        taps.to_parquet(path := tmp_path / "taps.parquet", index=False)
        if request.param == "files":
            return str(path)
        (dataset := cluster.dataset(tmp_path.name)).add(path, modes=COLUMNS, **options)
        return dataset

    return hold


@pytest.mark.parametrize("where", [None, "fare=student"])
def test_a_fit_is_refused_and_closing_the_date_keeps_its_rows(cluster, held, where):
    data, asked = held(LATE), {"modes": MODES, "where": where}
    with pytest.raises(InputError, match=f"{REFUSAL}.*--closed 2025-03-05"):
        fit(data, 1, cluster=cluster, **asked, **period(0))
    result = fit(data, 1, cluster=cluster, closed=["2025-03-05"], **asked, **period(0))
    assert result.summary.total == len(LATE.query("fare == 'student'") if where else LATE)


def test_later_commands_refuse_it_too(cluster, held, tmp_path):
    usual, data = fit(week(1, cards=600), 3, cluster=cluster, modes=MODES), held(LATE)
    commands = [
        lambda **own: elastic_cp.anomalies(usual, data, ["station"], **own),
        lambda **own: elastic_cp.expected(usual, ["station"], beside=data, **own),
        lambda **own: elastic_cp.score(usual, data, **own),
        lambda **own: elastic_cp.assign(usual, data, out=tmp_path / "cards.parquet", **own),
    ]
    for command in commands:
        with pytest.raises(InputError, match=REFUSAL):
            command(cluster=cluster, **period(0))
        command(cluster=cluster, closed=["2025-03-05"], **period(0))


@pytest.mark.parametrize(
    "cause", [{"where": "fare=student"}, {"leave_out": {"fare": ["pass"]}}, {"drop_incomplete": True}]
)
def test_a_date_is_judged_before_rows_are_left_out(cluster, held, cause):
    fare = WHOLE.fare.where(WHOLE.index.isin(LATE.index), None if "drop_incomplete" in cause else "pass")
    data = held(WHOLE.assign(fare=fare), **cause)
    assert len(fit(data, 1, cluster=cluster, modes=MODES, **cause, **period(0)).summary.dates) == 7


def test_a_date_that_was_dark_or_is_filtered_out_is_not_missing(cluster, held):
    data, dark = held(LATE[~LATE.time.between(at(2, 7), at(3))]), [{"start": at(2, 7), "end": at(3)}]
    fit(data, 1, cluster=cluster, modes=MODES, unknown=dark, **period(0))
    fit(data, 1, cluster=cluster, modes=MODES, where="time:weekday!=wed", **period(0))


@pytest.mark.parametrize("where", [None, "fare=student"])
def test_a_dataset_remembers_a_closed_date(cluster, tmp_path, where):
    LATE.to_parquet(path := tmp_path / "taps.parquet", index=False)
    (dataset := cluster.dataset(tmp_path.name)).add(path, modes=COLUMNS, where=where)
    with pytest.raises(InputError, match=REFUSAL):
        fit(dataset, 1, cluster=cluster, modes=["card", "station"], **period(0))
    dataset.add(path, closed=["2025-03-05"])
    result = fit(dataset, 1, cluster=cluster, **period(0))
    assert result.summary.total == dataset.show().rows
    elastic_cp.expected(result, ["station"], beside=dataset, cluster=cluster, **period(0))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="three-inputs-that-cannot-be-judged")
def test_a_missing_file_is_noticed_although_a_fifth_of_its_rows_came_late(cluster):
    with pytest.raises(InputError, match=REFUSAL):
        fit(WHOLE[~IS_WEDNESDAY | (WHOLE.index % 5 == 0)], 1, cluster=cluster, modes=MODES, **period(0))
