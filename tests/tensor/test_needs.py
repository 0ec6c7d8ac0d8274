"""The estimate of memory, against peaks that `benchmarks/memory.py` measured with three nodes."""

import pytest

from elastic_cp.model.problem import Settings
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid


@pytest.mark.parametrize(
    ("shape", "rows", "rank", "loss", "value_bytes", "peak_gb"),
    [
        ((2_703_453, 500, 168), 10_000_000, 32, "poisson", 1, 1.36),
        ((2_703_453, 500, 168), 10_000_000, 8, "poisson", 1, 0.80),
        ((807_636, 500, 168), 3_000_000, 16, "gaussian", 1, 1.19),
        ((19_985, 14_994, 9995), 3_000_000, 48, "gaussian", 1, 1.17),
        ((398_636, 1200, 168, 9), 29_650_000, 32, "poisson", 1, 1.05),
        ((19_985, 14_994, 9995), 3_000_000, 128, "poisson", 1, 0.90),
        ((19_985, 14_994, 9995), 3_000_000, 48, "beta", 1, 0.85),
        ((76_998, 240, 24), 4_031_242, 48, "poisson-log", 1, 0.51),
        ((12_657, 9494, 6330), 1_893_796, 128, "poisson", 1, 0.89),
    ],
)
def test_it_is_never_under_and_within_half(shape, rows, rank, loss, value_bytes, peak_gb):
    grid = Grid((3, *[1] * (len(shape) - 1)), 0)
    extent = needs.Extent(rows // 3, rows // 3, value_bytes, (shape[0] // 3, *shape[1:]), (0,) * len(shape))
    memory = needs.block_memory(extent, grid, Settings(rank=rank, loss=loss))
    assert (
        1
        <= (needs.client_bytes(extent, grid) + needs.host_bytes([[memory]] * 3, 10**11)) / 1e9 / peak_gb
        <= 1.5
    )


def test_the_clients_sums_of_a_wide_mode_are_counted():
    """Four nodes shared the block, and the client took 0.34 of the 1.0 GB."""
    grid = Grid((1, 1, 1), 0, threads=4)
    extent = needs.Extent(4_000_000, 4_000_000, 1, (1_946_151, 1_729_081, 24), (0,) * 3)
    nodes = [[needs.block_memory(extent, grid, Settings(rank=2))], [], [], []]
    assert 1e9 <= needs.client_bytes(extent, grid) + needs.host_bytes(nodes, 10**11) <= 1.5e9


@pytest.mark.parametrize(("nodes", "has_gb"), [(32, 48), (512, 128)])
def test_the_weekly_job_is_admitted_on_one_machine(nodes, has_gb):
    rows = 3_000_000_000 // nodes
    extent = needs.Extent(rows, rows, 1, (40_000_000 // nodes, 12_000, 168, 9), (0,) * 4)
    memory = needs.block_memory(extent, Grid((nodes, 1, 1, 1), 0), Settings(rank=32))
    assert 21e9 + 3 * 5.1e9 < needs.host_bytes([[memory]] * nodes, has_gb * 10**9) < has_gb * 1e9


@pytest.mark.parametrize(
    ("loss", "routes", "gigabytes", "threads"),
    [
        ("poisson", 12_000, 64, 1),
        ("poisson", 3_000_000, 64, 8),
        ("poisson", 3_000_000, 512, 1),
        ("poisson", 30_000_000, 64, 32),
        ("gaussian", 3_000_000, 128, 4),
    ],
)
def test_nodes_share_a_block_if_their_replicas_would_not_fit(loss, routes, gigabytes, threads):
    settings = Settings(rank=32, loss=loss)
    assert needs.threads_for_room((40_000_000, routes, 168), settings, 32, gigabytes * 10**9) == threads
