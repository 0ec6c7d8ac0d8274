"""How the names that `--names` gives components get from a job's submission into its result."""

from collections.abc import Mapping, Sequence

import msgspec

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.protocol.core.records import Spec

_NOTE = "names"


def renamed(names: Sequence[str], given: Mapping[int, str], rank: int) -> list[str]:
    """By component, or none at all. An empty name takes the earlier one back."""
    for number in (number for number in given if number >= rank):
        raise InputError(f"--names: there is no c{number}, since the rank is {rank}")
    joined = dict(enumerate(names)) | dict(given)
    return [joined.get(number, "") for number in range(rank)] if any(joined.values()) else []


def notes_on(given: Mapping[int, str], earlier: ResultFolder | None) -> dict[str, str]:
    if given and earlier is None:
        raise InputError(
            "--names needs --warm-start, since a fit without one numbers its components anew; "
            "to name those of a finished result, give it to `report` or `table`"
        )
    names = renamed(earlier.summary.component_names, given, earlier.rank) if earlier else []
    return {_NOTE: msgspec.json.encode(names).decode()} if names else {}


def recorded_in(spec: Spec) -> list[str]:
    return msgspec.json.decode(spec.notes.get(_NOTE, "[]"), type=list[str])
