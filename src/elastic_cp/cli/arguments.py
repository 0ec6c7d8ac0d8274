"""Makes a command of Click's from a function, whose annotations describe its options.

Typer did this, and with its Pydantic took a fifth of a command's start. See journal/start-up.md.
"""

import inspect
import itertools
from collections.abc import Callable, Sequence
from pathlib import Path
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, NamedTuple, Union, get_args, get_origin

import click
from click.exceptions import Exit as Exit

from elastic_cp.errors import require_local

RUNNING = "Where and how it runs"
SECTIONS = (
    *("Arguments", "Options", "Which rows and columns", "How the files are written", "Model", RUNNING),
    "Tuning (chosen and adapted unless given)",
)
"""Of a command's help, with an analyst's first."""


class Option(NamedTuple):
    """In an annotation. A switch may be named `--yes/--no`. By default the parameter's name is the flag."""

    name: str = ""
    help: str = ""
    metavar: str | None = None
    envvar: str | None = None
    min: float | None = None
    max: float | None = None
    section: str = "Options"


class Argument(NamedTuple):
    """One that is given by its place."""

    help: str = ""
    metavar: str | None = None


class Flags:
    """Options that several commands share. Each annotated attribute of a subclass is one."""

    def __init__(self, **values: object) -> None:
        vars(self).update(values)


class Command(click.Command):
    def __init__(self, name: str, function: Callable[..., None]) -> None:
        self._function, self._flags = function, function.__annotations__.get("flags")
        bases = reversed(self._flags.__mro__) if self._flags else ()
        self._shared = {field: own for base in bases for field, own in inspect.get_annotations(base).items()}
        described = [
            *(
                (own.name, own.annotation, own.default)
                for own in inspect.signature(function).parameters.values()
            ),
            *((field, own, getattr(self._flags, field)) for field, own in self._shared.items()),
        ]
        made = [_parameter(*own) for own in described if own[0] != "flags"]
        self._declared = {parameter.name: declared for parameter, declared in made}
        params = [parameter for parameter, _ in made]
        super().__init__(name, callback=self._call, params=params, help=function.__doc__)

    def _call(self, **values: Any) -> None:
        for name, value in values.items():
            if isinstance(value, tuple):
                values[name] = list(value) or None
            elif isinstance(value, Path):  # Parameters that take a URL are text, or it would become a folder.
                require_local(value)
        if self._flags:
            values["flags"] = self._flags(**{field: values.pop(field) for field in self._shared})
        self._function(**values)

    def format_options(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        rows = []
        for parameter in sorted(self.get_params(ctx), key=lambda own: isinstance(own, click.Option)):
            if isinstance(declared := self._declared.get(parameter.name, Option()), Option):
                rows += [(declared.section, own) for own in [parameter.get_help_record(ctx)] if own]
            elif declared.help:
                rows.append(("Arguments", (parameter.human_readable_name, declared.help)))
        write_sections(formatter, sorted(rows, key=lambda row: (*SECTIONS, row[0]).index(row[0])))


def write_sections(formatter: click.HelpFormatter, rows: Sequence[tuple[str, tuple[str, str]]]) -> None:
    """Each row has its heading, and a name with its text."""
    headings = list(dict.fromkeys(heading for heading, _ in rows))
    ordered = sorted(rows, key=lambda row: headings.index(row[0]))
    for heading, own in itertools.groupby(ordered, lambda row: row[0]):
        with formatter.section(heading):
            formatter.write_dl([row for _, row in own])


def _parameter(name: str, annotation: Any, default: object) -> tuple[click.Parameter, Option | Argument]:
    kind, own = get_args(annotation) if get_origin(annotation) is Annotated else (annotation, Option())
    if get_origin(kind) in (Union, UnionType):
        (kind,) = (each for each in get_args(kind) if each is not NoneType)
    if is_list := get_origin(kind) is list:
        (kind,) = get_args(kind)
    is_required = default is inspect.Parameter.empty
    settings: dict[str, Any] = {"type": _type_of(kind, own), "required": is_required, "metavar": own.metavar}
    settings |= {} if is_required or is_list else {"default": default}
    if isinstance(own, Argument):
        return click.Argument([name], nargs=-1 if is_list else 1, **settings), own
    word = name.replace("_", "-")
    flag = own.name or f"--{word}" + f"/--no-{word}" * (kind is bool)
    settings |= {"is_flag": True} if kind is bool else {"multiple": is_list, "show_default": True}
    return click.Option([flag, name], help=own.help, envvar=own.envvar, show_envvar=True, **settings), own


def _type_of(kind: Any, own: Option | Argument) -> Any:
    if get_origin(kind) is Literal:
        return click.Choice(get_args(kind))
    if isinstance(own, Option) and (own.min, own.max) != (None, None):
        ranged: Any = click.IntRange if kind is int else click.FloatRange
        return ranged(own.min, own.max)
    return click.Path(path_type=Path, readable=False) if kind is Path else kind
