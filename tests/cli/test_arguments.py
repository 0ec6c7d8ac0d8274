"""How a command's words become its arguments."""

from pathlib import Path
from typing import Annotated, Literal

import click
import pytest

from elastic_cp import InputError
from elastic_cp.cli import run
from elastic_cp.cli.arguments import Argument, Command, Flags, Option
from elastic_cp.cli.commands import ALL


class Shared(Flags):
    missing: Annotated[str | None, Option()] = None


def command(
    name: Annotated[str, Argument()],
    cluster: Annotated[Path, Option(envvar="A_CLUSTER")],
    flags: Shared,
    inputs: Annotated[list[str] | None, Argument()] = None,
    where: Annotated[list[str] | None, Option()] = None,
    upload: Annotated[bool | None, Option()] = None,
    as_json: Annotated[bool, Option("--json")] = False,
    seconds: Annotated[float, Option(min=0)] = 1.0,
    seed: int = 0,
    order: Annotated[Literal["dmy", "mdy"] | None, Option()] = None,
):
    pass


def parsed(words):
    own, values = Command("any", command), {}
    own._function = values.update
    own.invoke(own.make_context("any", words.split()))
    return vars(values.pop("flags")) | values


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        ("n", {"name": "n", "inputs": None, "upload": None, "as_json": False, "cluster": Path("usual")}),
        ("n a --json b --cluster=c", {"inputs": ["a", "b"], "as_json": True, "cluster": Path("c")}),
        ("n --where a=b --where=c=d --no-upload", {"where": ["a=b", "c=d"], "upload": False}),
        ("n --missing -1,NA --missing -1,NA --seed -3", {"missing": "-1,NA", "seed": -3}),
        ("n --missing --help --seconds 1 --seconds inf", {"missing": "--help", "seconds": float("inf")}),
        ("- --missing= -- --json", {"name": "-", "missing": "", "inputs": ["--json"], "as_json": False}),
    ],
)
def test_words_that_are_taken(monkeypatch, words, expected):
    monkeypatch.setenv("A_CLUSTER", "usual")
    assert parsed(words).items() >= expected.items()


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("--cluster c", "name"),
        ("n", "cluster"),
        ("n --cluster s3://a/b", "s3://"),
        ("n --clu c", "--clu"),
        ("n --cluster c --seed 1.5", "1.5"),
        ("n --cluster c --seconds -1", "range"),
        ("n --cluster c --order ymd", "ymd"),
    ],
)
def test_words_that_are_refused(monkeypatch, words, message):
    monkeypatch.setenv("A_CLUSTER", "")
    with pytest.raises((InputError, click.UsageError), match=message):
        parsed(words)


def commands_below(group):
    for name in group.list_commands(None):
        own = group.get_command(None, name)
        yield from commands_below(own) if isinstance(own, click.Group) else [own]


def test_every_command_has_distinct_parameters_and_a_page_that_names_them():
    for own in commands_below(ALL):
        page, flags = own.get_help(click.Context(own)), [flag for each in own.params for flag in each.opts]
        assert len({each.name for each in own.params}) == len(own.params) and len(set(flags)) == len(flags)
        assert all(flag in page for flag in flags if flag.startswith("--")) and own.help


def test_a_group_lists_its_commands(capsys):
    with pytest.raises(click.exceptions.Exit):
        run(["dataset", "--help"])
    assert "keep-files" in capsys.readouterr().out
