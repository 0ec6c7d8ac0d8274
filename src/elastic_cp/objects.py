"""Object storage, named as `s3://bucket/key`. Arrow is imported only when some is used.

The endpoint, the region and the keys come from the usual `AWS_*` settings of whichever process asks. A URL
carries none of them, so a job cannot point a node at another server. Failures are OSErrors, as a disk's are.
"""

import functools
import os
from typing import TYPE_CHECKING

from elastic_cp.errors import InputError, require_local

if TYPE_CHECKING:
    import pyarrow as pa
    from pyarrow.fs import S3FileSystem

SCHEME = "s3://"
OPEN = "open"
"""Nodes write under an export's hidden prefix only while it has an object of this name."""
REQUESTS_AT_ONCE = 16
_ATTEMPTS = 5
_PATIENCE_S = 20.0
"""For a connection, or a transfer that has stopped."""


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

    found = _store().get_file_info(FileSelector(_key(prefix), allow_not_found=True, recursive=True))
    return {SCHEME + info.path: info.size for info in found if info.is_file}


def is_object(url: str) -> bool:
    return bool(_store().get_file_info(_key(url)).is_file)


def is_prefix(url: str) -> bool:
    """Whether some object lies below it. A bucket counts also when it is empty."""
    return bool(_store().get_file_info(_key(url)).type.name == "Directory")


def written_at(url: str) -> float | None:
    """Seconds since 1970 by the server's clock, or None if there is no such object."""
    time = _store().get_file_info(_key(url)).mtime
    return time.timestamp() if time else None


def open_object(url: str) -> "pa.NativeFile":
    """Each read is a request."""
    return _store().open_input_file(_key(url))


def get(url: str) -> bytes:
    with open_object(url) as stream:
        return bytes(stream.read())


def put(url: str, data: bytes | memoryview) -> None:
    """An object appears whole or not at all."""
    with _store().open_output_stream(_key(url), compression=None) as stream:
        stream.write(data)


def copy(source: str, target: str) -> None:
    """Within the server."""
    _store().copy_file(_key(source), _key(target))


def delete(url: str) -> None:
    _store().delete_file(_key(url))


def delete_under(prefix: str) -> None:
    """With the empty objects by which Arrow stands for folders."""
    if is_prefix(prefix):
        _store().delete_dir(_key(prefix))


def _key(url: str) -> str:
    return url.removeprefix(SCHEME)


def _is_plain(url: str) -> bool:
    return not {"", ".", ".."} & set(_key(url).split("/"))


def _store() -> "S3FileSystem":
    return _connect(tuple(sorted(item for item in os.environ.items() if item[0].startswith("AWS_"))))


@functools.lru_cache(maxsize=1)
def _connect(settings: tuple[tuple[str, str], ...]) -> "S3FileSystem":
    from pyarrow.fs import AwsStandardS3RetryStrategy, S3FileSystem

    given = dict(settings)
    return S3FileSystem(
        endpoint_override=given.get("AWS_ENDPOINT_URL_S3") or given.get("AWS_ENDPOINT_URL"),
        region=given.get("AWS_REGION") or given.get("AWS_DEFAULT_REGION"),
        retry_strategy=AwsStandardS3RetryStrategy(_ATTEMPTS),
        connect_timeout=_PATIENCE_S,
        request_timeout=_PATIENCE_S,
    )
