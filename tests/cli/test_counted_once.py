"""Every command counts each tap once, on real nodes, as DuckDB does."""

import pytest

from elastic_cp import InputError, fit, inspect
from tests.cli.on_nodes import margin_on_nodes
from tests.tensor.feeds import write_feed
from tests.tensor.reading_support import save
from tests.tensor.test_counted_once import NAMES, TIMED, taps


@pytest.mark.parametrize("seed", range(100, 116))
def test_a_fit_by_key_has_duckdbs_tensor(cluster, tmp_path, seed):
    feed = write_feed(tmp_path, seed)
    grid = [2] * len(feed.shape) if seed % 5 == 0 else None
    result = fit(tmp_path, 1, cluster=cluster, grid=grid, upload=seed % 3 == 0, **feed.options)
    summary = result.summary
    assert (tuple(result.shape), summary.nnz) == (feed.shape, len(feed.entries))
    assert summary.total == sum(feed.cells.values())
    assert (summary.superseded_rows, summary.dropped_rows) == (feed.superseded, feed.dropped)

    seen = inspect(tmp_path, **feed.options)
    assert (seen.rows, seen.superseded) == (sum(rows for _, rows in feed.days), feed.superseded)
    margin = margin_on_nodes(cluster, [str(tmp_path)], summary.reading(), result.modes, result.modes[:1])
    assert (margin.sums.sum() == summary.total) == ("since" not in feed.options)  # It reads all dates.


@pytest.mark.parametrize("place", ["the next file", "the same file"])
def test_rows_that_were_sent_again_are_refused_until_a_key_or_an_allowance_is_given(cluster, tmp_path, place):
    rows = [(*row, 500 + number) for number, row in enumerate(taps(20_000))]
    again = rows[9000:9030] if place == "the next file" else rows[15_000:15_030]
    for name, own in {"a": rows[:10_000], "b": rows[10_000:] + again}.items():
        save(tmp_path / f"{name}.parquet", dict(zip([*NAMES, "tap_id"], zip(*own, strict=True), strict=True)))
    with pytest.raises(InputError, match=r"b\.parquet.*--key tap_id.*--allow-overlap"):
        fit(tmp_path, 1, cluster=cluster, modes=TIMED)
    assert fit(tmp_path, 1, cluster=cluster, modes=TIMED, key="tap_id").summary.total == 20_000
    added = fit(tmp_path, 1, cluster=cluster, modes=TIMED, allow_overlap=True).summary
    assert (added.total, added.equal_rows) == (20_030, 20_030 - len({row[:3] for row in rows}))
