"""Object storage, named as `s3://bucket/key`. botocore is imported only when some is used.

The endpoint, the region and the keys come from the usual `AWS_*` settings of whichever process asks. A URL
carries none of them, so a job cannot point a node at another server.

A request is repeated while the server is busy or away, and then fails as Stalled. Any other failure is an
OSError, as a disk's is.

An attempt that got no answer may still be carried out, at any later time. So `put` and `delete` are only for
keys that are written once. A key that is used again is written by an upload, which completes at most once
(`protocol.access.drafts`), and removed by `delete_if`.
"""

import base64
import contextlib
import errno
import functools
import hashlib
import io
import itertools
import os
import random
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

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
_BUSY = {
    *(408, 429, 500, 502, 503, 504, 509),
    *("RequestTimeout", "RequestTimeoutException", "PriorRequestNotComplete", "BadDigest"),
    *("ConditionalRequestConflict", "OperationAborted", "TransactionInProgressException"),
    *("SlowDown", "Throttling", "ThrottlingException", "ThrottledException", "EC2ThrottledException"),
    *("RequestThrottled", "RequestThrottledException", "TooManyRequestsException", "RequestLimitExceeded"),
    *("BandwidthLimitExceeded", "LimitExceededException", "ProvisionedThroughputExceededException"),
}
"""The statuses and codes after which botocore would try again, and S3's for two writes that meet."""
_BAD_KEYS = (400, 401, 403)
"""Amazon answers an expired token with 400, and a HEAD has no body that would say more."""
_ERRORS = {404: errno.ENOENT, 412: errno.ESTALE}
_MOST_UNWANTED_BYTES = 64 << 20
"""HTTP lets a server answer a request for a range with the whole object, which then comes for every read."""

usual_patience_s = STALL_TIMEOUT_S
"""A node's is endless: its job shows a read that takes long as a stall."""
has_answered = False
"""Until then, a client takes a server that stays away for a wrong setting."""
_FIRST_PATIENCE_S = 30.0
"""For a server that has never answered, and takes no connection. It may be restarting."""
_patience_s: ContextVar[float] = ContextVar("patience")
_checks: ContextVar[tuple[Callable[[], object], ...]] = ContextVar("checks", default=())
_heads: dict[str, Any] = {}
_refusing_digests: set[str] = set()
"""Buckets."""
_connecting: dict[int, threading.Lock] = {}
"""By process, since a fork may copy a lock that is held."""


class Rejected(OSError):
    """The server does not take the request as it stands, as when it has a header that is not implemented."""


@contextlib.contextmanager
def patience(seconds: float) -> Iterator[None]:
    token = _patience_s.set(seconds)
    try:
        yield
    finally:
        _patience_s.reset(token)


def patience_s() -> float:
    return _patience_s.get(usual_patience_s)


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


def sizes_under(prefix: str, is_meant: Callable[[str], bool] = bool) -> dict[str, int]:
    """Every object below the prefix, at any depth, but for those by which some programs stand for folders.

    One with an odd key is refused if it `is_meant`, with or without the odd parts, and otherwise left out.
    """
    sizes, bucket = {}, _split(prefix)[0]
    for each in _below(prefix):
        if not (url := f"{SCHEME}{bucket}/{each['Key']}").endswith("/"):
            if _is_plain(url):
                sizes[url] = each["Size"]
            elif is_meant(url) or is_meant(SCHEME + "/".join(filter(_is_plain, url.split("/")[2:]))):
                raise InputError(f"{url}: a key with '//', '.' or '..' in it cannot be used")
    return sizes


def is_object(url: str) -> bool:
    """Some servers answer a HEAD for a prefix as for an empty object, so a listing must bear that out."""
    try:
        if ask("head_object", url).get("ContentLength"):
            return True
    except FileNotFoundError:
        return False
    return any(each["Key"] == _split(url)[1] for each in _below(url.rpartition("/")[0], Delimiter="/"))


def is_prefix(url: str) -> bool:
    """Whether some object lies below it."""
    return any(_below(url))


