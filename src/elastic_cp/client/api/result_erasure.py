"""`erase`: takes people out of a result that has been exported."""

import contextlib
from collections.abc import Iterable, Mapping
from pathlib import Path

import msgspec

from elastic_cp import objects
from elastic_cp.client import scratch
from elastic_cp.client.lists import read_lists
from elastic_cp.client.options import Location
from elastic_cp.client.results import remote
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.label_removal import Erasure, names_in
from elastic_cp.client.results.layout import Replaced
from elastic_cp.client.results.staging_folder import sync_removal
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.source import InputOptions


class Erased(msgspec.Struct, frozen=True):
    result: str
    had_any: bool
    """Also among the rows of its warm start, in an option or a note, or perhaps in what was left over."""
    rows: dict[str, int]
    """By mode, the labels that had a row in the factor."""
    left_over: bool = False
    """Whether an interrupted command had left files, which are removed unread."""


def labels_to_erase(labels: Mapping[str, Location | Iterable[object]]) -> dict[str, list[str]]:
    lists = read_lists(labels, "--labels", advice="erase them in several turns")
    if not any(lists.values()):
        raise InputError("--labels names no label")
    for mode, listed in lists.items():
        left_out.refuse_rounded(f"--labels {mode}", listed)
    return lists


def erase(
    result: ResultFolder | Location,
    labels: Mapping[str, Location | Iterable[object]],
    *,
    exact_labels: bool = False,
    dry_run: bool = False,
) -> Erased:
    """Removes these labels and their rows from the result, in place. Each mode has a file, or the labels.

    The other rows and the weights stay as they are. The report is removed, and an open `Result` must be
    opened again. With `dry_run` nothing changes. It is refused if the result has a label in another
    spelling, unless `exact_labels` keeps those apart.
    """
    location = result.location if isinstance(result, ResultFolder) else objects.absolute(result)
    lists, was_cut_short = labels_to_erase(labels), bool(_left_over(location))
    if not (dry_run or objects.is_url(location)):
        scratch.tidy_beside(Path(location).resolve())
    while True:
        with contextlib.suppress(Replaced):  # Then these people are taken out of the replacement.
            erasure = _erasure(ResultFolder(location), lists, exact_labels)
            if not dry_run and (erasure.is_needed or (was_cut_short and objects.is_url(location))):
                erasure.carry_out()
            break
    if not dry_run:
        _require_nothing_left(location)
        if was_cut_short and not objects.is_url(location):
            sync_removal(Path(location).resolve())
    return Erased(location, erasure.is_needed or was_cut_short, erasure.held, was_cut_short)


def _erasure(folder: ResultFolder, lists: Mapping[str, list[str]], exact_labels: bool) -> Erasure:
    options = msgspec.convert(folder.summary.options, InputOptions)
    known = [
        *(name for mode in folder.modes for name in names_in(mode)),
        *(own.name for own in options.where),
    ]
    known += (name for own in options.lookup for name in (own.column, *own.gives))
    known += options.unknown.columns if options.unknown else ()
    for name in (name for name in lists if name.lower() not in map(str.lower, known)):
        folder.mode_index(name)  # It refuses, since a misspelled mode would seem to hold nobody.
    return Erasure(folder, lists, exact_labels=exact_labels)


def _left_over(location: str) -> list[str]:
    if objects.is_url(location):
        return remote.left_over(location)
    return list(map(str, scratch.left_beside(Path(location).resolve())))


def _require_nothing_left(location: str) -> None:
    if not objects.is_url(location):
        scratch.tidy_beside(Path(location).resolve())
    if left := _left_over(location):
        raise ElasticError(
            f"{location} is without these labels, but what another command has left may name them; "
            f"unless that command is still running, delete {' and '.join(left)}"
        )
