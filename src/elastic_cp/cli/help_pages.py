"""What `--help` prints."""

import inspect
import shutil
import textwrap
from collections.abc import Iterator, Sequence
from typing import get_args

from elastic_cp.cli.arguments import Command, Parameter, parameters_of

_MOST_COLUMNS, _NAME_COLUMNS = 110, 32


def of_command(name: str, command: Command) -> str:
    parameters = parameters_of(command)
    arguments = [own.title if own.is_required else f"[{own.title}]" for own in parameters if not own.flags]
    rows = sorted(parameters, key=lambda own: bool(own.flags))
    entries = [(own.declared.section, _written(own), _explained(own)) for own in rows]
    return page(" ".join([name, "[OPTIONS]", *arguments]), inspect.getdoc(command) or "", entries)


def page(usage: str, about: str, entries: Sequence[tuple[str, str, str]]) -> str:
    """Each entry has its section, a name and a text."""
    width, sections = min(_MOST_COLUMNS, max(60, shutil.get_terminal_size().columns)), dict[str, list[str]]()
    indent = min(_NAME_COLUMNS, 4 + max(len(name) for _, name, _ in entries))
    for section, name, text in entries:
        sections.setdefault(section, []).extend(_lines(name, text, indent, width))
    paragraphs = (textwrap.fill(own, width) for own in about.split("\n\n"))
    lists = ("\n".join([f"{section}:", *lines]) for section, lines in sections.items())
    return "\n\n".join([f"Usage: {usage}", *paragraphs, *lists])


def _lines(name: str, text: str, indent: int, width: int) -> Iterator[str]:
    lines = textwrap.wrap(text, width - indent, break_on_hyphens=False, break_long_words=False)
    yield f"  {name:{indent - 2}}{lines.pop(0)}" if lines and len(name) <= indent - 4 else f"  {name}"
    yield from (" " * indent + line for line in lines)


def _written(own: Parameter) -> str:
    if not own.flags or own.kind is bool:
        return ", ".join(own.flags) or own.title
    usual = {str: "TEXT", int: "N", float: "X"}.get(own.kind, "PATH")
    return f"{own.title} {own.declared.metavar or '|'.join(get_args(own.kind)) or usual}"


def _explained(own: Parameter) -> str:
    notes = [own.declared.help]
    if own.declared.envvar:
        notes.append(f"Default: ${own.declared.envvar}.")
    elif own.is_required:
        notes += ["Required."] * bool(own.flags)
    elif own.default is not None and own.kind is not bool:
        notes.append(f"Default: {own.default:g}." if own.kind is float else f"Default: {own.default}.")
    return " ".join(filter(None, notes))
