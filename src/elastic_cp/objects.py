"""Object storage, named as `s3://bucket/key`. Arrow is imported only when some is used.

The endpoint, the region and the keys come from the usual `AWS_*` settings of whichever process asks. A URL
carries none of them, so a job cannot point a node at another server.

A request is repeated while the server is busy or away, and then fails as Stalled. Any other failure is an
OSError, as a disk's is.
"""

import contextlib
import functools
import io
import itertools
import os
import random
import re
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import TYPE_CHECKING, TypeVar

from elastic_cp.errors import STALL_TIMEOUT_S, InputError, Stalled, require_local

if TYPE_CHECKING:
    import pyarrow as pa
    from pyarrow.fs import S3FileSystem

T = TypeVar("T")

SCHEME = "s3://"
OPEN = "open"
"""Nodes write under an export's hidden prefix only while it has an object of this name, which holds the
path of the export's folder on its own machine."""
REQUESTS_AT_ONCE = 16
_SILENCE_S = 20.0
"""For a connection, or a transfer that has stopped."""
_LONGEST_PAUSE_S = 4.0
_BUSY = re.compile(
    r"SLOW_DOWN|THROTTLING|SERVICE_UNAVAILABLE|INTERNAL_FAILURE|REQUEST_TIMEOUT|status (5..|429)"
)
_AWAY = "NETWORK_CONNECTION"

usual_patience_s = STALL_TIMEOUT_S
"""A node's is endless: its job shows a read that takes long as a stall."""
has_answered = False
"""Until then, a client takes a server that is away for a wrong setting."""
_patience_s: ContextVar[float] = ContextVar("patience")


@contextlib.contextmanager
def patience(seconds: float) -> Iterator[None]:
    token = _patience_s.set(seconds)
    try:
        yield
    finally:
        _patience_s.reset(token)


def is_url(path: str | os.PathLike[str]) -> bool:
    return os.fspath(path).startswith(SCHEME)


def absolute(path: str | os.PathLike[str]) -> str:
    """A local path made absolute, or a URL without a slash at its end."""
    if not is_url(path):
        require_local(path)
        return os.path.abspath(path)
    url = SCHEME + _key(os.fspath(path)).rstrip("/")
    if not _is_plain(url) or not _key(url).partition("/")[0].translate(dict.fromkeys(b"-._")).isalnum():
        raise InputError(f"{os.fspath(path)}: write s3://bucket/prefix, without '//', '.' or '..' in it")
    return url


def is_within(url: str, prefix: str) -> bool:
    """Some servers resolve `..`, so a key that has it is within nothing."""
    return _is_plain(url) and f"{url}/".startswith(f"{prefix.rstrip('/')}/")


def sizes_under(prefix: str) -> dict[str, int]:
    """Every object below the prefix, at any depth."""
    from pyarrow.fs import FileSelector

    selector = FileSelector(_key(prefix), allow_not_found=True, recursive=True)
    found = _ask(prefix, lambda store: store.get_file_info(selector))
    return {SCHEME + info.path: info.size for info in found if info.is_file}


def is_object(url: str) -> bool:
    return bool(_info(url).is_file)


def is_prefix(url: str) -> bool:
    """Whether some object lies below it. A bucket counts also when it is empty."""
    return bool(_info(url).type.name == "Directory")


def written_at(url: str) -> float | None:
    """Seconds since 1970 by the server's clock, or None if there is no such object."""
    moment = _info(url).mtime
    return moment.timestamp() if moment else None


class Object(io.RawIOBase):
    """Each read is a request."""

    def __init__(self, url: str) -> None:
        self._url, self._position = url, 0
        self._stream = _ask(url, lambda store: store.open_input_file(_key(url)))
        self.size: int = self._stream.size()
        self.tag: bytes = self._stream.metadata()["ETag"]

    def read_at(self, count: int, offset: int) -> bytes:
        count = max(0, min(count, self.size - offset))

        def read(store: "S3FileSystem") -> bytes:
            try:
                return bytes(self._stream.read_at(count, offset))
            except OSError:
                # Arrow reports a refusal whose text is longer than `count` as a failure of the server.
                if store.open_input_file(_key(self._url)).metadata()["ETag"] != self.tag:
                    raise OSError(f"{self._url} was replaced while it was being read") from None
                raise

        return _ask(self._url, read) if count else b""

    def read(self, size: int | None = -1) -> bytes:
        data = self.read_at(self.size if size is None or size < 0 else size, self._position)
        self._position += len(data)
        return data

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position


def open_object(url: str) -> "pa.NativeFile":
    import pyarrow as pa

    return pa.PythonFile(Object(url), mode="r")


def get(url: str) -> bytes:
    return Object(url).read()


def put(url: str, data: bytes | memoryview) -> None:
    """An object appears whole or not at all."""

    def write(store: "S3FileSystem") -> None:
        with store.open_output_stream(_key(url), compression=None) as stream:
            stream.write(data)

    _ask(url, write)


def copy(source: str, target: str) -> None:
    """Within the server."""
    _ask(target, lambda store: store.copy_file(_key(source), _key(target)))


def delete(url: str) -> None:
    """If it exists."""
    with contextlib.suppress(FileNotFoundError):
        _ask(url, lambda store: store.delete_file(_key(url)))


def delete_under(prefix: str) -> None:
    """With the empty objects by which Arrow stands for folders."""
    if is_prefix(prefix):
        _ask(prefix, lambda store: store.delete_dir(_key(prefix)))


def _info(url: str) -> "pa.fs.FileInfo":
    return _ask(url, lambda store: store.get_file_info(_key(url)))


def _ask(url: str, request: Callable[["S3FileSystem"], T]) -> T:
    global has_answered
    settings = tuple(sorted(item for item in os.environ.items() if item[0].startswith("AWS_")))
    store, until = _connect(settings, os.getpid()), time.monotonic() + _patience_s.get(usual_patience_s)
    for attempt in itertools.count():
        try:
            answer, has_answered = request(store), True
            return answer
        except ValueError as error:
            raise InputError(f"{url}: a key cannot be used, as when it has '//' in it ({error})") from None
        except OSError as error:
            if not (_BUSY.search(str(error)) or (has_answered and _AWAY in str(error))):
                raise
            if time.monotonic() > until:
                raise Stalled(f"{url}: the server is busy or away ({error})") from None
        time.sleep(random.uniform(0.5, 1) * min(_LONGEST_PAUSE_S, 0.1 * 2 ** min(attempt, 8)))
    raise AssertionError


def _key(url: str) -> str:
    return url.removeprefix(SCHEME)


def _is_plain(url: str) -> bool:
    return not {"", ".", ".."} & set(_key(url).split("/"))


@functools.lru_cache(maxsize=1)
def _connect(settings: tuple[tuple[str, str], ...], _pid: int) -> "S3FileSystem":
    """A forked process must not share its parent's connections."""
    from pyarrow.fs import AwsDefaultS3RetryStrategy, S3FileSystem

    given = dict(settings)
    return S3FileSystem(
        endpoint_override=given.get("AWS_ENDPOINT_URL_S3") or given.get("AWS_ENDPOINT_URL"),
        region=given.get("AWS_REGION") or given.get("AWS_DEFAULT_REGION"),
        tls_ca_file_path=given.get("AWS_CA_BUNDLE") or None,
        retry_strategy=AwsDefaultS3RetryStrategy(2),
        connect_timeout=_SILENCE_S,
        request_timeout=_SILENCE_S,
    )
