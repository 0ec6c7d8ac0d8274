"""Without a key, repeats above the manual's bound are refused, and rows that meet by chance are not."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.formats import parquet
from elastic_cp.tensor.repeats import counts, verdict, whole_rows

from .test_counted_once import TIMED, TWICE, look


def taps(rows, *, days=7, prices=(2.5,)):
    rng = np.random.default_rng(rows)
    times = np.datetime64("2025-03-03", "s") + np.sort(rng.integers(0, days * 86400, rows))
    labels = {"card": rng.integers(0, 20_000, rows), "station": rng.integers(0, 6, rows)}
    return pa.table(labels | {"time": times, "fare": labels["card"] % 2, "price": rng.choice(prices, rows)})


def cut(table, files):
    return [table.take(own) for own in np.array_split(np.arange(len(table)), files)]


def save(folder, tables):
    for number, table in enumerate(tables):
        pq.write_table(pa.table(table), folder / f"{number:02}.parquet")


def test_two_of_many_files_are_sampled_again_where_the_sample_is_thin(tmp_path, monkeypatch):
    monkeypatch.setattr(counts, "SAMPLED_ROWS", 10_000)
    parts = cut(taps(100_000), 20)
    save(tmp_path, parts)
    assert look(tmp_path, modes=TIMED) == 100_000
    save(tmp_path, [pa.concat_tables([parts[at - 1][-60:], own]) for at, own in enumerate(parts)])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED)


@pytest.mark.parametrize("value", [None, "price"])
def test_a_file_that_repeats_a_few_rows_of_each_other_is_refused(tmp_path, value):
    table = taps(20_000)
    save(tmp_path, [*cut(table, 20), table[::100]])
    with pytest.raises(InputError, match=r"20\.parquet and the other files share rows \(100%"):
        look(tmp_path, modes=TIMED, value=value)


@pytest.mark.parametrize(("prices", "step"), [((2.5,), 100), ((1.5, 2.5, 3.0), 10)])
def test_an_overlap_is_refused_though_some_of_its_values_were_corrected(tmp_path, prices, step):
    table = taps(6000, prices=prices)
    corrected = np.where(np.arange(6000) % step, table["price"], 9.0)
    save(tmp_path, [table[:4000], table.drop_columns("price").append_column("price", [corrected])[3000:]])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED, value="price")


@pytest.mark.parametrize("mean", [0.3, 40])
def test_weekly_counts_may_have_their_revenue_beside_them(tmp_path, mean):
    rng, cells = np.random.default_rng(0), np.arange(2000)
    weeks = [
        pa.table({"station": cells // 20, "hour": cells % 20, "count": own, "cents": 250 * own})
        for own in 1 + rng.poisson(mean, (4, 2000))
    ]
    save(tmp_path, weeks)
    assert look(tmp_path, modes=["station", "hour"]) == 8000
    save(tmp_path, [*weeks, weeks[1][500:]])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=["station", "hour"])


def test_a_time_that_is_nearly_unique_is_no_id(tmp_path):
    save(tmp_path, [taps(7000, days=1).drop_columns("card")])
    assert look(tmp_path, modes=["station", "fare"]) == 7000


def test_a_refusal_names_the_constant_column_that_it_left_out(tmp_path):
    save(tmp_path, [taps(500)[bus:].append_column("bus", [[bus] * (500 - bus)]) for bus in range(2)])
    with pytest.raises(InputError, match="differ only in bus, which is constant in each"):
        look(tmp_path, modes=TIMED)


def test_a_table_whose_rows_all_repeat_is_refused_beside_its_parts_by_station(tmp_path):
    table = taps(8000).sort_by("station")
    table = pa.table({"card": table["card"].to_numpy() % 100, "station": table["station"]})
    save(tmp_path, cut(table, 2))
    assert look(tmp_path) == 8000
    save(tmp_path, [*cut(table, 2), table])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path)


@pytest.mark.parametrize(
    ("first", "kind", "since"), [(0, int, None), (1, float, None), (1, str, "2025-03-04")]
)
def test_exports_that_number_their_rows_are_not_set_apart_by_that(tmp_path, first, kind, since):
    table, numbers = taps(6000), [np.arange(first, first + 3000).astype(kind)]
    save(tmp_path, [table[start:][:3000].append_column("line", numbers) for start in (0, 3000)])
    assert look(tmp_path, modes=["station", "fare"]) == 6000
    save(tmp_path, [table[start:][:3000].append_column("line", numbers) for start in (0, 2900)])
    with pytest.raises(InputError, match=r"count twice.*with --key, and"):
        look(tmp_path, modes=TIMED, since=since)


def test_an_overlap_is_found_in_a_large_input_with_few_cells(tmp_path, monkeypatch):
    monkeypatch.setattr(counts, "SAMPLED_ROWS", 33)  # The share that three billion rows get.
    table = taps(100_000)
    table = table.set_column(1, "station", [table["station"].to_numpy() + 1])  # Zeros are always sampled.
    save(tmp_path, [table[:75_000], table[25_000:]])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=["station", "fare"])


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("other", ["time", "card", "serial"])
def test_crowded_cells_are_sampled_by_any_column_that_tells_rows_apart(tmp_path, monkeypatch, other, seed):
    monkeypatch.setattr(counts, "SAMPLED_ROWS", 2000)
    table = taps(60_000 + seed)[:60_000]
    table = table.set_column(0, "card", [np.random.default_rng(seed).integers(10**5, size=60_000)])
    table = table.set_column(1, "station", [table["station"].to_numpy() + 1 + 7 * seed])
    table = table.append_column("serial", [np.arange(60_000)]).select(["station", "fare", other])

    def exports(*starts):
        parts = [table[at:][:20_000].append_column("line", [np.arange(20_000)]) for at in starts]
        return [own.append_column("export", [[at] * 20_000]) for at, own in enumerate(parts)]

    save(tmp_path, exports(0, 20_000, 40_000))
    assert look(tmp_path, modes=["station", "fare"]) == 60_000
    save(tmp_path, exports(0, 20_000, 37_000))
    with pytest.raises(InputError, match=r"01\.parquet and .*02\.parquet share rows"):
        look(tmp_path, modes=["station", "fare"])


def test_crowded_cells_without_other_columns_are_all_counted(tmp_path, monkeypatch):
    monkeypatch.setattr(counts, "SAMPLED_ROWS", 300)
    table = taps(100_000)
    table = pa.table({"card": 1 + table["card"].to_numpy() % 10, "station": table["station"]})
    save(tmp_path, cut(table, 3))
    assert look(tmp_path) == 100_000
    save(tmp_path, [*cut(table, 3), cut(table, 3)[1].sort_by("card")])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path)


@pytest.fixture
def gathered(monkeypatch):
    """The sampled rows of each round, where 5,000 are meant. The cells of card 0 are in every sample."""
    sizes, judge, hashes_of = [], verdict.refuse_repeats, counts.fitted_hashes

    def counting(files, found, schema):
        sizes.append(sum(len(sample.rows) for _, sample in found))
        return judge(files, found, schema)

    def hashes(batch, schema):
        return hashes_of(batch, schema) * (np.asarray(batch.labels[0]) != 0)

    monkeypatch.setattr(counts, "SAMPLED_ROWS", 5000)
    monkeypatch.setattr(verdict, "refuse_repeats", counting)
    for module in (counts, whole_rows):
        monkeypatch.setattr(module, "fitted_hashes", hashes)
    return sizes


def with_cash(is_cash, cash=0):
    table = taps(len(is_cash))
    return pa.table(
        {
            name: np.where(is_cash, np.array(cash, own.dtype), own)
            for name in ("card", "station", "time")
            for own in [table[name].to_numpy()]
        }
    )


@pytest.mark.parametrize("tap", ["none", "id", "counter", "row number"])
def test_a_sample_that_draws_a_giant_cell_stays_small(tmp_path, gathered, tap):
    table, numbers = with_cash(np.arange(120_000) % 5 > 0), np.arange(120_000)
    own = {"id": numbers * 7919 % 120_011, "counter": numbers + 50, "row number": numbers % 40_000}
    parts = cut(table.append_column("tap", [own[tap]]) if tap in own else table, 3)
    save(tmp_path, parts)
    assert look(tmp_path, modes=TIMED) == 120_000
    save(tmp_path, [*parts, parts[1]])
    with pytest.raises(InputError, match=TWICE):
        look(tmp_path, modes=TIMED)
    assert max(gathered) < 10_000


@pytest.mark.parametrize("first", ["copies", "ids"])
def test_a_sample_stays_small_if_the_first_rows_are_unlike_the_rest(tmp_path, monkeypatch, gathered, first):
    rows = np.arange(120_000)
    monkeypatch.setattr(parquet, "BATCH_ROWS", 10_000)
    is_first = rows % 60_000 < 10_000
    table = with_cash(is_first, cash=1)
    if first == "ids":  # Another column tells apart the rows of a giant that only the second round draws.
        table = with_cash(~is_first & (rows % 2 > 0)).append_column(
            "till", [rows * 7919 % 120_011 * ~is_first]
        )
        table = pa.table(
            {
                name: np.where(is_first, own[0], own)
                for name in table.column_names
                for own in [table[name].to_numpy()]
            }
        )
    save(tmp_path, cut(table, 2))
    assert look(tmp_path, modes=TIMED) == 120_000
    assert len(gathered) > 1
    assert max(gathered) < 10_000
