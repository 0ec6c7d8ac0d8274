import numpy as np
import pytest

from elastic_cp.errors import InputError
from elastic_cp.tensor.input.inspection import inspect
from elastic_cp.tensor.source import InputOptions
from tests.tensor.reading_support import write


def test_a_small_input_is_counted_exactly(tmp_path):
    taps = [
        f"{i % 200},{'hub' if i % 2 else f'stop{i % 19}'},2024-01-0{1 + i // 600} 08:00\n"
        for i in range(1000)
    ]
    write(tmp_path / "a.csv", "card,stop,time\n" + "".join(taps) + ",hub,2024-01-01 08:00\n")
    found = inspect([str(tmp_path)], InputOptions(modes=("card", "stop", "time:hour"), drop_incomplete=True))
    _, stop, _ = found.modes
    assert [(mode.size, mode.size_exact, mode.label_type) for mode in found.modes] == [
        (200, True, "int64"),
        (20, True, "string"),
        (24, True, "int64"),
    ]
    assert (stop.busiest_share, stop.busy_share, stop.busiest[0]) == (0.5, 0.5, "hub")
    assert (found.rows, found.dropped, found.complete, found.value) == (1000, 1, True, None)
    assert found.rows_by_day == {"2024-01-01": 600, "2024-01-02": 400}
    assert found.version_bytes == 4 * 32 * 244 < found.memory_bytes


def test_a_sampled_input_still_counts_its_long_mode(tmp_path):
    rng = np.random.default_rng(0)
    for day in range(4):
        riders = np.repeat(np.arange(300_000), 2)
        table = {"rider": riders, "stop": rng.integers(0, 50, len(riders))}
        write(tmp_path / f"{day}.parquet", table, row_group_size=200_000)
    found = inspect([str(tmp_path)], InputOptions(allow_overlap=True), rows_read=400_000)
    assert (found.complete, found.rows, found.rows_read) == (False, 2_400_000, 400_000)
    assert found.modes[0].size == pytest.approx(300_000, rel=0.02)
    assert [mode.size_exact for mode in found.modes] == [False, False]


def test_it_raises_what_a_fit_would(tmp_path):
    path = str(write(tmp_path / "a.csv", "a,b,count\nx,y,-2\n"))
    assert inspect([path], InputOptions(), loss="gaussian").value_range == (-2, -2)
    with pytest.raises(InputError, match="line 2, column 'count'"):
        inspect([path], InputOptions())
    with pytest.raises(InputError, match="absent: no such file"):
        inspect([path, f"{tmp_path}/absent"], InputOptions())
    write(tmp_path / "b.csv.gz", "a,b,count\nx,y,-2\n")
    with pytest.raises(InputError, match="the same file under two names"):
        inspect([str(tmp_path)], InputOptions())
