"""Calls that a gateway carries out for its client.

The stand-ins here have no methods of their own to keep in step. They bind a call by the real method's
signature, and the gateway runs that very method. `gateway/rules.py` lists the calls that it takes.
"""

import contextlib
import functools
import inspect
import sys
import tempfile
import time
import typing
from collections.abc import Callable
from pathlib import Path
from typing import Any, ParamSpec, Self, TypeVar, cast

import msgspec

from elastic_cp import objects, submissions
from elastic_cp.client.api import refresh
from elastic_cp.client.api.datasets import Dataset
from elastic_cp.client.api.job import Job, write_trace
from elastic_cp.client.api.result import Result, just_written
from elastic_cp.client.input_names import cluster_of_dataset
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location
from elastic_cp.client.remote import wire
from elastic_cp.client.remote.parcel import Parcel
from elastic_cp.client.results.staging_folder import check_destination, replacing, staged
from elastic_cp.client.results.summary import Summary
from elastic_cp.client.results.table_files import check_table_file
from elastic_cp.client.scratch import DRAFT, working_folder
from elastic_cp.client.status import Status
from elastic_cp.errors import STALL_TIMEOUT_S, InputError, require_whole_package
from elastic_cp.protocol.core.datasets import PREFIX, checked_name

if typing.TYPE_CHECKING:
    from elastic_cp.client.remote.connection import Connection, Save

P = ParamSpec("P")
T = TypeVar("T")

FUNCTIONS: dict[str, Callable[..., Any]] = {}
"""Those that are `forwarded`, by name."""
_OF_THE_CLIENT = ("self", "cluster", "on_status", "on_step", "overwrite")


class _StandIn:
    _real: type
    _connection: "Connection"
    _of = ""

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_") or not callable(method := getattr(self._real, name, None)):
            raise AttributeError(f"{name!r} is not available through a gateway")
        return functools.wraps(method)(functools.partial(self._call, name))

    def _call(self, name: str, /, *args: Any, **kwargs: Any) -> Any:
        method, call = getattr(self._real, name), f"{self._real.__name__.lower()}.{name}"
        return _forward(self._connection, call, self._of, method, _bound(method, self, *args, **kwargs))


class GatewayCluster(_StandIn):
    """What `Cluster` gives for a gateway's address."""

    def __init__(self, real: type, addresses: str, on_stall: Callable[[str], None] | None) -> None:
        from elastic_cp.client.remote.connection import Connection  # Others start without HTTP.

        self._real, self._connection = real, Connection(addresses, on_stall)

    def close(self) -> None:
        pass

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def job(self, id: str, *, stall_timeout: float | None = None) -> "_Job":
        return cast(_Job, self._call("job", id, stall_timeout=stall_timeout))

    def dataset(self, name: str) -> "_Dataset":
        return _Dataset(self._connection, name)

    def refresh(self, dataset: str, data: Any, weeks: int, out: Location, **more: Any) -> Result:
        since, more["until"] = refresh.period(weeks, more.get("until"))
        name = self.dataset(dataset).name
        more["overwrite"] = more.get("overwrite") or refresh.is_repeated(out, name, since, more["until"])
        return cast(Result, self._call("refresh", dataset, data, weeks, out, **more))


class _Job(_StandIn):
    _real, has_succeeded = Job, False

    def __init__(self, connection: "Connection", id: str) -> None:
        self._connection, self._of, self.id = connection, id, id

    def __repr__(self) -> str:
        return f"<Job {self.id}>"

    def finish(self, out: Location, *, overwrite: bool = False, **more: Any) -> Result:
        check_destination(out, overwrite)
        self.wait(stall_timeout=more.get("stall_timeout", STALL_TIMEOUT_S), on_status=more.get("on_status"))
        self.has_succeeded = True
        return cast(Result, self.export(out, overwrite=overwrite, **more))

    def trace(self, out: Location) -> list[str]:
        with working_folder(Path(tempfile.gettempdir())) as folder:
            missing: list[str] = self._call("trace", folder / "trace.json")
            write_trace(out, (folder / "trace.json").read_bytes())
        return missing


class _Dataset(_StandIn):
    _real = Dataset

    def __init__(self, connection: "Connection", name: str) -> None:
        self._connection = connection
        self._of = self.name = checked_name(name.removeprefix(PREFIX))

    def __repr__(self) -> str:
        return f"<Dataset {self.name}>"

    def __fspath__(self) -> str:
        return PREFIX + self.name


