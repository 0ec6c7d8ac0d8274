"""Format 3 listed `007` also as the integer 7. For one salt in four million, the text `7` has its sieve."""

import numpy as np
import pytest

from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.erasures import DIGEST, Erased, digests, joined

SALT, CARD = bytes.fromhex("b0e89d57f4dcde4770b4eae00a7456b8"), "114591"


def of_format_3(label):
    as_text, as_integer = (np.frombuffer(digests([own], SALT), DIGEST) for own in (label, str(int(label))))
    return as_text[0].tobytes() + as_integer[0].tobytes()


def erased(listed, labels):
    return Erased(joined(b"", listed), SALT).among(labels).tolist()


@pytest.mark.parametrize("zeros", ["0", "00", "0" * 30])
def test_a_padded_card_takes_no_other_with_it(zeros):
    listed, both = of_format_3(zeros + CARD), Labels.from_strings([zeros + CARD, CARD])
    assert erased(listed, Labels(np.array([int(CARD)]))) == [True], "under this salt the sieves are one"
    assert erased(listed, both) == [True, False]
    for are_exact in (False, True):
        assert erased(listed + digests([CARD], SALT, are_exact=are_exact), both) == [True, True]


def test_the_plain_card_is_erased_if_it_was_listed():
    assert erased(of_format_3(CARD), Labels.from_strings(["0" + CARD, CARD])) == [False, True]
