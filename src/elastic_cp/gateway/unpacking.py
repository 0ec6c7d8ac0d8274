"""A call's arguments as the real function takes them. No text of a client's becomes a path unchecked."""

import base64
import contextlib
import inspect
import re
import time
import typing
import zlib
from collections.abc import Callable, Mapping, Sequence
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from elastic_cp import objects
from elastic_cp.client.api.result import Result
from elastic_cp.client.filters import Condition
from elastic_cp.client.input_names import dataset_in, paths_in
from elastic_cp.client.options import Options
from elastic_cp.client.remote import wire
from elastic_cp.errors import Forbidden, InputError
from elastic_cp.gateway.rules import flag
from elastic_cp.tensor.input.access import check_allowed
from elastic_cp.tensor.input.lookups import MOST_ROWS, Lookup

T = TypeVar("T")

_LARGEST_LOOKUP_BYTES = 64 << 20
_MAY_BE_A_PATH = re.compile(r"Path|Location|\bAny\b|\bobject\b|Callable|On[A-Z]|Cluster")


class Unpacking:
    """`folder` has the files that were `sent`, and the gateway's own. `fetch` gives a result by its name."""

    def __init__(
        self,
        folder: Path,
        sent: Sequence[wire.File],
        data_folders: Sequence[str] | None,
        may_name_files: bool,
        fetch: Callable[[str, wire.ResultName], Result],
    ) -> None:
        self._folder, self._sent, self._data_folders = folder, {own.name for own in sent}, data_folders
        self._may_name_files, self._fetch = may_name_files, fetch
        self.inputs: list[wire.Input] = []

    def arguments(self, function: Callable[..., Any], given: Mapping[str, Any]) -> dict[str, Any]:
        declared = parameters_of(function)
        for name in given.keys() - declared.keys():
            raise InputError(f"unknown option {name[:100]!r}")
        return {name: self._argument(name, value, declared[name]) for name, value in given.items()}

    def _argument(self, name: str, value: Any, annotation: object) -> Any:
        match wire.KINDS.get(name):
            case "input":
                return self._input(typed(name, value, wire.Input))
            case "result":
                return self._fetch(name, typed(name, value, wire.ResultName))
            case "results":
                return [self._fetch(name, each) for each in typed(name, value, list[wire.ResultName])]
            case "file":
                if typed(name, value, str) not in self._sent:
                    raise InputError(f"{flag(name)} must name one of the files that the call sends")
                return wire.within(self._folder, value)
            case "lookups":
                return list(map(_bounded, typed(name, value, list[Lookup])))
            case "names":
                return typed(name, value, dict[str, str])
            case "lists":
                return typed(name, value, dict[str, list[str]])
            case "where":
                return typed(name, value, list[Condition])
            case "paths":
                return typed(name, value, dict[str, str])
        if name == wire.OUT:
            return self._folder / "written" / (value if value in ("out.csv", "out.parquet") else wire.OUT)
        if name == "began":
            return time.monotonic() + typed(name, value, float)
        if _MAY_BE_A_PATH.search(str(annotation)):
            raise Forbidden(f"{flag(name)} cannot be given through a gateway")
        return value

    def _input(self, given: wire.Input) -> list[str]:
        self.inputs.append(given)
        if given.is_sent:
            paths = [str(wire.within(self._folder, wire.UPLOADS + path)) for path in given.paths]
            is_plain = all(path.startswith("/") for path in given.paths)
        else:
            paths = given.paths
            if dataset_in(paths):
                return paths
            if not self._may_name_files:
                raise Forbidden(
                    f"{paths[0]}: no such file or table here, or it was not sent; only an operator's token "
                    "can have the cluster read its own files"
                )
            for path in paths:
                check_allowed(path, self._data_folders)
            is_plain = all(path.startswith("/") or objects.is_url(path) for path in paths)
        if not is_plain or paths_in(paths) is None:  # A lake's log may name any file of this machine.
            raise InputError("a gateway takes absolute paths, and a Delta or Iceberg table only as its rows")
        return paths


def _bounded(lookup: Lookup) -> Lookup:
    """A few packed megabytes could fill every node's memory."""
    with contextlib.suppress(ValueError, zlib.error, msgspec.DecodeError):
        packed = base64.b64decode(lookup.packed or "")
        cells = zlib.decompressobj().decompress(packed, _LARGEST_LOOKUP_BYTES)
        lengths = list(map(len, msgspec.msgpack.decode(cells, type=list[list[str]])))
        if lengths == lengths[:1] * (1 + len(lookup.gives)) and 0 < sum(lengths[:1]) <= MOST_ROWS:
            return lookup
    raise InputError(f"--lookup: the table is damaged, or has over {_LARGEST_LOOKUP_BYTES >> 20} MiB")


def typed(name: str, value: object, kind: type[T]) -> T:
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        raise InputError(f"{flag(name)}: {error}") from None


@cache
def parameters_of(function: Callable[..., Any]) -> dict[str, object]:
    """Their annotations. Every function's further keywords are the options of a fit."""
    found: dict[str, object] = {}
    for name, own in inspect.signature(function).parameters.items():
        if own.kind is own.VAR_KEYWORD:
            found = typing.get_type_hints(Options) | found
        elif name != "self":
            found[name] = own.annotation
    return found