def forwarded(mark: str | None = None) -> Callable[[Callable[P, T]], Callable[P, T]]:
    """For a function with a `cluster`. If that is a gateway and there is input to read, it runs there.

    If its `out` is a table's file, and not a folder, `mark` is as in `check_table_file`.
    """

    def decorate(function: Callable[P, T]) -> Callable[P, T]:
        FUNCTIONS[function.__name__] = function

        @functools.wraps(function)
        def either(*args: P.args, **kwargs: P.kwargs) -> T:
            given = _bound(function, *args, **kwargs)
            inputs = [value for name, value in given.items() if wire.KINDS.get(name) == "input"]
            cluster = given.get("cluster") or next(filter(None, map(cluster_of_dataset, inputs)), None)
            if wire.is_address(cluster):
                cluster = GatewayCluster(object, str(cluster), None)
            if not isinstance(cluster, GatewayCluster):
                if inputs:
                    require_whole_package("reading input on this machine")
                return function(*args, **kwargs)
            if not (inputs or (given.get("summary") and _lacks_a_mode(given["result"]))):
                kwargs["cluster"] = None
                return function(*args, **kwargs)
            if mark and wire.OUT in given:
                check_table_file(given[wire.OUT], mark)
            return cast(T, _forward(cluster._connection, function.__name__, "", function, given, bool(mark)))

        return either

    return decorate


def _lacks_a_mode(result: Result | Location) -> bool:
    return bool((result if isinstance(result, Result) else Result(result)).summary.omitted_modes)


def _bound(function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> dict[str, Any]:
    """By name, the arguments that are given and are not None."""
    bound, given = _signature(function).bind(*args, **kwargs), dict[str, Any]()
    for name, value in bound.arguments.items():
        is_several = bound.signature.parameters[name].kind is inspect.Parameter.VAR_KEYWORD
        given |= value if is_several else {name: value}
    return {name: value for name, value in given.items() if value is not None}


_signature = functools.cache(inspect.signature)


def _sendable(call: wire.Call) -> wire.Call:
    try:
        wire.line_of(call)
    except TypeError as error:
        raise InputError(f"an argument cannot be sent to a gateway: {error}") from None
    return call


def _forward(
    connection: "Connection",
    name: str,
    of: str,
    function: Callable[..., Any],
    given: dict[str, Any],
    writes_a_file: bool = False,
) -> Any:
    from elastic_cp.client.remote.connection import PATIENCE_S

    timeout = _signature(function).parameters.get("stall_timeout")
    default_s = timeout.default if timeout and isinstance(timeout.default, float) else PATIENCE_S
    patience_s, out = given.get("stall_timeout", default_s), given.get(wire.OUT)
    overwrite, writes_a_file = given.get("overwrite", False), writes_a_file or name == "job.trace"
    if out is not None and not writes_a_file:
        check_destination(out, overwrite)
    sent = {own: value for own, value in given.items() if own not in _OF_THE_CLIENT}
    hello = None
    if name in wire.TICKETED or wire.KINDS.keys() & given.keys():
        naming = Parcel({own: sent[own] for own in wire.NAMING if own in sent}, False, contextlib.ExitStack())
        hello = connection.hello(name, _sendable(wire.Call(of, naming.arguments)), patience_s)
    if "began" in sent:  # The gateway has another clock.
        sent["began"] -= time.monotonic()

    notes: list[tuple[str, str]] = []
    status: Status | None = None

    def on_event(event: wire.Event) -> None:
        nonlocal status
        if (status := event.status or status) and "on_status" in given:
            given["on_status"](status)
        if event.step and "on_step" in given:
            given["on_step"](*event.step)
        if event.warning:
            notes.append(event.warning)

    def on_reply(reply: wire.Reply, save: "Save") -> Any:
        if out is not None and writes_a_file:
            with replacing(Path(out)) as draft:
                save(reply.files[0], draft)
        elif out is not None:
            with staged(out, overwrite) as staging:
                for file in reply.files[: -1 if reply.form == "table" else None]:
                    save(file, wire.within(staging / DRAFT, file.name.partition("/")[2]))
                summary = Summary.read(staging / DRAFT) if reply.form == "result" else None
            if summary:
                return just_written(out, summary)
        if reply.form == "table":
            import pyarrow.parquet as pq

            with working_folder(Path(tempfile.gettempdir())) as folder:
                save(reply.files[-1], folder / "table")
                return pq.ParquetFile(folder / "table").read()
        if reply.form == "job":
            return _Job(connection, reply.value)
        if reply.form == "path":
            return out if objects.is_url(out or "") else Path(out or "")
        return msgspec.convert(reply.value, _signature(function).return_annotation)

    with contextlib.ExitStack() as stack:
        parcel = Parcel(sent, bool(hello and hello.sees_labels), stack)
        zones = parcel.zones(hello.tzdata) if hello else {}
        call = _sendable(wire.Call(of, parcel.arguments, hello.ticket if hello else None, zones=zones))
        answer = connection.call(name, call, parcel.files, patience_s, on_event, on_reply)
    for kind, text in dict.fromkeys(notes):
        warn(text, getattr(sys.modules["elastic_cp"], kind, UserWarning), stacklevel=3)
    if name == "cluster.submit":
        submissions.begun(answer.id)
    return answer
