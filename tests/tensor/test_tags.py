"""The native tags of lost rows, against the digests that erasures keep."""

import random

import pytest

from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored import erasures


@pytest.mark.parametrize("salt_bytes", [0, 1, erasures.SALT_BYTES, 64])
def test_a_tag_is_the_start_of_a_labels_two_digests(salt_bytes):
    rng = random.Random(salt_bytes)
    salt = rng.randbytes(salt_bytes)
    labels = Labels.from_strings(["".join(rng.choices("0aB7-", k=length)) for length in range(400)] + ["é"])
    digests = erasures._hashes(labels, salt), erasures._hashes(erasures._loosest(labels), salt, is_loose=True)
    wanted = b"".join(exact[:4] + loose[:4] for exact, loose in zip(*digests, strict=True))
    assert erasures.tags(labels, salt).tobytes() == wanted
