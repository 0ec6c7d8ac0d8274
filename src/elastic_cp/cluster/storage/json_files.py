"""JSON files that carry a format number."""

from pathlib import Path
from typing import TypeVar

import msgspec

from elastic_cp.errors import InputError

T = TypeVar("T")


class Damaged(InputError):
    """Unlike a file of another format, it holds nothing that any release can read."""


class _Stamp(msgspec.Struct):
    format: int


def read(path: Path, kind: type[T], known_format: int, complaint: str = "is damaged") -> T:
    """The number is checked first, because another format may have other fields. May raise OSError.

    `kind` must also fit the earlier formats.
    """
    text = path.read_bytes()
    try:
        found = msgspec.json.decode(text, type=_Stamp).format
        if not 1 <= found <= known_format:
            raise InputError(f"{path} has format {found}, and this release reads format {known_format}")
        return msgspec.json.decode(text, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{path} {complaint}: {error}") from error


def encode(value: object) -> bytes:
    """Indented, for people to read."""
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"
