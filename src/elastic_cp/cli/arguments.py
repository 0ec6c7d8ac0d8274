"""Reads a command's words into the parameters of its function, as their annotations describe them.

Typer did this, and took a fifth of a command's start. See journal/start-up.md.
"""

import inspect
import itertools
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from types import NoneType, UnionType
from typing import Annotated, Any, Literal, NamedTuple, Union, get_args, get_origin

from elastic_cp.errors import InputError, require_local

Command = Callable[..., None]
_REQUIRED = inspect.Parameter.empty
_LISTS = ("--modes", "--key", "--columns", "--missing", "--closed", "--unknown", "--fix", "--by")
"""Each is one value with commas. Given twice the last would win, where other options add up."""


class UsageError(InputError):
    """Words that the command does not take."""


class Exit(Exception):
    """Ends the command with this status."""

    def __init__(self, status: int) -> None:
        self.status = status


class Option:
    """In an annotation. A switch may be named `--yes/--no`. By default the parameter's name is the flag."""

    def __init__(
        self,
        name: str = "",
        *,
        help: str = "",
        metavar: str = "",
        envvar: str = "",
        min: float | None = None,
        max: float | None = None,
        section: str = "Options",
    ) -> None:
        self.name, self.help, self.metavar, self.envvar = name, help, metavar, envvar
        self.min, self.max, self.section = min, max, section


class Argument(Option):
    """One that is given by its place."""

    def __init__(self, *, help: str = "", metavar: str = "") -> None:
        super().__init__(help=help, metavar=metavar, section="Arguments")


class Flags:
    """Options that several commands share. Each annotated attribute of a subclass is one."""

    def __init__(self, **values: object) -> None:
        vars(self).update(values)


class Parameter(NamedTuple):
    name: str
    declared: Option
    kind: Any
    """Of one value: `str`, `int`, `float`, `bool`, `Path` or a `Literal`."""
    is_list: bool
    default: Any

    @property
    def is_required(self) -> bool:
        return self.default is _REQUIRED

    @property
    def flags(self) -> list[str]:
        """Empty for an argument. A switch's second one turns it off."""
        if isinstance(self.declared, Argument):
            return []
        word = self.name.replace("_", "-")
        return (self.declared.name or f"--{word}" + f"/--no-{word}" * (self.kind is bool)).split("/")

    @property
    def title(self) -> str:
        return self.flags[0] if self.flags else self.declared.metavar or self.name.upper()

    def value_of(self, text: str) -> object:
        least, most = self.declared.min, self.declared.max
        if choices := get_args(self.kind):
            if text not in choices:
                raise UsageError(f"{self.title} takes one of {', '.join(choices)}, not {text!r}")
            return text
        try:
            value = self.kind(text)
        except ValueError:
            number = "a whole number" if self.kind is int else "a number"
            raise UsageError(f"{self.title} takes {number}, not {text!r}") from None
        if not ((least is None or value >= least) and (most is None or value <= most)):
            ends = (f"at {word} {end}" for word, end in (("least", least), ("most", most)) if end is not None)
            raise UsageError(f"{self.title} must be {' and '.join(ends)}, not {text}")
        if self.kind is Path:  # Parameters that take a URL are text. Here one would become a local folder.
            require_local(value)
        return value


def parameters_of(command: Command) -> list[Parameter]:
    """With those of its `Flags` last."""
    own = inspect.signature(command).parameters.values()
    found = [_parameter(each.name, each.annotation, each.default) for each in own if each.name != "flags"]
    return [*found, *_of_flags(command)]


def _of_flags(command: Command) -> list[Parameter]:
    kind = command.__annotations__.get("flags", Flags)
    fields = (field for base in reversed(kind.__mro__) for field in inspect.get_annotations(base).items())
    return [_parameter(name, annotation, getattr(kind, name)) for name, annotation in fields]


def _parameter(name: str, annotation: Any, default: object) -> Parameter:
    kind, declared = get_args(annotation) if get_origin(annotation) is Annotated else (annotation, Option())
    if get_origin(kind) in (Union, UnionType):
        (kind,) = (each for each in get_args(kind) if each is not NoneType)
    if is_list := get_origin(kind) is list:
        (kind,) = get_args(kind)
    assert kind in (str, int, float, bool, Path) or get_origin(kind) is Literal
    return Parameter(name, declared, kind, is_list, default)


def asks_for_help(command: Command, words: Sequence[str]) -> bool:
    return "--help" in words and any(flag == "--help" for flag, _ in _split(parameters_of(command), words))


def values_for(command: Command, words: Sequence[str]) -> dict[str, Any]:
    """Its keyword arguments. Options may stand anywhere before `--`, and a value may begin with a dash."""
    parameters, given, loose = parameters_of(command), dict[str, list[Any]](), list[str]()
    by_flag = {flag: own for own in parameters for flag in own.flags}
    for flag, text in _split(parameters, words):
        if flag is None:
            loose.append(text or "")
        elif own := by_flag.get(flag):
            given.setdefault(own.name, []).append(_value(own, flag, text))
            _refuse_a_second_list(flag, given[own.name])
        else:
            raise UsageError(f"there is no option {flag}{nearest(flag, by_flag)}")
    for own in (own for own in parameters if not own.flags):
        taken = len(loose) if own.is_list else 1
        given[own.name], loose = list(map(own.value_of, loose[:taken])), loose[taken:]
    if loose:
        raise UsageError(f"{loose[0]!r} is one argument too many")
    values = {own.name: _settled(own, given.get(own.name)) for own in parameters}
    if kind := command.__annotations__.get("flags"):
        values["flags"] = kind(**{own.name: values.pop(own.name) for own in _of_flags(command)})
    return values


def nearest(word: str, known: Any) -> str:
    """Ends a message about an unknown word."""
    import difflib

    return "".join(f"; is {own} meant?" for own in difflib.get_close_matches(word, known, 1))


def _split(parameters: Sequence[Parameter], words: Sequence[str]) -> Iterator[tuple[str | None, str | None]]:
    """Each flag with its value, if it has one, and each other word without a flag."""
    valued, rest = {flag for own in parameters if own.kind is not bool for flag in own.flags}, iter(words)
    for word in rest:
        flag, is_joined, text = word.partition("=")
        if word == "--":
            yield from zip(itertools.repeat(None), rest)
        elif not word.startswith("-") or word == "-":
            yield None, word
        else:
            yield flag, text if is_joined else next(rest, None) if flag in valued else None


def _value(own: Parameter, flag: str, text: str | None) -> object:
    if (own.kind is bool) != (text is None):
        raise UsageError(f"{flag} {'takes no' if own.kind is bool else 'needs a'} value")
    return flag == own.flags[0] if text is None else own.value_of(text)


def _refuse_a_second_list(flag: str, values: list[Any]) -> None:
    if flag in _LISTS and values[0] != values[-1]:
        joined = "one file with all the rows" if flag == "--unknown" else f"{values[0]},{values[-1]}"
        raise InputError(f"{flag} is given twice; give it once, as with {joined}")


def _settled(own: Parameter, given: list[Any] | None) -> object:
    if not given and own.declared.envvar and (text := os.environ.get(own.declared.envvar)):
        given = [own.value_of(text)]
    if given:
        return given if own.is_list else given[-1]
    if own.is_required:
        raise UsageError(f"{own.title} is needed" + f", or {own.declared.envvar}" * bool(own.declared.envvar))
    return own.default
