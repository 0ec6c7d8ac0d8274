"""A call's arguments as JSON, and the client's files that they name."""

import contextlib
import ntpath
import os
import re
import tempfile
from collections.abc import Mapping
from datetime import timedelta
from pathlib import Path, PurePath, PureWindowsPath
from typing import Any

import tzdata

from elastic_cp import objects
from elastic_cp.client.filters import conditions
from elastic_cp.client.input_names import dataset_in, paths_in
from elastic_cp.client.lists import read_lists
from elastic_cp.client.options import checked
from elastic_cp.client.remote import wire
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.layout import EARLIER, OWN
from elastic_cp.client.scratch import working_folder
from elastic_cp.errors import InputError, require_local

ON_WINDOWS = os.name == "nt"


class Parcel:
    """`stack` keeps any temporary files until they are sent."""

    def __init__(self, given: Mapping[str, Any], sends_results: bool, stack: contextlib.ExitStack) -> None:
        self._given, self._sends_results, self._stack = given, sends_results, stack
        self.files: dict[str, Path] = {}
        self.arguments = {name: self._packed(name, value) for name, value in given.items()}

    def zones(self, release: str) -> dict[str, int]:
        """For a gateway with that `release` of tzdata. A dataset's times were placed when they were added."""
        inputs = (own for own in self.arguments.values() if isinstance(own, wire.Input))
        if release in ("", tzdata.__version__) or all(dataset_in(own.paths) for own in inputs):
            return {}
        from elastic_cp.tensor.input.zones import checksums

        return checksums()

    def _packed(self, name: str, value: Any) -> object:
        match wire.KINDS.get(name):
            case "input":
                return self._input(value)
            case "result":
                return self._result(name, value)
            case "results":
                listed = [value] if isinstance(value, str | os.PathLike | ResultFolder) else value
                return [self._result(f"{name}-{number}", each) for number, each in enumerate(listed)]
            case "file":
                return self._file(name, value)
            case "lookups":
                return checked(1, {"lookup": value})["lookup"]
            case "names":
                return self._names(checked(1, {"names": value})["names"])
            case "lists":
                return read_lists(value, "--" + name.replace("_", "-"))
            case "where":
                return conditions(value)
            case "paths":
                return {_as_typed(old): _as_typed(value[old]) for old in value}
        if name == wire.OUT:
            return wire.OUT + PurePath(value).suffix
        return f"{value.total_seconds():f}s" if isinstance(value, timedelta) else value

    def _input(self, data: Any) -> wire.Input:
        paths, upload = paths_in(data), self._given.get("upload")
        if paths and dataset_in(data):
            return wire.Input(paths)
        theirs = list(map(_as_typed, data if isinstance(data, list | tuple) else [data])) if paths else []
        if paths and (upload is False or any(map(objects.is_url, paths))):
            return wire.Input(theirs)
        from elastic_cp.tensor.input.search import (  # A dataset's fit spares these.
            Manifest,
            Search,
            fixed_part,
            unmatched,
        )

        is_table, manifests = paths is None, list[Manifest]()
        paths = paths or self._written(data)
        search = Search(None, on_manifest=manifests.append)
        found = {path for pattern in paths for path in search.expand(pattern)}
        for pattern in paths[:] if ON_WINDOWS else ():  # The gateway minds case, so these go by name.
            root = fixed_part(pattern)
            if more := set(search.expand(root + _in_any_case(pattern[len(root) :]))) - found:
                paths = [own for own in paths if own != pattern or not unmatched([own], found)]
                paths, found = [*paths, *sorted(more)], found | more
        if not (found or upload):
            return wire.Input(theirs)
        for pattern in unmatched(paths, found):
            raise InputError(f"{pattern}: no such file, or no table in it")
        for path in (*sorted(found), *(own for own, _ in manifests)):
            if not os.path.isfile(path):
                raise InputError(f"{path}: not a regular file, so it cannot be sent; save it first")
            self.files[wire.UPLOADS + _posix(path)] = Path(path)
        return wire.Input(list(map(_posix, paths)), is_sent=True, is_table=is_table)

    def _written(self, data: Any) -> list[str]:
        """As the calls themselves write a table that goes with a result."""
        from elastic_cp.client.indices import renumbered
        from elastic_cp.client.tables import as_paths
        from elastic_cp.client.unknown import given_cells

        earlier = self._given.get("result", self._given.get("warm_start"))
        result = None if earlier is None else _opened(earlier)
        absent = self._given.get("absent") or (result and result.summary.options.get("absent"))
        data = renumbered(result, given_cells(data) if absent == "unknown" else data)
        return self._stack.enter_context(as_paths(data))

    def _result(self, folder: str, given: Any) -> wire.ResultName:
        result = _opened(given)
        if not self._sends_results:
            return wire.ResultName(*result.summary.identity)
        if objects.is_url(result.location):  # Its parts are fetched when they are asked for.
            list(map(result.files, result.exported_modes)), list(map(result.sums, (OWN, EARLIER)))
        self._stack.callback(result.check_unchanged)
        own = wire.files_under(result.path, result.path)
        self.files |= {f"{folder}/{name}": path for name, path in own.items()}
        return wire.ResultName(*result.summary.identity, folder)

    def _names(self, names: dict[int, str]) -> dict[int, str]:
        """A stripped result numbers its components anew, and the gateway starts from the whole one."""
        if self._sends_results or (earlier := self._given.get("warm_start")) is None:
            return names
        omitted = _opened(earlier).summary.omitted_components
        fitted = [number for number in range(1000 + len(omitted)) if number not in omitted]
        return {fitted[number]: name for number, name in names.items()}

    def _file(self, folder: str, given: Any) -> str:
        if isinstance(given, str | os.PathLike):
            require_local(given)
            if not (path := Path(given)).is_file():
                raise InputError(f"{path}: no such file, or not a regular one")
        else:
            import pyarrow.parquet as pq

            from elastic_cp.client.unknown import as_list_table

            path = self._stack.enter_context(working_folder(Path(tempfile.gettempdir()))) / "table.parquet"
            pq.write_table(as_list_table(given), path)
        self.files[name := f"{folder}/{path.name}"] = path
        return name


def _opened(result: Any) -> ResultFolder:
    return result if isinstance(result, ResultFolder) else ResultFolder(result)


def _in_any_case(pattern: str) -> str:
    """`*.csv` becomes `*.[cC][sS][vV]`, and `[a-c]` becomes `[a-cA-C]`."""

    def both(found: re.Match[str]) -> str:
        letters = found["some"] or found[0]
        return f"[{found['but'] or ''}{letters}{letters.swapcase()}]"

    return re.sub(r"\[(?P<but>!?)(?P<some>[^]]+)]|[^\W\d_]", both, pattern)


def _as_typed(path: str | os.PathLike[str]) -> str:
    """A path of the cluster's. Windows would put its drive before `/srv/taps`."""
    drive, rest = ntpath.splitdrive(path)
    if ON_WINDOWS and not drive and rest.startswith(("/", "\\")):
        return ntpath.normpath(rest).replace("\\", "/")
    return _posix(objects.absolute(path))


def _posix(path: str) -> str:
    """`C:\\taps` becomes `/C:/taps`."""
    if not ON_WINDOWS or objects.is_url(path):
        return path
    return "/" + PureWindowsPath(path).as_posix().lstrip("/")
