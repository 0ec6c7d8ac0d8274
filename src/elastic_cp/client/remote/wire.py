"""The gateway's messages. docs/gateway.md describes them.

A call is `POST /v1/NAME`. Its body is one line of JSON, a `Call`, and then the bytes of the files that it
lists. The answer is lines of JSON, each an `Event`. The last has an error or a `Reply`, whose files follow.
"""

import json
import os
import re
from collections.abc import Mapping
from datetime import date
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec

from elastic_cp.client.status import JobFailed, Status
from elastic_cp.errors import Busy, ElasticError, Forbidden, InputError, LargeDrop, Stalled

T = TypeVar("T")

ROOT = "/v1/"
HELLO = "hello"
"""The call that is answered with a `Hello`. As `hello.NAME` it gives a ticket for the call of that name."""
TOKEN_VARIABLE = "ELASTIC_CP_TOKEN"
AUTHORITY_VARIABLE = "ELASTIC_CP_AUTHORITY"
HEARTBEAT_S = 1.0
CHUNK_BYTES = 1 << 20
OUT = "out"
"""The argument that names what a call writes."""
UPLOADS = "input"
"""The folder of a call in which input files lie under their client's paths."""

Kind = Literal["input", "result", "results", "file", "lookups", "names", "lists", "where", "paths"]
KINDS: dict[str, Kind] = {
    **dict.fromkeys(("data", "earlier", "beside"), "input"),
    **dict.fromkeys(("result", "warm_start"), "result"),
    "baselines": "results",
    "unknown": "file",
    "lookup": "lookups",
    "names": "names",
    **dict.fromkeys(("leave_out", "labels"), "lists"),
    "where": "where",
    "moved": "paths",
}
"""The arguments that can name files, which must be the client's and never the gateway's.

A `file`, or a table in its place, is sent as it is. The kinds after it are read by the client. Every other
argument is plain JSON, and a gateway refuses one whose annotation admits a path.
"""

Meant = Literal[
    "dataset",
    "dataset or none",
    "run",
    "ended jobs",
    "machine",
    "backup",
    "token",
    "new token",
    "question",
    "",
]
TICKETED: dict[str, Meant] = {
    **dict.fromkeys(("cluster.submit", "cluster.delete", "job.delete", "cluster.drain"), ""),
    **dict.fromkeys(("changes", "score", "assign"), "question"),
    **dict.fromkeys(("job.cancel", "job.restart"), "run"),
    **dict.fromkeys(("dataset.add", "cluster.refresh"), "dataset or none"),
    **{f"dataset.{name}": "dataset" for name in ("drop", "unload", "erase", "reopen", "delete")},
    "cluster.delete_older_than": "ended jobs",
    "cluster.forget": "machine",
    "cluster.keep_dataset_files": "backup",
    "cluster.add_token": "new token",
    "cluster.revoke_token": "token",
}
"""The calls that change something or make a job, each with what its ticket names."""
NAMING = ("dataset", "name", "age", "mine")
"""The arguments that say what they change, which their `hello` needs."""

_ERRORS = (Forbidden, LargeDrop, InputError, Stalled, JobFailed, Busy, ElasticError)


class File(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    size: Annotated[int, msgspec.Meta(ge=0)]
    mtime_ns: Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)] = 0

    @staticmethod
    def at(path: Path, name: str) -> "File":
        found = path.stat()
        return File(name, found.st_size, max(0, found.st_mtime_ns))


class Input(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    paths: list[str]
    is_sent: bool = False
    """Otherwise they are a dataset, or the cluster's own files."""
    is_table: bool = False


class ResultName(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    job: str
    version: int
    folder: str | None = None
    """Among the call's files. Only a token that sees private labels sends the result itself."""


class Call(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    of: str = ""
    """The job or the dataset whose method it is."""
    arguments: dict[str, Any] = {}
    ticket: str | float | None = None
    """From a `Hello`. Equal calls with one ticket take effect once, through whichever gateways they go."""
    files: list[File] = []
    attempt: Annotated[int, msgspec.Meta(ge=0, le=2**31)] = 0
    """Rises with each repeat."""
    zones: dict[str, int] = {}
    """The client's `zones.checksums`, if the call has files read and the gateway has another `tzdata`."""


class Hello(msgspec.Struct, frozen=True):
    name: str
    role: str
    sees_labels: bool
    ticket: str | float
    """A plain `hello` gives only a number that is new, as earlier releases' clients expect."""
    tzdata: str = ""
    """The gateway's release."""


class Failure(msgspec.Struct, frozen=True):
    kind: str
    message: str
    retry_after_s: float = 0.0

    @staticmethod
    def of(error: ElasticError) -> "Failure":
        kind = next(each for each in _ERRORS if isinstance(error, each))
        return Failure(kind.__name__, str(error), error.retry_after_s if isinstance(error, Busy) else 0.0)

    def error(self) -> ElasticError:
        kind = next((each for each in _ERRORS if each.__name__ == self.kind), ElasticError)
        return Busy(self.message, self.retry_after_s) if kind is Busy else kind(self.message)


class Reply(msgspec.Struct, frozen=True, omit_defaults=True):
    form: Literal["value", "job", "result", "path", "table"]
    """A result or a path is what was written at `out`. A table is the Parquet file that `value` names."""
    value: Any = None
    files: list[File] = []


class Event(msgspec.Struct, frozen=True, omit_defaults=True):
    """It has one field at most. An empty one is a heartbeat."""

    status: Status | None = None
    step: tuple[str, float] | None = None
    stall: str | None = None
    warning: tuple[str, str] | None = None
    """Its class and its text."""
    error: Failure | None = None
    reply: Reply | None = None


def is_address(cluster: object) -> bool:
    return isinstance(cluster, str) and re.match(r"(?i)https?://", cluster) is not None


def bearer_in(headers: Mapping[str, str]) -> str:
    """Empty for any other scheme, such as that of a proxy's own password."""
    scheme, _, secret = headers.get("Authorization", "").partition(" ")
    return secret.strip() if scheme.lower() == "bearer" else ""


def line_of(message: object) -> bytes:
    """Not by msgspec, which would write an infinite timeout as null."""
    return json.dumps(msgspec.to_builtins(message, enc_hook=_plain)).encode() + b"\n"


def _plain(value: Any) -> Any:
    if isinstance(value, date):  # Such as pandas' own.
        return value.isoformat()
    if type(value).__module__ == "numpy" and value.dtype.kind == "M":
        value = value.astype("datetime64[us]")  # Nanoseconds would become a number.
    return value.tolist() if hasattr(value, "tolist") else list(value)


def parsed(line: bytes, kind: type[T]) -> T:
    """Raises ValueError."""
    try:
        return msgspec.convert(json.loads(line), kind)
    except (msgspec.ValidationError, RecursionError) as error:
        raise ValueError(str(error)) from None


def within(folder: Path, name: str) -> Path:
    """Where a file that the other side has named belongs."""
    parts = name.split("/")
    has_drive = os.sep != "/" and re.search(r"[\\:]", name)
    if {"", ".", ".."} & set(parts) or "\0" in name or has_drive:
        raise InputError(f"{name!r} is no name for a file that is sent")
    return folder.joinpath(*parts)


def files_under(folder: Path, top: Path) -> dict[str, Path]:
    """By their names from `top`."""
    paths = filter(Path.is_file, [folder, *sorted(folder.rglob("*"))])
    return {path.relative_to(top).as_posix(): path for path in paths}
