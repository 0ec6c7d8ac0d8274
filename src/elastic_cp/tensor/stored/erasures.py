"""Labels that a dataset must never hold again. It keeps only salted digests of them.

A digest is a sieve, which spares nearly all labels the rest, and BLAKE2b of the label keyed by the salt.
"""

import hashlib
import re
import uuid
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.labels import Labels
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.spellings import as_read, without_comma_and_zeros, without_idle_zeros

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


def _sieves(labels: Labels, salt: bytes) -> Array:
    salted = labels.hashes() ^ np.uint64(int.from_bytes(salt[:8]))
    return np.asarray(Labels(salted.view(np.int64)).hashes() >> (64 - _SIEVE_BITS)).view(np.int64)


def _hashes(labels: Labels, salt: bytes) -> list[bytes]:
    return [hashlib.blake2b(str(own).encode(), digest_size=16, key=salt).digest() for own in labels.to_list()]
