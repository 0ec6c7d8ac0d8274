"""Object storage, named as `s3://bucket/key`. botocore is imported only when some is used.

The endpoint, the region and the keys come from the usual `AWS_*` settings of whichever process asks. A URL
carries none of them, so a job cannot point a node at another server.

A request is repeated while the server is busy or away, and then fails as Stalled. Any other failure is an
OSError, as a disk's is.

An attempt that got no answer may still be carried out, at any later time. So `put` and `delete` are only for
keys that are written once. A key that is used again is written by an upload, which completes at most once
(`protocol.access.drafts`), and removed by `delete_if`.
"""

import contextlib
import errno
import functools
import io
import itertools
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import TYPE_CHECKING, Any

from elastic_cp.errors import STALL_TIMEOUT_S, InputError, Stalled, require_local

if TYPE_CHECKING:
    import pyarrow as pa

SCHEME = "s3://"
REQUESTS_AT_ONCE = 16
_SILENCE_S = 20.0
"""For a connection, or a transfer that has stopped."""
_LONGEST_PAUSE_S = 4.0
_LONGEST_ATTEMPT_S = 2 * _SILENCE_S + _LONGEST_PAUSE_S
"""Any more went to a transfer that was moving, or this process was suspended."""
_BUSY = (408, 429, 500, 502, 503, 504, "RequestTimeout", "ConditionalRequestConflict")
_BAD_KEYS = (400, 401, 403)
"""Amazon answers an expired token with 400, and a HEAD has no body that would say more."""
_ERRORS = {404: errno.ENOENT, 412: errno.ESTALE, 501: errno.ENOSYS}

usual_patience_s = STALL_TIMEOUT_S
"""A node's is endless: its job shows a read that takes long as a stall."""
has_answered = False
"""Until then, a client takes a server that is away for a wrong setting."""
_patience_s: ContextVar[float] = ContextVar("patience")
_checks: ContextVar[tuple[Callable[[], object], ...]] = ContextVar("checks", default=())
_heads: dict[str, Any] = {}
_connecting: dict[int, threading.Lock] = {}
"""By process, since a fork may copy a lock that is held."""


@contextlib.contextmanager
def patience(seconds: float) -> Iterator[None]:
    token = _patience_s.set(seconds)
    try:
        yield
    finally:
        _patience_s.reset(token)


@contextlib.contextmanager
def repeating_while(check: Callable[[], object]) -> Iterator[None]:
    """Meanwhile `check` runs before each repetition, and raises if the request is no longer wanted."""
    token = _checks.set((*_checks.get(), check))
    try:
        yield
    finally:
        _checks.reset(token)


def is_url(path: str | os.PathLike[str]) -> bool:
    return os.fspath(path).startswith(SCHEME)


def absolute(path: str | os.PathLike[str]) -> str:
    """A local path made absolute, or a URL without a slash at its end."""
    if not is_url(path):
        require_local(path)
        whole = Path()
        for name in Path(path).absolute().parts:
            # As for the system, `..` after a link leads to the parent of the link's target.
            whole = Path(os.path.realpath(whole)) if name == ".." and os.path.islink(whole) else whole
            whole = whole.parent if name == ".." else whole / name
        return str(whole)
    url = SCHEME + os.fspath(path).removeprefix(SCHEME).rstrip("/")
    if not _is_plain(url) or not _split(url)[0].translate(dict.fromkeys(b"-._")).isalnum():
        raise InputError(f"{os.fspath(path)}: write s3://bucket/prefix, without '//', '.' or '..' in it")
    return url


def is_within(url: str, prefix: str) -> bool:
    """Some servers resolve `..`, so a key that has it is within nothing."""
    return _is_plain(url) and f"{url}/".startswith(f"{prefix.rstrip('/')}/")


def sizes_under(prefix: str) -> dict[str, int]:
    """Every object below the prefix, at any depth, but for those by which some programs stand for folders."""
    sizes, bucket = {}, _split(prefix)[0]
    for each in _below(prefix):
        if not (url := f"{SCHEME}{bucket}/{each['Key']}").endswith("/"):
            if not _is_plain(url):
                raise InputError(f"{url}: a key with '//', '.' or '..' in it cannot be used")
            sizes[url] = each["Size"]
    return sizes


def is_object(url: str) -> bool:
    """By a listing, since some servers answer a HEAD for a prefix that once had objects."""
    key = _split(url)[1]
    return any(each["Key"] == key for each in _listed(url, Prefix=key, Delimiter="/"))


def is_prefix(url: str) -> bool:
    """Whether some object lies below it."""
    return any(_below(url))


def written_at(url: str) -> float | None:
    """Seconds since 1970 by the server's clock, or None if there is no such object."""
    try:
        return float(ask("head_object", url)["LastModified"].timestamp())
    except FileNotFoundError:
        return None


class Object(io.RawIOBase):
    """Each read is a request."""

    def __init__(self, url: str) -> None:
        self._url, self._position, head = url, 0, _heads.get(url) or ask("head_object", url)
        self.size: int = head["ContentLength"]
        self.tag: bytes = head["ETag"].encode()

    def read_at(self, count: int, offset: int) -> bytes:
        if (end := min(offset + count, self.size)) <= offset:
            return b""
        answer = ask("get_object", self._url, Range=f"bytes={offset}-{end - 1}")
        if answer["ETag"].encode() != self.tag:
            raise OSError(f"{self._url} was replaced while it was being read")
        return bytes(answer["Body"])

    def read(self, size: int | None = -1) -> bytes:
        data = self.read_at(self.size if size is None or size < 0 else size, self._position)
        self._position += len(data)
        return data

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position


