import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from benchmarks import tensors
from elastic_cp.synthetic.generate import generate


@pytest.mark.parametrize("kind", tensors.IN_MEMORY)
def test_each_kind_is_written_whole_near_its_size_without_repeats(tmp_path, kind):
    tensor = tensors.IN_MEMORY[kind](300_000, 0)
    tensors.write_tensor(tensor, tmp_path)
    table = pq.read_table(tmp_path)
    assert (
        len(table)
        == len(tensor.values)
        == pytest.approx(300_000, rel=0.35 if kind.startswith(("skewed", "routes")) else 0.1)
    )
    assert len(table.group_by(list(tensor.modes)).aggregate([])) == len(table)
    if kind == "heavy-label":
        assert np.mean(tensor.modes["rider"] == 0) == pytest.approx(0.1, abs=0.005)


def test_taps_add_up_to_the_stand_in(tmp_path):
    tensors.write_taps(tmp_path, 200, 30, 0, as_csv=False)
    taps = pq.read_table(tmp_path)
    generate(tmp_path / "counts", 200, 30)
    entries = pq.read_table(sorted(map(str, tmp_path.glob("counts/*.parquet"))))

    hours = pc.day_of_week(taps["time"]).to_numpy() * 24 + pc.hour(taps["time"]).to_numpy()
    assert np.array_equal(np.bincount(hours), np.bincount(entries["hour"], entries["count"]))
    taps_a_card = pc.value_counts(taps["card"]).field("counts").to_pylist()
    assert sorted(taps_a_card) == sorted(np.bincount(entries["rider"], entries["count"]))
