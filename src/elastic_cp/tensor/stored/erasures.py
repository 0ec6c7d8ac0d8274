"""Labels that a dataset must never hold again. It keeps only salted digests of them.

A digest is a sieve, which spares nearly all labels the rest, and BLAKE2b of the label keyed by the salt.
"""

import hashlib
import re
import uuid
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.spellings import as_read, without_comma_and_zeros, without_idle_zeros
from elastic_cp.tensor.source import InputOptions, Mode, Schema

SALT_BYTES = 16
DIGEST = np.dtype([("sieve", "<u4"), ("hash", "V16")])
_SIEVE_BITS = 22
_UUID = re.compile(r"(?i)[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")


def digests(labels: Sequence[str], salt: bytes, options: InputOptions | None = None) -> bytes:
    """Each label counts as it is written, as readers with these options would spell it, and as an integer."""
    texts = set(labels)
    if not (options and options.exact_labels):
        texts.update(without_comma_and_zeros(as_read(text_array(labels))).to_pylist())
        ids = [uuid.UUID(text) for text in texts if _UUID.fullmatch(text)]
        texts.update(
            case(form) for own in ids for form in (str(own), own.hex) for case in (str.lower, str.upper)
        )
    if options and options.strip_zeros:
        texts.update(without_idle_zeros(text_array(sorted(texts))).to_pylist())
    numbers = {int(text) for text in texts if re.fullmatch("-?0*[0-9]{1,19}", text)}
    integers = np.array([number for number in numbers if -(2**63) <= number < 2**63], np.int64)
    forms = Labels.from_strings(sorted(texts)), Labels(integers)
    found = [
        pair for own in forms for pair in zip(_sieves(own, salt).tolist(), _hashes(own, salt), strict=True)
    ]
    return joined(np.array(found, DIGEST).tobytes())


def joined(*lists: bytes) -> bytes:
    """Sorted, so that their order tells nothing."""
    return np.unique(np.frombuffer(b"".join(lists), f"V{DIGEST.itemsize}")).tobytes()


class Erased:
    def __init__(self, listed: bytes, salt: bytes) -> None:
        table, self._salt = np.frombuffer(listed, DIGEST), salt
        self._hashes = set(table["hash"].tolist())
        self._passes = np.zeros(1 << _SIEVE_BITS, np.bool_)
        self._passes[table["sieve"]] = True

    def among(self, labels: Labels) -> Array:
        """A truth for each label."""
        found = self._passes[_sieves(labels, self._salt)]
        if len(passed := np.flatnonzero(found)):
            found[passed] = [own in self._hashes for own in _hashes(labels.take(passed), self._salt)]
        return np.asarray(found)

    def has(self, label: str) -> bool:
        """As text or as an integer."""
        return _hash(label, self._salt) in self._hashes


def forgotten(described: Schema, erased: Mapping[str, bytes], salt: bytes) -> Schema:
    """What a file said, without the erased among the labels that it gave as evidence."""
    by_column = {name.lower(): Erased(listed, salt) for name, listed in erased.items()}

    def cleared(mode: Mode) -> Mode:
        if not (own := mode.evidence) or not (gone := by_column.get(mode.source.lower())):
            return mode

        def others(labels: Sequence[str]) -> tuple[str, ...]:
            return tuple(label for label in labels if not gone.has(label))

        spelled = others([label for _, label in own.meanings])
        own = replace(
            own,
            digits=own.digits
            and replace(own.digits, padded=others(own.digits.padded), plain=others(own.digits.plain)),
            fractions=others(own.fractions),
            meanings=tuple(pair for pair in own.meanings if pair[1] in spelled),
            unrepeated=None,
        )
        return replace(mode, evidence=own)

    parts = {part: tuple(map(cleared, getattr(described, part))) for part in ("modes", "key", "filters")}
    return replace(described, **parts)


def _sieves(labels: Labels, salt: bytes) -> Array:
    salted = labels.hashes() ^ np.uint64(int.from_bytes(salt[:8]))
    return np.asarray(Labels(salted.view(np.int64)).hashes() >> (64 - _SIEVE_BITS)).view(np.int64)


def _hashes(labels: Labels, salt: bytes) -> list[bytes]:
    return [_hash(str(own), salt) for own in labels.to_list()]


def _hash(label: str, salt: bytes) -> bytes:
    return hashlib.blake2b(label.encode(), digest_size=16, key=salt).digest()
