"""The client's wheel, in an environment that has only it and what it declares."""

import importlib.metadata
import os
import shutil
import subprocess
import sys
import tomllib
import venv
import zipfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from packaging.requirements import Requirement

import elastic_cp
from elastic_cp.client.changes import variation
from elastic_cp.tensor import bindings, lookup, portable
from elastic_cp.tensor.input.columns.timestamps import time_labels
from elastic_cp.tensor.labelling import spellings
from elastic_cp.tensor.labelling.labels import Labels
from tests.cli.running import TAP_MODES, with_outage
from tests.cli.test_docs import blocks
from tests.gateway.site import CARD, text_under, week

ROOT = Path(__file__).parents[2]
NOT_ON_WINDOWS = """
import os, shutil, signal, subprocess, sys, tempfile
sys.modules.update(dict.fromkeys(("fcntl", "resource", "termios", "grp", "uvloop")))
for name in "getuid geteuid chown sysconf fork killpg pread O_NOFOLLOW O_DIRECTORY".split():
    delattr(os, name)
del signal.SIGHUP, signal.SIGKILL
"""


def declared(project):
    return tomllib.loads((project / "pyproject.toml").read_text())["project"]["dependencies"]


def with_their_own(requirements):
    for needed in map(Requirement, requirements):
        if not needed.marker or needed.marker.evaluate({"extra": ""}):
            yield (found := importlib.metadata.distribution(needed.name))
            yield from with_their_own(found.requires or ())


@pytest.fixture(scope="module")
def laptop(tmp_path_factory):
    """Its `bin`. The libraries are links to this environment's, which spares their download."""
    folder, pip = tmp_path_factory.mktemp("laptop"), [sys.executable, "-m", "pip", "--quiet"]
    for name in ("client", "src"):
        shutil.copytree(ROOT / name, folder / name, ignore=shutil.ignore_patterns("build", "__pycache__"))
    offline = "--no-deps", "--no-index"
    without_a_compiler = os.environ | {"PATH": "", "CC": "false"}
    building = [*pip, "wheel", "--no-deps", "./client"]
    subprocess.run(building, cwd=folder, env=without_a_compiler, check=True)
    (wheel,) = folder.glob("elastic_cp_client-*-py3-none-any.whl")
    assert not [name for name in zipfile.ZipFile(wheel).namelist() if name.endswith((".so", ".c", ".h"))]
    venv.create(folder / "env")
    installing = [*pip, "--python", folder / "env/bin/python", "install", *offline, wheel]
    subprocess.run(installing, env=without_a_compiler, check=True)
    (packages,) = folder.glob("env/lib/*/site-packages")
    for library in with_their_own(declared(ROOT / "client")):
        for top in {path.parts[0] for path in library.files} - {"..", "__pycache__"}:
            if not (packages / top).exists():
                (packages / top).symlink_to(library.locate_file(top))
    (packages / "sitecustomize.py").write_text(NOT_ON_WINDOWS)
    return folder / "env/bin"


@pytest.fixture
def on_laptop(site, laptop, tmp_path):
    def run(script, who="analyst", program=("/bin/sh", "-ec"), status=0):
        settings = {"ELASTIC_CP_CLUSTER": site.gateway.address, "ELASTIC_CP_TOKEN": site.tokens[who]}
        settings |= {"PATH": str(laptop), "TMPDIR": str(tmp_path), "HOME": str(tmp_path)}
        done = subprocess.run([*program, script], cwd=tmp_path, env=settings, capture_output=True, text=True)
        assert "Traceback" not in done.stderr and done.returncode == status, done.stderr
        return done

    return run


def test_the_whole_package_has_all_that_the_client_needs():
    assert set(declared(ROOT / "client")) < set(declared(ROOT))


def test_the_analysts_tutorial(site, on_laptop, tmp_path):
    site.cluster.dataset("taps").delete()
    weeks = pa.concat_tables([*map(week, range(3)), with_outage(week(3))])
    rows = weeks.rename_columns({"tapped_at": "time"})
    site.cluster.dataset("taps").add(rows, modes=["card", "station", "time", "fare"], no_key=True)
    stations = rows["station"].unique().to_pylist()
    said = on_laptop("".join(blocks("analysts.md", "sh"))).stdout
    assert "Weekday mornings" in (tmp_path / "march/report.html").read_text()
    assert "<bdi>Mill Lane</bdi> has <b>" in (tmp_path / "last-week/report.html").read_text()
    first = pyarrow.csv.read_csv(tmp_path / "changes.csv").to_pylist()[0]
    assert (first["label"], first["listed"]) == ("Mill Lane", True) and "Mill Lane" in said
    assert "c2" in on_laptop("".join(blocks("analysts.md", "python")), program=("python", "-c")).stdout
    (tmp_path / "zones.csv").write_text(
        "station;zone\n" + "".join(f"{own};{own[0] < 'M'}\n" for own in stations)
    )
    (tmp_path / "names.csv").write_text("component,name\nc0,Ours\n")
    said += on_laptop(
        """
        elastic-cp fit dataset:taps --lookup station=zones.csv --modes card,zone,time:hour --rank 2 --out z
        elastic-cp changes last-week --lookup station=zones.csv --by zone
        elastic-cp fit dataset:taps --warm-start march --names names.csv --out named
        elastic-cp table named --out table.csv
        elastic-cp assign named --summary --cluster $ELASTIC_CP_CLUSTER
        """
    ).stdout
    assert "Ours" in said and "Ours" in (tmp_path / "table.csv").read_text()
    assert elastic_cp.Result(tmp_path / "z").labels("zone").to_pylist() == ["False", "True"]
    assert not CARD.search(text_under(tmp_path) + said.encode()) and not list(tmp_path.glob(".elastic-cp*"))