def uploads_under(prefix: str) -> list[tuple[str, str]]:
    """The unfinished multipart uploads below the prefix: each one's name within it, and its id."""
    start, found, markers = f"{_split(prefix)[1]}/", [], dict[str, str]()
    while True:
        page = ask("list_multipart_uploads", prefix, Prefix=start, **markers)
        found += [(each["Key"].removeprefix(start), each["UploadId"]) for each in page.get("Uploads", ())]
        markers = {name: at for name in ("KeyMarker", "UploadIdMarker") if (at := page.get(f"Next{name}"))}
        if not (page.get("IsTruncated") and markers):
            return found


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
        pieces, end = [], min(offset + count, self.size)
        while offset < end:
            pieces.append(self._start_of(offset, end))
            offset += len(pieces[-1])
        return b"".join(pieces)

    def _start_of(self, start: int, end: int) -> bytes:
        """Some or all of the range. The answer says which bytes it holds, which need not be those."""
        answer = ask("get_object", self._url, Range=f"bytes={start}-{end - 1}")
        if answer["ETag"].encode() != self.tag:
            raise OSError(f"{self._url} was replaced while it was being read")
        if said := re.search(r"(\d+)-(\d+)", answer.get("ContentRange", "")):
            held = range(int(said[1]), int(said[2]) + 1)
        elif answer["ResponseMetadata"]["HTTPStatusCode"] == 206:
            held = range(start, end)
        else:
            held = range(self.size)
        if start not in held or len(answer["Body"]) != len(held):
            raise OSError(
                errno.EIO, "the server sent other bytes than the Range that was asked for", self._url
            )
        return bytes(answer["Body"][start - held.start : end - held.start])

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
    send("put_object", url, data)


def send(operation: str, url: str, data: bytes, **parameters: Any) -> Any:
    """With Content-MD5, for Object Lock, unless the bucket refuses it, as directory buckets do."""
    if (bucket := _split(url)[0]) not in _refusing_digests:
        digest = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        with contextlib.suppress(Rejected):
            return ask(operation, url, Body=data, ContentMD5=digest, **parameters)
    answer = ask(operation, url, Body=data, **parameters)
    _refusing_digests.add(bucket)
    return answer


def delete(url: str) -> None:
    """If it exists."""
    with contextlib.suppress(FileNotFoundError):
        ask("delete_object", url)


def delete_if(url: str, content: bytes) -> None:
    """If it holds this content, which no later object of that name may have."""
    with contextlib.suppress(FileNotFoundError):
        if (found := ask("get_object", url))["Body"] == content:
            _delete_tagged(url, found["ETag"])


def obeys_conditions(probe: str) -> bool:
    """Whether a delete removes an object if, and only if, its If-Match holds. It may leave `probe` behind."""
    tag = send("put_object", probe, b"probe")["ETag"]
    with contextlib.suppress(Rejected):
        _delete_tagged(probe, f'"{0:032d}"')
        if is_object(probe):
            _delete_tagged(probe, tag)
            return not is_object(probe)
    return False


def _delete_tagged(url: str, tag: str) -> None:
    try:
        ask("delete_object", url, IfMatch=tag)
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ESTALE):
            raise


def ask(operation: str, url: str, **parameters: Any) -> Any:
    """One of S3's operations, by botocore's name. The answer's body has been read."""
    global has_answered
    from botocore import exceptions, httpsession

    (bucket, key), left_s, counted_at = _split(url), patience_s(), time.monotonic()
    parameters |= {"Bucket": bucket} if "Prefix" in parameters else {"Bucket": bucket, "Key": key}
    has_new_keys = False
    for attempt in itertools.count():
        try:
            answer, has_answered = getattr(_client(), operation)(**parameters), True
            answer |= {"Body": _body(answer, url, "Range" in parameters)} if "Body" in answer else {}
            if not _is_cut(operation, answer):
                return answer
            trouble = "its answer ended within the headers"
        except exceptions.ClientError as error:
            status, trouble = error.response["ResponseMetadata"]["HTTPStatusCode"], str(error)
            code, has_answered = error.response["Error"].get("Code"), True
            if code == "NoSuchUpload":  # botocore gives 500 to any error within a completion's answer of 200.
                status = 404
            if _BUSY.isdisjoint((status, code)):
                if status not in _BAD_KEYS or has_new_keys:
                    kind = Rejected if status in (400, 501) else OSError
                    raise kind(_ERRORS.get(status, errno.EIO), trouble, url) from None
                _connect.cache_clear()  # There may be keys by now, or newer ones.
                has_new_keys = True
                continue
        except (
            exceptions.ConnectionError,
            exceptions.HTTPClientError,
            exceptions.IncompleteReadError,
            httpsession.URLLib3SSLError,  # Within a body, botocore does not translate it.
        ) as error:
            trouble = str(error)
            if attempt and not has_answered and _is_a_wrong_setting(error, left_s):
                raise OSError(errno.EIO, trouble, url) from None
        except (exceptions.BotoCoreError, ValueError) as error:
            raise OSError(errno.EIO, str(error), url) from None
        left_s -= min(time.monotonic() - counted_at, _LONGEST_ATTEMPT_S)
        counted_at = time.monotonic()
        if attempt and left_s < 0:
            raise Stalled(f"{url}: the server is busy or away ({trouble})")
        time.sleep(random.uniform(0.5, 1) * min(_LONGEST_PAUSE_S, 0.1 * 2 ** min(attempt, 8)))
        _check()


