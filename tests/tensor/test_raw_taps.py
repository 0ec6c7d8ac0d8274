"""Raw taps have the totals that the generator gives, whatever befalls their rows."""

import json

import pandas as pd
import pytest

from elastic_cp import InputError, generate_raw
from elastic_cp.synthetic import feed

from .reading_support import read

TROUBLE = {"late": 0.02, "repeated": 0.03, "corrected": 0.04}
MODES = ["card", "station", "time:hour-of-week", "fare"]


@pytest.fixture(autouse=True)
def many_batches(monkeypatch):
    monkeypatch.setattr(feed, "_TAPS_A_BATCH", 500)
    monkeypatch.setattr(feed, "_TAPS_AT_ONCE", 300)


def made(folder, **options):
    return generate_raw(folder, 1000, 40, **options)


def rows_of(*generated):
    def frame(path):
        return pd.read_parquet(path) if path.suffix == ".parquet" else pd.read_csv(path, dtype={"card": str})

    paths = sorted((path for each in generated for path in each.files), key=lambda path: path.name)
    frames = [frame(path).assign(file=path.name[:10]) for path in paths]
    return pd.concat(filter(len, frames), ignore_index=True).astype({"time": "M8[s]"})


def settled(rows):
    last = rows.drop_duplicates("transaction", keep="last").drop(columns="file")
    return last.sort_values("transaction", ignore_index=True)


def test_plain_taps_are_in_order_of_time_and_need_nothing_said(tmp_path):
    rows = rows_of(generated := made(tmp_path, weeks=2))
    assert len(rows) == generated.rows == generated.taps == pytest.approx(34_000, rel=0.03)
    assert rows.transaction.is_unique and rows.time.is_monotonic_increasing
    assert (rows.time.astype(str).str[:10] == rows.file).all() and rows.card.str.fullmatch(
        "[0-9A-F]{16}"
    ).all()
    first, second = (set(cards) for _, cards in rows.card.groupby(rows.file >= "2025-03-10"))
    assert len(first) <= 1000 and len(second - first) == pytest.approx(100, abs=30)
    assert len(read(tmp_path, modes=MODES).rows) == generated.taps


@pytest.mark.parametrize(("seed", "format"), [(1, "parquet"), (2, "csv.gz")])
def test_the_last_row_of_each_transaction_is_the_true_tap(tmp_path, seed, format):
    clean = made(tmp_path / "clean", seed=seed)
    rows = rows_of(generated := made(tmp_path / "feed", seed=seed, format=format, **TROUBLE))
    pd.testing.assert_frame_equal(settled(rows), settled(rows_of(clean)), check_dtype=False)
    assert (generated.rows, generated.taps) == (len(rows), clean.taps)
    assert rows.drop(columns="file").duplicated().sum() == generated.repeated
    assert rows.transaction.duplicated().sum() == generated.repeated + generated.corrected
    for name, share in TROUBLE.items():
        assert getattr(generated, name) == pytest.approx(share * clean.taps, rel=0.2)
    once = rows.drop_duplicates("transaction", keep=False)
    assert (once.time.astype(str).str[:10] < once.file).any()
    assert (rows.time.dt.day.groupby(rows.transaction).nunique() > 1).any()
    assert json.loads((tmp_path / "feed/_totals.json").read_text())["taps"] == clean.taps


def test_parts_and_single_weeks_make_up_the_whole(tmp_path):
    whole = made(tmp_path / "whole", weeks=2, **TROUBLE)
    parts = [made(tmp_path / "parts", weeks=2, part=(n, 3), threads=n + 1, **TROUBLE) for n in range(3)]
    assert rows_of(*parts).equals(rows_of(whole)) and sum(part.taps for part in parts) == whole.taps
    weeks = [made(tmp_path / str(week), week=week, **TROUBLE) for week in range(2)]
    assert settled(rows_of(*weeks)).equals(settled(rows_of(whole)))


def test_outages_remove_just_the_taps_that_their_file_lists(tmp_path):
    taps = settled(rows_of(made(tmp_path / "clean")))
    generated = made(tmp_path / "dark", outages=0.1, **TROUBLE)
    outages = pd.read_csv(tmp_path / "dark/_outages.csv", parse_dates=["start", "end"])
    lost = taps.merge(outages).query("start <= time < end").transaction
    assert 0 < len(lost) == generated.lost == len(taps) - generated.taps
    assert settled(rows_of(generated)).equals(taps[~taps.transaction.isin(lost)].reset_index(drop=True))
    assert len(read(tmp_path / "dark", modes=MODES, key=["transaction"]).rows) == generated.taps


@pytest.mark.parametrize(
    "options", [{"weeks": 0}, {"format": "csv"}, {"late": float("nan")}, {"late": 0.6, "repeated": 0.6}]
)
def test_bad_arguments_write_nothing(tmp_path, options):
    with pytest.raises(InputError, match=next(iter(options))):
        made(tmp_path / "new", **options)
    assert not (tmp_path / "new").exists()