def test_results_give_the_answers_of_the_whole_package(site, on_laptop, tmp_path, monkeypatch):
    for number, weeks in enumerate((range(3), [3])):
        rows = pa.concat_tables(map(week, weeks))
        pq.write_table(with_outage(rows) if number else rows, tmp_path / f"{number}.parquet")
    on_laptop(
        f"""
        elastic-cp fit 0.parquet --modes {",".join(TAP_MODES)} --rank 3 --out a --cluster $ELASTIC_CP_CLUSTER
        elastic-cp fit 1.parquet --warm-start a --out a --overwrite --cluster $ELASTIC_CP_CLUSTER
        elastic-cp verify a 1.parquet --cluster $ELASTIC_CP_CLUSTER
        elastic-cp strip a --out b
        elastic-cp track a b --out track.html
        elastic-cp assign a --out cards
        elastic-cp --help
        """,
        "private-analyst",
    )
    questions = """
import elastic_cp, pyarrow.parquet
result = elastic_cp.Result("a")
tables = [elastic_cp.changes(result, by=by) for by in ("station", "component", "hour")]
answers = [own[name].to_pylist() for own in tables for name in ("change", "low", "listed")]
answers += elastic_cp.expected(result, ["station"])["expected"].to_pylist(),
answers += result.predict(pyarrow.parquet.read_table("0.parquet")).tolist(),
answers = [float("nan") if each is None else float(each) for own in answers for each in own]
"""
    monkeypatch.chdir(tmp_path)
    theirs = on_laptop(f"{questions}\nprint(*answers)", program=("python", "-c")).stdout.split()
    with pytest.warns(UserWarning, match="leaves out"):
        exec(questions, ours := {})
    assert np.allclose(np.array(theirs, float), ours["answers"], 1e-5, equal_nan=True)
    assert elastic_cp.Result("b").rank == 3


@pytest.mark.parametrize(
    "words",
    ["fit a.csv --rank 1 --out a", "inspect a.csv", "cluster up a", "serve --cluster a", "jobs --cluster a"],
)
def test_what_needs_the_whole_package_says_so(on_laptop, words):
    assert "needs the whole elastic-cp package" in on_laptop(f"elastic-cp {words}", status=2).stderr


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.text("ab0 .,+é", max_size=3) | st.text(max_size=20), min_size=2),
    st.lists(st.integers(-(2**34), 2**34), min_size=1),
)
def test_the_portable_functions_agree_with_the_native_ones(texts, numbers):
    def answers():
        column, integers = pa.array(texts)[1:], pa.array(numbers)
        labels = Labels.from_arrow(column)
        return (
            [
                (own.hashes().tolist(), own.in_hash_order()[1].tolist(), own.in_hash_order()[0].to_list())
                for own in (labels, Labels.from_arrow(integers))
            ],
            labels.take(np.array(numbers) % len(labels)).to_list(),
            [own.encode()[1].tolist() for own in (labels, Labels.from_arrow(integers))],
            [lookup.lookup_of(own[1:].unique()).rows(own).tolist() for own in (column, integers) if own[1:]],
            (
                spellings.is_bare(column),
                spellings.length_range(column),
                np.array(spellings._ends(column)).tolist(),
            ),
            time_labels(np.array(numbers), "hour-of-week").to_pylist(),
        )

    native, called = answers(), set()
    counted = {
        name: lambda *arguments, name=name, own=own: (called.add(name), own(*arguments))
        for name, own in portable.FUNCTIONS.items()
    }
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(portable, "FUNCTIONS", counted)
        for module in (bindings, lookup):
            patch.setattr(module, "IS_ONLY_THE_CLIENT", True)
        assert answers() == native
    assert called == portable.FUNCTIONS.keys() or not any(texts[1:])


@pytest.mark.parametrize("seed", range(5))
def test_the_portable_dispersion_agrees_with_the_native_one(seed):
    draw = np.random.default_rng(seed)
    shapes = np.exp(draw.uniform(0, 3, 200))
    squares = draw.chisquare(3, 200) / 3 * (1 + seed * shapes) * np.where(draw.random(200) < 0.05, 50, 1)
    found = np.array([[0.3, 0, 0]] * 2)
    for fit, own in zip((variation.native_fit, variation.portable_fit), found, strict=True):
        fit(squares, np.full(200, 3.0), np.full(200, 6.0), shapes, own)
    assert np.allclose(*found, 1e-9) and found[0, 2] < 600
