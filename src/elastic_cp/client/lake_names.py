"""Which inputs name a Delta or an Iceberg table. Imports nothing heavy."""

import os
from collections.abc import Sequence
from typing import Literal, NamedTuple

from elastic_cp import objects

METADATA, VERSION_HINT = ".metadata.json", "metadata/version-hint.text"


class Lake(NamedTuple):
    kind: Literal["delta", "iceberg", "catalog"]
    place: str
    """A folder, an Iceberg table's metadata file, or CATALOG.NAMESPACE.TABLE."""


def lake_named(data: object) -> Lake | None:
    """A table must be named alone. In object storage it is not looked for, which would slow every input."""
    items: Sequence[object] = data if isinstance(data, list | tuple) else [data]
    if len(items) != 1 or not isinstance(items[0], str | os.PathLike):
        return None
    prefix, _, place = (text := os.fspath(items[0])).partition(":")
    if place and not os.path.exists(text):
        if prefix == "delta":
            return Lake("delta", objects.absolute(place))
        if prefix == "iceberg":
            is_a_path = "/" in place or os.path.exists(place)
            return Lake("iceberg", objects.absolute(place)) if is_a_path else Lake("catalog", place)
    if text and os.path.isdir(os.path.join(text, "_delta_log")):
        return Lake("delta", objects.absolute(text))
    if text.endswith(METADATA) or (text and os.path.isfile(os.path.join(text, VERSION_HINT))):
        return Lake("iceberg", objects.absolute(text))
    return None
