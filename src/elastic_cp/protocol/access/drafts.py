"""Parts of a result in object storage that are written, and cannot be seen yet. Imports nothing heavy.

Each is a multipart upload to its final key, which only the export's client completes. So the bucket never
holds a second copy, and a node that wakes from a pause changes nothing. The export's hidden prefix, directly
under the result's, holds a note of each upload.
"""

import contextlib
import re
import secrets

import msgspec

from elastic_cp import objects
from elastic_cp.errors import InputError

OPEN = "open"
"""Parts are taken only while the hidden prefix has an `Opening` of this name."""
NOTES = "drafts"
SERIES = re.compile(r"(?<=/part-)\d(?=\d{5}\.parquet$)")
"""The first digit of a part's number. A replacement takes another, so that both results fit side by side."""
_PIECE_BYTES = 64 << 20


class Opening(msgspec.Struct, frozen=True):
    series: str
    folder: bytes
    """The `scratch.whereabouts` of the client's working folder."""


class Draft(msgspec.Struct, frozen=True):
    name: str
    """Within the result."""
    upload: str
    tags: tuple[str, ...] = ()
    """Of its pieces, once all are there."""

    def complete(self, url: str) -> None:
        """There must be no such object yet."""
        pieces = {"Parts": [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(self.tags, 1)]}
        target = f"{url}/{self.name}"
        try:
            objects.ask("complete_multipart_upload", target, UploadId=self.upload, MultipartUpload=pieces)
        except FileNotFoundError:
            if not objects.is_object(target):  # Otherwise the answer to an earlier attempt was lost.
                raise

    def abort(self, url: str) -> None:
        with contextlib.suppress(OSError):  # It has ended already, or the keys may not.
            objects.ask("abort_multipart_upload", f"{url}/{self.name}", UploadId=self.upload)


def write(hidden: str, name: str, data: bytes) -> None:
    """Raises OSError if the export is over, or this process's settings lead to another server."""
    url, note = hidden.rpartition("/")[0], f"{hidden}/{NOTES}/{secrets.token_hex(8)}"
    name = SERIES.sub(msgspec.json.decode(objects.get(f"{hidden}/{OPEN}"), type=Opening).series, name)
    if not objects.is_within(target := f"{url}/{name}", url):
        raise InputError(f"{name} is outside the result")
    upload, tags = objects.ask("create_multipart_upload", target)["UploadId"], []
    # Before any row is sent, so that the rows of a writer that dies are found and deleted.
    objects.put(note, msgspec.json.encode(Draft(name, upload)))
    for number, start in enumerate(range(0, len(data) or 1, _PIECE_BYTES), 1):
        piece = data[start : start + _PIECE_BYTES]
        tags.append(
            objects.ask("upload_part", target, UploadId=upload, PartNumber=number, Body=piece)["ETag"]
        )
    objects.put(note, msgspec.json.encode(Draft(name, upload, tuple(tags))))


def read(note: str) -> Draft:
    return msgspec.json.decode(objects.get(note), type=Draft)
