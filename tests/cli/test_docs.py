"""Runs the tutorial's commands and the Python page's examples as they are written."""

import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet
import pytest

from elastic_cp.cli.commands import ALL
from elastic_cp.client.results.summary import Summary
from tests.cli.running import COMMAND, run, run_json, taps, with_outage

DOCS = Path(__file__).parents[2] / "docs"
WEEK_2_COMPARED = "Mon 2025-03-17 to Sun 2025-03-23, against Mon 2025-03-10 to Sun 2025-03-16"


def blocks(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```", (DOCS / page).read_text(), re.DOTALL | re.MULTILINE)


@pytest.fixture
def desk(tmp_path, monkeypatch):
    for week in (1, 2):
        (tmp_path / f"taps/week-{week}").mkdir(parents=True)
        table = (with_outage(taps(week)) if week == 2 else taps(week)).rename_columns({"tapped_at": "time"})
        pyarrow.csv.write_csv(table, tmp_path / f"taps/week-{week}/taps.csv")
    monkeypatch.chdir(tmp_path)
    yield tmp_path
    if (tmp_path / "team").exists():
        run("cluster", "down", "team")


def follow(script):
    """What each command answered, by its name."""
    answers = {"submit": ""}
    for line in script.replace("\\\n", "").splitlines():
        line = re.sub(r"job=\$\((.*)\)", r"\1", line).replace("$job", answers["submit"].strip())
        program, *arguments = shlex.split(line)
        assert program == "elastic-cp"
        answers[arguments[0]] = run(*arguments).stdout
    return answers


def test_the_tutorial(desk):
    answers = follow("".join(blocks("tutorial.md", "sh")))
    cold = (desk / "results/week-1/report.html").read_text()
    assert "Weekday mornings" in cold and "Predictive fit" in cold and "do not trust" not in cold
    ranks = (desk / "results/best-rank/report.html").read_text()
    assert "<b>Rank 3</b>, shown here" in ranks and "Rank 12" in ranks
    cards = pyarrow.parquet.read_table(desk / "cards/week-2").to_pylist()
    assert len({(int(card["label"][1:]) % 3, card["component"]) for card in cards}) == 3
    warm = (desk / "results/week-2/report.html").read_text()
    assert "Mon 2025-03-17 to Sun 2025-03-23" in warm and "<bdi>Mill Lane</bdi> has <b>" in warm
    assert re.fullmatch(r"STATION .*\nMill Lane +Wed +0 .*\n", answers["anomalies"])
    shared = (desk / "to-share/report.html").read_text()
    assert "Weekend middays" in shared and not (desk / "to-share/factors/card").exists()


def generate_the_weeks():
    shutil.rmtree("taps")
    follow("".join(re.findall(r"^    (elastic-cp generate .*\n)", (DOCS / "tutorial.md").read_text(), re.M)))


def test_the_tutorial_on_generated_weeks(desk):
    generate_the_weeks()
    commands = [block for block in blocks("tutorial.md", "sh") if "cluster" not in block]
    answers = follow("".join(commands))
    outages = pyarrow.csv.read_csv("taps/week-2/_outages.csv").to_pylist()
    listed = set(re.findall(r"^(Station \d+) +(\w+)", answers["anomalies"], re.MULTILINE))
    assert listed >= {("Station 00017", "Wed"), ("Station 00001", "Sun"), ("Station 00014", "Sun")}
    assert listed <= {(outage["station"], f"{outage['start']:%a}") for outage in outages}
    assert "Mon 2025-03-17 to Sun 2025-03-23" in (desk / "results/week-2/report.html").read_text()


def follow_the_weekly_script(desk, page):
    run("cluster", "up", "team", "--nodes", 2)
    (desk / "results").mkdir()
    (script,) = blocks(page, "sh")
    settings = {"ELASTIC_CP_CLUSTER": str(desk / "team"), "TAPS": str(desk / "taps"), "RANK": "3"}
    for week in ("week-1", "week-2"):
        stand_ins = f'date() {{ echo {week}; }}\nelastic-cp() {{ {shlex.join(COMMAND)} "$@"; }}\n'
        subprocess.run(
            ["bash", "-c", stand_ins + script], cwd="results", env=os.environ | settings, check=True
        )
    assert (desk / "results/latest").resolve().name == "week-2"
    assert WEEK_2_COMPARED in (desk / "results/latest/report.html").read_text()
    assert run_json("jobs", "--cluster", "team") == []


def test_the_python_page_on_generated_weeks(desk):
    generate_the_weeks()
    names = {}
    exec("".join(blocks("python.md", "python")), names)
    assert names["expected"][0] >= 0 and names["next_week"].summary.total > 80_000


def test_the_python_page(desk):
    pyarrow.parquet.write_table(pyarrow.csv.read_csv("taps/week-2/taps.csv"), "taps/week-2/taps.parquet")
    names = {}
    exec("".join(blocks("python.md", "python")), names)
    assert names["expected"][0] >= 0 and names["next_week"].summary.warm_start
    commuter = {"card": ["C000300"], "station": ["Mill Lane"], "hour-of-week": [8], "fare": ["pass"]}
    assert names["result"].predict(commuter)[0] > 0


def test_the_reference_names_every_command_option_and_field():
    def names(command):
        for parameter in command.params:
            yield from (flag for flag in parameter.opts if flag.startswith("--"))
        for name in command.list_commands(None) if hasattr(command, "commands") else ():
            yield from (name, *names(command.get_command(None, name)))

    def section(page, heading):
        return (DOCS / page).read_text().split(f"\n## {heading}\n")[1].split("\n#")[0]

    commands = (DOCS / "cli.md").read_text()
    commands += section("input.md", "Options") + section("machines.md", "Options of `node`")
    results = section("formats.md", "`result.json`")
    assert [name for name in names(ALL) if name not in commands] == []
    assert [field for field in Summary.__struct_fields__ if f"`{field}`" not in results] == []


def test_links_lead_to_files_and_headings_that_exist():
    def anchors(page):
        headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
        return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}

    links = [
        (page.name, page.parent / file if file else page, anchor)
        for page in (*DOCS.glob("*.md"), *DOCS.parent.glob("*.md"))
        for file, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text())
    ]
    assert len(links) > 30
    assert [
        link for link in links if not link[1].exists() or (link[2] and link[2] not in anchors(link[1]))
    ] == []
