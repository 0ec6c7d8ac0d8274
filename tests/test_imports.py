"""Imports go one way, as docs/design.md says."""

import ast
import graphlib
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1] / "src"
LAYERS = [
    "version",
    "errors",
    "native_names",
    "libraries",
    "objects",
    "submissions",
    "resources",
    "model",
    "tensor",
    "synthetic",
    "protocol",
    "cluster",
    "client",
    "gateway",
    "cli",
]
MODULES = {
    ".".join(path.relative_to(ROOT).with_suffix("").parts).removesuffix(".__init__"): path
    for path in (ROOT / "elastic_cp").rglob("*.py")
}


def imports_in(node):
    """Also those inside functions, and those that only a type checker follows."""
    if isinstance(node, ast.Import):
        yield from (alias.name for alias in node.names)
    elif isinstance(node, ast.ImportFrom):
        assert node.level == 0, "imports are absolute"
        for alias in node.names:
            yield name if (name := f"{node.module}.{alias.name}") in MODULES else node.module
    for child in ast.iter_child_nodes(node):
        yield from imports_in(child)


IMPORTS = {module: set(imports_in(ast.parse(path.read_text()))) for module, path in MODULES.items()}


def layer(module):
    return LAYERS.index(module.split(".")[1])


def test_a_package_imports_only_from_those_before_it():
    inner = MODULES.keys() - {"elastic_cp", "elastic_cp.__main__"}
    pairs = [(module, used) for module in inner for used in IMPORTS[module] & inner]
    assert len(pairs) > 100
    assert [(module, used) for module, used in pairs if layer(used) > layer(module)] == []


def test_modules_import_each_other_in_no_circle():
    assert set(graphlib.TopologicalSorter(IMPORTS).static_order()) >= MODULES.keys()


@pytest.mark.parametrize("package", ["client", "model", "protocol"])
def test_a_packages_folders_import_each_other_in_no_circle(package):
    def folder(module):
        return module.split(".")[2]

    inside = {module for module in MODULES if module.startswith(f"elastic_cp.{package}.")}
    uses = {folder(module): set() for module in inside}
    for module in inside:
        uses[folder(module)] |= {folder(used) for used in IMPORTS[module] & inside} - {folder(module)}
    assert len(list(graphlib.TopologicalSorter(uses).static_order())) == len(uses) > 5


def test_the_protocol_has_no_sockets_threads_or_database_of_its_own():
    forbidden = {
        "socket",
        "ssl",
        "threading",
        "concurrent.futures",
        "sqlite3",
        "aiohttp",
        "subprocess",
        "uvloop",
    }
    used = {
        name for module in MODULES if module.startswith("elastic_cp.protocol") for name in IMPORTS[module]
    }
    assert "asyncio" in used and not used & forbidden


@pytest.mark.parametrize(
    ("modules", "spared"),
    [
        (
            "cluster.processes.parent protocol.node",
            "elastic_cp.client elastic_cp.cli cryptography jinja2 pandas rich typer",
        ),
        ("cluster.local cluster.ledger.etcd_ledger", "numpy aiohttp"),
        ("client.api.whole_fit", "numpy"),
        ("cli", "numpy"),
        ("cli.jobs client.api.observer", "elastic_cp.client.api.job pyarrow.compute pyarrow.parquet"),
        (
            "cli.refresh_command client.api.cluster",
            "elastic_cp.client.api.exporter elastic_cp.protocol.epochs.view elastic_cp.model.kernel",
        ),
        ("__main__", "asyncio msgspec typer"),
    ],
    ids=[
        "a node",
        "starting a cluster",
        "starting a fit",
        "the command",
        "looking",
        "submitting",
        "its entry",
    ],
)
def test_what_must_start_quickly_imports_nothing_that_it_does_not_need(modules, spared):
    names = [f"elastic_cp.{module}" for module in modules.split()]
    program = f"import sys, {', '.join(names)}; print(*sys.modules)"
    loaded = set(subprocess.check_output([sys.executable, "-c", program], text=True).split())
    assert loaded >= set(names) and not loaded & set(spared.split())


def test_no_two_requests_share_the_name_by_which_they_travel():
    names = [
        node.name
        for path in MODULES.values()
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.ClassDef)
        and any(ast.unparse(base).startswith("Request[") for base in node.bases)
    ]
    assert len(names) == len(set(names)) > 30
