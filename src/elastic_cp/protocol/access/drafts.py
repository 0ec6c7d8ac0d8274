"""Objects of a result that are written, and cannot be seen yet. Imports nothing heavy.

Each is a multipart upload to its final key, which only the export's client completes. So the bucket never
holds a second copy, and a request that lands late changes nothing: an upload completes once, and not at all
after it was aborted.

The export's hidden prefix, directly under the result's, holds a note of each upload. A writer makes its note
and then looks for the opening. Whoever stops the export deletes the opening and then looks for the notes. So
one of the two aborts the upload. One whose writer died before its note is empty, and is found by a listing.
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
WHOLE = ".whole"
"""Ends the name of a part's second note, which has its tags."""
PART = re.compile(r"(?P<stem>part-\d{6})(-(?P<series>[0-9a-f]{16}))?\.parquet")
_PIECE_BYTES = 64 << 20


class Opening(msgspec.Struct, frozen=True):
    series: str
    """Random. It ends the name of each part, so that no part's key is ever used again."""
    folder: bytes
    """The `scratch.whereabouts` of the client's working folder."""


class Draft(msgspec.Struct, frozen=True):
    name: str
    """Within the result."""
    upload: str
    tags: tuple[str, ...] = ()
    """Of its pieces, once all are there."""

    def complete(self, url: str, content: bytes | None = None) -> None:
        """`content` is needed if the name may also be another export's."""
        pieces = {"Parts": [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(self.tags, 1)]}
        target = f"{url}/{self.name}"
        try:
            objects.ask("complete_multipart_upload", target, UploadId=self.upload, MultipartUpload=pieces)
        except FileNotFoundError:
            if not objects.is_object(target) or (content is not None and objects.get(target) != content):
                raise  # Otherwise the answer to an earlier attempt was lost.

    def abort(self, url: str) -> None:
        """Afterwards it cannot be completed."""
        target = f"{url}/{self.name}"
        with contextlib.suppress(FileNotFoundError):  # It has ended already.
            try:
                objects.ask("abort_multipart_upload", target, UploadId=self.upload)
            except FileNotFoundError:
                raise
            except OSError:  # Keys that may not abort can still spoil it.
                objects.send("upload_part", target, b"aborted", UploadId=self.upload, PartNumber=1)

    def filled(self, url: str, data: bytes) -> "Draft":
        target, tags = f"{url}/{self.name}", []
        for number, start in enumerate(range(0, len(data) or 1, _PIECE_BYTES), 1):
            piece = data[start : start + _PIECE_BYTES]
            answer = objects.send("upload_part", target, piece, UploadId=self.upload, PartNumber=number)
            tags.append(answer["ETag"])
        return Draft(self.name, self.upload, tuple(tags))


def begin(url: str, name: str) -> Draft:
    if not objects.is_within(target := f"{url}/{name}", url):
        raise InputError(f"{name} is outside the result")
    return Draft(name, objects.ask("create_multipart_upload", target)["UploadId"])


def open_once(hidden: str, what: Opening) -> None:
    """By a draft too, since a plain PUT that landed late would open an export that is over."""
    (url, _, name), data = hidden.rpartition("/"), msgspec.json.encode(what)
    draft = begin(url, f"{name}/{OPEN}")
    objects.put(note := f"{hidden}/{NOTES}/{secrets.token_hex(8)}", msgspec.json.encode(draft))
    with objects.repeating_while(lambda: read(note)):
        draft.filled(url, data).complete(url, data)
    with contextlib.suppress(OSError):  # It goes with the hidden prefix otherwise.
        objects.delete(note)


def opening(hidden: str) -> Opening:
    """Raises FileNotFoundError if the export is over, or this process's settings lead to another server."""
    return msgspec.json.decode(objects.get(f"{hidden}/{OPEN}"), type=Opening)


def in_series(name: str, series: str) -> str:
    """The name under which a file is stored."""
    folder, slash, last = name.rpartition("/")
    return f"{folder}{slash}{part['stem']}-{series}.parquet" if (part := PART.fullmatch(last)) else name


def write(hidden: str, name: str, data: bytes) -> None:
    """A part, which the client finds by its second note."""
    draft = prepare(hidden, in_series(name, opening(hidden).series), data)
    _note(hidden, draft, WHOLE)


def prepare(hidden: str, name: str, data: bytes) -> Draft:
    """The note comes before any row is sent, so that the rows of a writer that dies are found and deleted."""
    url = hidden.rpartition("/")[0]
    with objects.repeating_while(lambda: opening(hidden)):
        draft = begin(url, name)
    _note(hidden, draft)
    with objects.repeating_while(lambda: opening(hidden)):
        return draft.filled(url, data)


def _note(hidden: str, draft: Draft, ending: str = "") -> None:
    objects.put(note := f"{hidden}/{NOTES}/{secrets.token_hex(8)}{ending}", msgspec.json.encode(draft))
    try:
        opening(hidden)
    except FileNotFoundError:
        draft.abort(hidden.rpartition("/")[0])
        objects.delete(note)
        raise


def read(note: str) -> Draft:
    return msgspec.json.decode(objects.get(note), type=Draft)