@contextlib.contextmanager
def held(path: str) -> Iterator[None]:
    """Meanwhile, opening the object costs no request. Each read still notices a replacement."""
    if is_url(path):
        _heads[path] = ask("head_object", path)
    try:
        yield
    finally:
        _heads.pop(path, None)


def open_object(url: str) -> "pa.NativeFile":
    import pyarrow as pa

    return pa.PythonFile(Object(url), mode="r")


def get(url: str) -> bytes:
    return bytes(ask("get_object", url)["Body"])


def put(url: str, data: bytes) -> None:
    """An object appears whole or not at all."""
    ask("put_object", url, Body=data)


def delete(url: str) -> None:
    """If it exists."""
    with contextlib.suppress(FileNotFoundError):
        ask("delete_object", url)


def delete_if(url: str, content: bytes) -> None:
    """If it holds this content, which no later object of that name may have."""
    try:
        if (found := ask("get_object", url))["Body"] == content:
            ask("delete_object", url, IfMatch=found["ETag"])
    except OSError as error:
        if error.errno == errno.ENOSYS:  # The server knows no conditions.
            delete(url)
        elif error.errno not in (errno.ENOENT, errno.ESTALE):
            raise


def ask(operation: str, url: str, **parameters: Any) -> Any:
    """One of S3's operations, by botocore's name. The answer's body has been read."""
    global has_answered
    from botocore import exceptions

    (bucket, key), left_s, counted_at = _split(url), _patience_s.get(usual_patience_s), time.monotonic()
    parameters |= {"Bucket": bucket} if "Prefix" in parameters else {"Bucket": bucket, "Key": key}
    has_new_keys = False
    for attempt in itertools.count():
        try:
            answer, has_answered = getattr(_client(), operation)(**parameters), True
            return answer | {"Body": answer["Body"].read()} if "Body" in answer else answer
        except exceptions.ClientError as error:
            status, trouble = error.response["ResponseMetadata"]["HTTPStatusCode"], str(error)
            has_answered = True
            if status not in _BUSY and error.response["Error"].get("Code") not in _BUSY:
                if status not in _BAD_KEYS or has_new_keys:
                    raise OSError(_ERRORS.get(status, errno.EIO), trouble, url) from None
                _connect.cache_clear()  # There may be keys by now, or newer ones.
                has_new_keys = True
                continue
        except (
            exceptions.ConnectionError,
            exceptions.HTTPClientError,
            exceptions.IncompleteReadError,
        ) as error:
            trouble = str(error)
            if attempt and not has_answered:
                raise OSError(errno.EIO, trouble, url) from None
        except (exceptions.BotoCoreError, ValueError) as error:
            raise OSError(errno.EIO, str(error), url) from None
        left_s -= min(time.monotonic() - counted_at, _LONGEST_ATTEMPT_S)
        counted_at = time.monotonic()
        if attempt and left_s < 0:
            raise Stalled(f"{url}: the server is busy or away ({trouble})")
        time.sleep(random.uniform(0.5, 1) * min(_LONGEST_PAUSE_S, 0.1 * 2 ** min(attempt, 8)))
        _check()


def _check() -> None:
    """A check may make requests of its own. If the server is too busy for those, it has no objection."""
    checks, token = _checks.get(), _checks.set(())
    try:
        for check in reversed(checks):
            with contextlib.suppress(Stalled), patience(0):
                check()
    finally:
        _checks.reset(token)


def _below(prefix: str) -> Iterator[Any]:
    key = _split(prefix)[1]
    return _listed(prefix, Prefix=key and f"{key}/")


def _listed(url: str, **parameters: Any) -> Iterator[Any]:
    """Any page may be empty. Pages are of the full size, since some servers end a listing at a short one."""
    while True:
        page = ask("list_objects_v2", url, **parameters)
        yield from page.get("Contents", ())
        if not page.get("IsTruncated"):
            return
        parameters["ContinuationToken"] = page["NextContinuationToken"]


def _split(url: str) -> tuple[str, str]:
    return url.removeprefix(SCHEME).partition("/")[::2]


def _is_plain(url: str) -> bool:
    return not {"", ".", ".."} & set(url.removeprefix(SCHEME).split("/"))


def _client() -> Any:
    """A forked process must not share its parent's connections."""
    settings = tuple((name, os.environ[name]) for name in os.environ if name.startswith("AWS_"))
    with _connecting.setdefault(os.getpid(), threading.Lock()):
        return _connect(os.getpid(), settings)


@functools.lru_cache(maxsize=1)
def _connect(_pid: int, _settings: object) -> Any:
    import botocore.config
    import botocore.session

    session = botocore.session.Session()
    config = botocore.config.Config(
        signature_version=None if session.get_credentials() else botocore.UNSIGNED,
        retries={"total_max_attempts": 1},
        connect_timeout=_SILENCE_S,
        read_timeout=_SILENCE_S,
        max_pool_connections=REQUESTS_AT_ONCE,
        # Many servers other than Amazon's refuse the newer checksums.
        request_checksum_calculation="when_required",
        response_checksum_validation="when_required",
    )
    return session.create_client("s3", os.environ.get("AWS_REGION") or None, config=config)
