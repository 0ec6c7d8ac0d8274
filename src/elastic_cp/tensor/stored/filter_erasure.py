"""Takes the hashes of erased labels out of a dataset's filters, where they have no salt.

The dataset keeps a salted digest of each, so that an add can still repeat the list as it first gave it.
"""

import base64
import hashlib
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.source import InputOptions

_BYTES = 8
_MOST_DIGITS = 24


def digests(erased: Mapping[str, Sequence[str]], stored: InputOptions, salt: bytes) -> str:
    """Of the hashes that the dataset's lists have of these labels, which are by column."""
    by_column, found = {name.lower(): labels for name, labels in erased.items()}, set[bytes]()
    for name, listed in (*stored.leave_out, *((own.name, own.listed) for own in stored.where)):
        if not (listed and (labels := by_column.get(name.lower()))):
            continue
        texts = list(
            labels if stored.exact_labels else {own for label in labels for own in _spellings(label)}
        )
        named = [texts[at] for at in left_out.among(text_array(texts), listed).nonzero()[0].tolist()]
        hashes = _split(left_out.packed(named)) if named else []
        found.update(_digest(name, own, salt) for own in {*hashes}.intersection(_split(listed)))
    return _joined(sorted(found))


def united(one: str, other: str) -> str:
    return _joined(sorted({*_split(one), *_split(other)}))


def without(options: InputOptions, unlisted: str, salt: bytes) -> InputOptions:
    """A list that is left with no label goes, unless it names the rows to keep."""
    if not (gone := {*_split(unlisted)}):
        return options

    def rest(name: str, listed: str | None) -> str:
        return _joined([own for own in _split(listed or "") if _digest(name, own, salt) not in gone])

    filters = (replace(own, listed=rest(own.name, own.listed)) for own in options.where)
    return replace(
        options,
        leave_out=tuple((name, left) for name, listed in options.leave_out if (left := rest(name, listed))),
        where=tuple(own for own in filters if own.listed or own.keeps),
    )


def _spellings(label: str) -> set[str]:
    """An add refuses these once the label is erased, so no list needs them."""
    padded = (label.lstrip("0").zfill(width) for width in range(_MOST_DIGITS * label.isdecimal()))
    return {label, label.lower(), label.upper(), *padded}


def _digest(column: str, hashed: bytes, salt: bytes) -> bytes:
    return hashlib.blake2b(hashed + column.lower().encode(), digest_size=_BYTES, key=salt).digest()


def _split(packed: str) -> list[bytes]:
    data = base64.b64decode(packed)
    return [data[start : start + _BYTES] for start in range(0, len(data), _BYTES)]


def _joined(parts: Sequence[bytes]) -> str:
    return base64.b64encode(b"".join(parts)).decode()
