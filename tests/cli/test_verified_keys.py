"""A fit with a key is verified whole, and in parts whose rows correct each other's."""

import shutil

import pytest

import elastic_cp
from elastic_cp import save_keys
from tests.cli.running import run

MODES = ["card", "station", "time:hour-of-week", "fare"]


def in_parts(result, shares, folder, keys=()):
    parts = [folder / f"{number}.part" for number in range(len(shares))]
    for share, part in zip(shares, parts, strict=True):
        elastic_cp.save_part(result, share, part, keys=keys, memory_bytes=200_000)
    return elastic_cp.verify_parts(result, parts)


def shared_keys(result, shares, folder):
    folder.mkdir()
    for number, share in enumerate(shares):
        save_keys(result, share, folder / str(number))
    return folder


@pytest.mark.parametrize(
    ("format", "options"),
    [
        ("parquet", {"key": ["transaction"]}),
        ("csv.gz", {"key": ["card", "transaction"], "since": "2025-03-04", "until": "2025-03-07"}),
    ],
)
def test_a_feed_with_late_repeated_and_corrected_rows(cluster, tmp_path, format, options):
    trouble = {"late": 0.05, "repeated": 0.05, "corrected": 0.1}
    feed = elastic_cp.generate_raw(tmp_path / "feed", 600, 12, format=format, **trouble)
    result = elastic_cp.fit(feed.folder, 2, cluster=cluster, modes=MODES, **options)
    assert result.summary.superseded_rows == feed.repeated + feed.corrected
    assert result.summary.total + result.summary.dropped_rows == feed.taps
    assert (whole := elastic_cp.verify(result, feed.folder, memory_bytes=100_000)).agrees

    shares = [list(feed.files[first::3]) for first in range(3)]
    with pytest.raises(elastic_cp.InputError, match="--save-keys"):
        in_parts(result, shares, tmp_path)
    found = in_parts(result, shares, tmp_path, shared_keys(result, shares, tmp_path / "keys"))
    assert found.agrees and found.loss == pytest.approx(whole.loss, rel=1e-12)

    clean = elastic_cp.generate_raw(tmp_path / "clean", 600, 12, format=format)
    (only,) = elastic_cp.verify(result, clean.folder).disagreements
    assert "number of superseded rows" in only


def test_the_jobs_order_decides_among_small_files_that_have_moved(cluster, tmp_path):
    """Each file corrects half of the one before, whose stop is a label that the result lacks."""
    (tmp_path / "taps").mkdir()
    moved = [tmp_path / f"{99 - number}.csv" for number in range(40)]
    for number, path in enumerate(moved):
        taps = range(10 * number, min(10 * number + 20, 400))
        rows = (f"{tap},{tap % 35},{tap % 5 if tap // 10 == number else 'wrong'}\n" for tap in taps)
        path.write_text("".join(["tap,card,stop\n", *rows]))
        shutil.copy(path, tmp_path / f"taps/{number:02}.csv")
    result = elastic_cp.fit(tmp_path / "taps", 1, tmp_path / "out", cluster=cluster, key=["tap"])
    assert result.summary.total == 400 and elastic_cp.verify(result, moved).agrees

    keys, shares = tmp_path / "keys", [moved[::2], moved[1::2]]
    with pytest.raises(elastic_cp.InputError, match=r"wrong.*--save-keys"):
        in_parts(result, shares, tmp_path)
    assert in_parts(result, shares, tmp_path, shared_keys(result, shares, keys)).agrees
    run("verify", result.path, *shares[0], "--save-keys", keys / "0")
    run("verify", result.path, *shares[1], "--save-part", tmp_path / "1.part", "--keys", keys / "0")
    assert elastic_cp.verify_parts(result, tmp_path.glob("*.part")).agrees
    with pytest.raises(elastic_cp.InputError, match="exists and is not"):
        save_keys(result, shares[0], moved[0])
    (keys / "0").write_bytes((keys / "0").read_bytes()[:-9])
    with pytest.raises(elastic_cp.InputError, match="cut off"):
        in_parts(result, shares, tmp_path, keys)
