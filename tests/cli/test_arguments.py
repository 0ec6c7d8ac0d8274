"""How a command's words become its arguments."""

from pathlib import Path
from typing import Annotated, Literal

import pytest

from elastic_cp import InputError
from elastic_cp.cli import help_pages, run
from elastic_cp.cli.arguments import Argument, Exit, Flags, Option, asks_for_help, parameters_of, values_for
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
    values = values_for(command, words.split())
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
    assert parsed(words).items() >= expected.items() and not asks_for_help(command, words.split())


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("--cluster c", "NAME is needed"),
        ("n", "--cluster is needed, or A_CLUSTER"),
        ("n --cluster", "--cluster needs a value"),
        ("n --cluster s3://a/b", "s3://"),
        ("n --clustre c", "no option --clustre; is --cluster meant"),
        ("n --clu c", "no option --clu"),
        ("n --json=no", "--json takes no value"),
        ("n --seed 1.5", "--seed takes a whole number"),
        ("n --seconds nan", "--seconds must be at least 0"),
        ("n --order ymd", "--order takes one of dmy, mdy"),
        ("n --missing a --missing b", "given twice; give it once, as with a,b"),
    ],
)
def test_words_that_are_refused(monkeypatch, words, message):
    monkeypatch.setenv("A_CLUSTER", "")
    with pytest.raises(InputError, match=message):
        parsed(words)


def test_every_command_has_distinct_parameters_and_a_page_that_names_them():
    for words, own in ALL.commands():
        parameters, page = parameters_of(own), help_pages.of_command(words, own)
        for names in (
            [each.name for each in parameters],
            [flag for each in parameters for flag in each.flags],
        ):
            assert len(names) == len(set(names))
        assert all(flag in page for flag in names) and own.__doc__


def test_a_group_lists_its_commands(capsys):
    with pytest.raises(Exit):
        run(["dataset"])
    assert "keep-files" in capsys.readouterr().out
    with pytest.raises(InputError, match="no command 'ad'; is add meant"):
        run(["dataset", "ad"])
    with pytest.raises(InputError, match="one argument too many"):
        run(["cluster", "down", "a", "b"])
