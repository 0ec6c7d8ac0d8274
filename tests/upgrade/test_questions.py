"""Input that is now asked about: a release's result of it still verifies, and the answers read it."""

from tests.cli.running import run


def test_line_breaks_in_cells_and_a_column_of_counts(release, tmp_path):
    rows = (f'{n % 9},{n % 4},{n % 5},"one\ntwo"\n' for n in range(90))
    (taps := tmp_path / "taps.csv").write_text("".join(["card,stop,boardings,note\n", *rows]))
    fit, old = ("fit", taps, "--modes", "card,stop", "--rank", 1, "--out"), tmp_path / "old"
    release.run(*fit, old)
    run("verify", old, taps)
    assert "--multiline" in run("assign", old, taps, "--out", tmp_path / "cards", status=2).stderr
    assert "--count-rows" in run("inspect", *fit[1:4], "--multiline", status=2).stderr
    assert "rows: 90;" in run("inspect", *fit[1:4], "--multiline", "--count-rows").stdout