def _is_cut(operation: str, answer: Any) -> bool:
    """Python's HTTP client takes a connection's end for that of the headers, and then finds an empty body."""
    if operation not in ("head_object", "get_object"):
        return operation.startswith(("list_", "create_", "upload_")) and len(answer) == 1
    if answer.get("Body") or "transfer-encoding" in answer["ResponseMetadata"]["HTTPHeaders"]:
        return False
    return "ContentLength" not in answer or bool(answer["ContentLength"] and "ETag" not in answer)


def _is_a_wrong_setting(error: Exception, left_s: float) -> bool:
    """A server that takes connections and drops them is there, so that is an outage."""
    from botocore import exceptions

    if isinstance(error, exceptions.ConnectionClosedError | exceptions.ReadTimeoutError):
        return False
    return isinstance(error, exceptions.SSLError) or left_s < max(
        _LONGEST_PAUSE_S, patience_s() - _FIRST_PATIENCE_S
    )


def _body(answer: Any, url: str, is_ranged: bool) -> bytes:
    is_whole = answer["ResponseMetadata"]["HTTPStatusCode"] != 206 and "ContentRange" not in answer
    if is_ranged and is_whole and answer.get("ContentLength", 0) > _MOST_UNWANTED_BYTES:
        answer["Body"].close()
        remedy = "use a server or proxy that passes it on, or copy the object to a disk"
        raise OSError(
            errno.EIO, f"the server ignores Range, and sends all of it for each read; {remedy}", url
        )
    return bytes(answer["Body"].read())


def _check() -> None:
    """A check may make requests of its own. If the server is too busy for those, it has no objection."""
    checks, token = _checks.get(), _checks.set(())
    try:
        for check in reversed(checks):
            with contextlib.suppress(Stalled), patience(0):
                check()
    finally:
        _checks.reset(token)


def _below(prefix: str, **parameters: Any) -> Iterator[Any]:
    """Any page may be empty. Pages are of the full size, since some servers end a listing at a short one.

    A directory bucket lists only prefixes that end in a slash, and in no order.
    """
    key = _split(prefix)[1]
    while True:
        page = ask("list_objects_v2", prefix, Prefix=key and f"{key}/", **parameters)
        yield from page.get("Contents", ())
        if not page.get("IsTruncated"):
            return
        parameters["ContinuationToken"] = page["NextContinuationToken"]


def _split(url: str) -> tuple[str, str]:
    return url.removeprefix(SCHEME).partition("/")[::2]


def _is_plain(url: str) -> bool:
    return not {"", ".", ".."} & set(url.removeprefix(SCHEME).split("/"))


class Server(NamedTuple):
    endpoint: str
    region: str
    key_id: str | None = None
    secret: str | None = None
    token: str | None = None


def server() -> Server:
    """What this process's settings come to, so that another library asks the same server in the same name."""
    import botocore.session

    meta, keys = _client().meta, botocore.session.Session().get_credentials()
    region = "us-east-1" if meta.region_name in (None, "aws-global") else meta.region_name
    return Server(meta.endpoint_url, region, *(keys.get_frozen_credentials()[:3] if keys else ()))


def authorities() -> str | None:
    """The file of certificates that this process's settings trust, if they name one."""
    import botocore.session

    return botocore.session.Session().get_config_variable("ca_bundle") or None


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
