from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError
from elastic_cp.synthetic.generate import generate
from elastic_cp.synthetic.standin import Lottery, StandIn
from elastic_cp.synthetic.weeks import COLUMNS


def read(folder):
    table = pq.read_table(sorted(map(str, folder.glob("*.parquet"))))
    assert table.column_names == list(COLUMNS)
    return np.column_stack([column.to_numpy() for column in table.columns])


def contents(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("stations", [120, 1200])
def test_has_the_weekly_tensors_statistics(tmp_path, stations):
    generated = generate(tmp_path, 8000, stations)
    entries = read(tmp_path)

    assert generated.shape == (8000, stations, 168, 9)
    assert generated.nnz == len(entries) == pytest.approx(75 * 8000, rel=0.03)
    assert generated.size_bytes == sum(path.stat().st_size for path in tmp_path.glob("*.parquet"))
    for labels, size in zip(entries.T[:4], generated.shape, strict=True):
        assert np.array_equal(np.unique(labels), np.arange(size))
    assert len(np.unique(np.ravel_multi_index(entries.T[:4], generated.shape))) == len(entries)
    assert entries[:, 4].min() == 1 < entries[:, 4].max()
    busiest = np.sort(np.bincount(entries[:, 1]))[-stations // 20 :]
    assert busiest.sum() / len(entries) == pytest.approx(0.6, abs=0.015)
    assert sum(pq.read_metadata(path).num_row_groups for path in generated.files) >= 24
    for path in generated.files:
        days = pq.read_table(path)["hour"].to_numpy() // 24
        assert path.name.startswith(f"day{days.min()}") and days.min() == days.max()


def test_ranges_of_riders_are_unlike(tmp_path):
    generate(tmp_path, 4000, 200)
    rider, station = read(tmp_path).T[:2]

    def distance(in_first):
        first, second = (np.bincount(station[side], minlength=200) for side in (in_first, ~in_first))
        return np.abs(first / first.sum() - second / second.sum()).sum()

    assert distance(rider < 250) > 3 * distance(rider % 16 == 0)


@pytest.mark.parametrize(("parts", "threads"), [(1, 3), (3, 1), (10, 2)])
def test_parts_and_threads_do_not_change_the_tensor(tmp_path, parts, threads):
    whole = generate(tmp_path / "whole", 6000, 60, seed=5, threads=1)

    def write(index):
        return generate(tmp_path / "parts", 6000, 60, seed=5, part=(index, parts), threads=threads)

    with ThreadPoolExecutor(parts) as pool:
        written = list(pool.map(write, range(parts)))

    assert np.array_equal(read(tmp_path / "parts"), read(tmp_path / "whole"))
    assert [part.nnz for part in written] == pytest.approx([whole.nnz / parts] * parts, rel=0.2)
    assert not list((tmp_path / "parts").glob(".*"))


def test_the_smallest_tensor_in_more_parts_than_it_has_days(tmp_path):
    written = [generate(tmp_path, 1, 1, part=(index, 9)) for index in range(9)]
    assert sum(part.nnz for part in written) == len(read(tmp_path)) > 0
    assert any(not part.files for part in written)


def test_next_week_replaces_a_tenth_of_the_riders_and_keeps_the_patterns(tmp_path):
    weeks = {"this": {}, "next": {"week": 1}, "unrelated": {"seed": 1}}
    for name, options in weeks.items():
        generate(tmp_path / name, 4000, 100, **options)
    this, following, unrelated = (read(tmp_path / name) for name in weeks)

    assert len(np.unique(following[:, 0])) == 4000
    assert len(np.intersect1d(this[:, 0], following[:, 0])) == pytest.approx(3600, abs=80)

    def likeness(other, mode, size):
        tables = [np.bincount(week[:, 1] * size + week[:, mode], None, 100 * size) for week in (this, other)]
        return np.corrcoef(tables)[0, 1]

    assert likeness(following, 2, 168) > 0.97 > likeness(unrelated, 2, 168)
    cells = [np.ravel_multi_index(week.T[:4], (8000, 100, 168, 9)) for week in (this, following)]
    assert len(np.intersect1d(*cells)) < len(this) / 3


@pytest.mark.parametrize("change", [{"seed": 1}, {"week": 1}, {"riders": 301}, {"part": (0, 2)}])
def test_refuses_another_tensors_folder(tmp_path, change):
    arguments = {"riders": 300, "stations": 20}
    generate(tmp_path, **arguments)
    before = contents(tmp_path)
    with pytest.raises(InputError, match="another tensor"):
        generate(tmp_path, **arguments | change)
    assert contents(tmp_path) == before


def test_refuses_a_folder_of_other_files_and_a_file(tmp_path):
    (tmp_path / "taps.csv").write_text("card\n")
    with pytest.raises(InputError, match=r"already holds taps\.csv"):
        generate(tmp_path, 10, 10)
    with pytest.raises(InputError, match="cannot write"):
        generate(tmp_path / "taps.csv", 10, 10)
    assert contents(tmp_path) == {"taps.csv": b"card\n"}


@pytest.mark.parametrize(
    "change", [{"riders": 0}, {"stations": 10**9}, {"seed": -1}, {"part": (2, 2)}, {"threads": 0}]
)
def test_refuses_bad_arguments_before_writing(tmp_path, change):
    with pytest.raises(InputError, match="must be from"):
        generate(tmp_path / "new", **{"riders": 10, "stations": 10} | change)
    assert not (tmp_path / "new").exists()


def test_an_interrupted_run_leaves_whole_files_and_can_be_repeated(tmp_path, monkeypatch):
    reports = []
    clean = generate(tmp_path / "clean", 1000, 20, progress=lambda *report: reports.append(report))
    assert reports == [(done + 1, len(clean.files)) for done in range(len(clean.files))]
    draw = StandIn.draw

    def failing_draw(self, day, cohort):
        if (day, cohort) == (2, 2):
            raise OSError("No space left on device")
        return draw(self, day, cohort)

    with monkeypatch.context() as patch, pytest.raises(InputError, match="No space left"):
        patch.setattr(StandIn, "draw", failing_draw)
        generate(tmp_path / "cut", 1000, 20, threads=1)
    assert contents(tmp_path / "cut").items() < contents(tmp_path / "clean").items()

    generate(tmp_path / "cut", 1000, 20)
    assert contents(tmp_path / "cut") == contents(tmp_path / "clean")


def test_a_lottery_follows_each_rows_weights():
    weights = np.array([[1.0, 0.0, 3.0], [0.2, 0.7, 0.1]])
    rows = np.arange(200_000) % 2
    drawn = Lottery(weights).draw(rows, np.random.default_rng(0))
    for row, expected in enumerate(weights):
        assert np.bincount(drawn[rows == row]) / 100_000 == pytest.approx(expected / expected.sum(), abs=0.01)


@pytest.fixture(params=["neighbourhoods", "lines"])
def hard(request):
    def write(folder, **options):
        generate(folder, 4000, 200, kind=request.param, **options)
        return read(folder)

    return write


def test_hard_kinds_are_the_same_in_parts_and_keep_most_riders_next_week(tmp_path, hard):
    whole = hard(tmp_path / "whole")
    assert len(np.unique(whole[:, :4], axis=0)) == len(whole) == pytest.approx(75 * 4000, rel=0.05)
    assert np.array_equal(np.unique(whole[:, 0]), np.arange(4000))
    for index in range(3):
        parts = hard(tmp_path / "parts", part=(index, 3))
    assert np.array_equal(parts, whole)
    later = np.unique(hard(tmp_path / "later", week=1)[:, 0])
    assert len(later) == 4000 and np.mean(later >= 4000) == pytest.approx(0.1, abs=0.02)


def test_each_change_alters_only_what_it_names(tmp_path, hard):
    usual = hard(tmp_path / "usual")
    fare, closed, lost = (
        hard(tmp_path / change, changes=[change]) for change in ("new-fare", "closed-station", "lost-group")
    )
    moved, before = (
        np.isin(fare[:, 0], fare[fare[:, 3] == 9, 0]),
        np.isin(usual[:, 0], fare[fare[:, 3] == 9, 0]),
    )
    assert set(fare[moved, 3]) == {9} and 0.05 < moved.mean() < 0.3
    assert np.array_equal(fare[~moved], usual[~before])
    assert np.array_equal(*(np.repeat(week[:, :3], week[:, 4], axis=0) for week in (fare, usual)))
    assert set(usual[:, 1]) - set(closed[:, 1]) == {np.bincount(usual[:, 1]).argmax()}
    assert closed[:, 4].sum() == usual[:, 4].sum()
    assert np.array_equal(lost, usual[np.isin(usual[:, 0], lost[:, 0])]) and len(lost) < 0.95 * len(usual)
    for options in (
        {"kind": "city"},
        {"changes": ["new-fare"]},
        {"kind": "neighbourhoods", "changes": ["x"]},
    ):
        with pytest.raises(InputError, match=r"kind|change"):
            generate(tmp_path / "bad", 10, 10, **options)


def test_lines_have_a_few_very_busy_riders_and_use_every_station(tmp_path):
    generate(tmp_path, 10_000, 300, kind="lines")
    rider, station, _, _, count = read(tmp_path).T
    assert np.sort(np.bincount(rider, count))[-100:].sum() / count.sum() == pytest.approx(0.19, abs=0.05)
    assert len(np.unique(station)) == 300
