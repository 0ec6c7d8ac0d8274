"""The estimate of memory, against peaks that `benchmarks/memory.py` measured with three nodes."""

import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.tensor import needs
from elastic_cp.tensor.grid import Grid


@pytest.mark.parametrize(
    ("shape", "rows", "rank", "loss", "value_bytes", "peak_gb"),
    [
        ((2_703_453, 500, 168), 10_000_000, 32, "poisson", 1, 2.88),
        ((2_703_453, 500, 168), 10_000_000, 8, "poisson", 1, 1.03),
        ((807_636, 500, 168), 3_000_000, 16, "gaussian", 1, 0.91),
        ((398_636, 1200, 168, 9), 29_650_000, 32, "poisson", 1, 1.11),
        ((19_985, 14_994, 9995), 3_000_000, 128, "poisson", 1, 0.92),
    ],
)
def test_it_is_never_under_and_within_half(shape, rows, rank, loss, value_bytes, peak_gb):
    grid = Grid((3, *[1] * (len(shape) - 1)), 0)
    extent = needs.Extent(rows // 3, rows // 3, value_bytes, (shape[0] // 3, *shape[1:]), (0,) * len(shape))
    memory = needs.block_memory(extent, grid, Settings(rank=rank, loss=loss))
    assert 1 <= (needs.CLIENT_BYTES + 3 * needs.node_bytes([memory])) / 1e9 / peak_gb <= 1.5
