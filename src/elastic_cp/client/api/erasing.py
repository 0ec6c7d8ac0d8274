"""`erase`: takes people out of a result that has been exported."""

from collections.abc import Iterable, Mapping

import msgspec

from elastic_cp.client.lists import read_lists
from elastic_cp.client.options import Location
from elastic_cp.client.results.erasing import Erasure
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.tensor.labelling import left_out


class Erased(msgspec.Struct, frozen=True):
    result: str
    had_any: bool
    """Also among the rows of its warm start, or in a `--where` or an `--unknown`."""
    rows: dict[str, int]
    """By mode, the labels that had a row in the factor."""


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
    dry_run: bool = False,
) -> Erased:
    """Removes these labels and their rows from the result, in place. Each mode has a file, or the labels.

    The other rows and the weights stay as they are. The report is removed, and an open `Result` must be
    opened again. With `dry_run` nothing changes.
    """
    folder = ResultFolder(result.location if isinstance(result, ResultFolder) else result)
    lists = labels_to_erase(labels)
    known = [*folder.modes, *(own.name for own in folder.summary.reading().where)]
    for name in (name for name in lists if name.lower() not in map(str.lower, known)):
        folder.mode_index(name)  # It refuses, since a misspelled mode would seem to hold nobody.
    erasure = Erasure(folder, lists)
    if erasure.is_needed and not dry_run:
        erasure.carry_out()
    return Erased(folder.location, erasure.is_needed, erasure.held)
