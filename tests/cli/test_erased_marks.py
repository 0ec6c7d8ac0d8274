"""An id that a list writes with other marks is erased or refused, and never counted as absent."""

import base64
import itertools
import random
import uuid

import pyarrow as pa
import pytest

from elastic_cp import InputError, erase
from elastic_cp.client.lists import MOST_LISTED
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import InputOptions, Mode
from elastic_cp.tensor.stored import erasures
from tests.cli.test_erased_spellings import add, dataset  # noqa: F401
from tests.client.handmade import even_matrices, write_result
from tests.tensor.reading_support import save

SALT = bytes(range(erasures.SALT_BYTES))
CASES = [
    *((123456780001, own, "erased") for own in ("1234 5678 0001", "1234-5678-0001", "123,456,780,001")),
    *((700001, own, "erased") for own in ("700,001.00", " 700,001 ", "700.001,00", "700\u00a0001")),
    *((700001, own, "refused") for own in ("700.001", "7,00,001", "'700001", '="700001"', "#700001")),
    *((700001, own, "refused") for own in ("70 00 01", "700001;", "\uff17\uff10\uff10\uff10\uff10\uff11")),
    (700000, "700.000", "refused"),
    *(("700001", own, "refused") for own in ("700,001.00", "700.001", "'0700001")),
    *(("1234 5678 0001", own, "refused") for own in ("123456780001", "1234-5678-0001", "123,456,780,001")),
    ("07700 900123", "07700 900 123", "refused"),
    ("700,010", "700010", "refused"),
    ("C-00007", "c00007", "refused"),
    ("C00007", "C 00007", "refused"),
    ("C_7", "C-7", "refused"),
    ("04a23b1c", "04:A2:3B:1C", "refused"),
    ("ann@example.org", "<ann@example.org>", "refused"),
    *((700001, own, "absent") for own in ("# 700001", "R700001", "card", "70001.0")),
    (700, "7.00", "absent"),
    ("12-3", "1-23", "refused"),
    *((*pair, "refused") for pair in itertools.permutations(("0070-0021", "70-0021", "70-21", "070 021"), 2)),
    *((*pair, "refused") for pair in itertools.permutations(("AB-0012", "ab012", "AB 12", "00AB-12"), 2)),
    ("0A3F", "a3f", "refused"),
    *(("70-21", own, "absent") for own in ("70-210", "700-21", "7-21")),
    ("1a03f", "1a3f", "absent"),
    ("-7", "7", "absent"),
    ("7", "-7", "absent"),
    ("-", "?", "absent"),
]


def fate(stored, listed):
    is_integer = isinstance(stored, int)
    column = Mode(name="card", kind="integer" if is_integer else "text", label_type="auto")
    (own,) = erasures.as_stored([listed], column, InputOptions.for_new_job({}))
    digests, met = erasures.digests([own], SALT, {own: listed}), erasures.Met()
    erasures.Erased(erasures.joined(b"", digests), SALT).judged(Labels.from_arrow(pa.array([stored])), met)
    (found,) = met.fates(digests, 0)
    return "refused" if found.near else "erased" if found.is_found else "absent"


@pytest.mark.parametrize(("stored", "listed", "outcome"), CASES)
def test_a_dataset_and_a_result_account_for_a_label_alike(tmp_path, stored, listed, outcome):
    assert fate(stored, listed) == outcome
    labels = {"card": [stored, type(stored)(5)], "hour": [0, 1]}
    result = write_result(tmp_path / "result", labels, even_matrices(labels, 1), [9.0])
    if outcome == "refused":
        with pytest.raises(InputError, match="may be the listed"):
            erase(result, {"card": [listed]})
    else:
        assert erase(result, {"card": [listed]}).had_any == (outcome == "erased")


def test_no_marks_make_an_id_absent_or_anothers():
    rng = random.Random(0)

    def marked(label):
        mark = rng.choice(" -_/:'")
        return label[0] + "".join(mark * (rng.random() < 0.3) + own for own in label[1:])

    for _ in range(150):
        number = rng.randrange(10, 10 ** rng.randrange(2, 18))
        for own, other in ((number, number + 1), (f"k{number}", f"k{number + 1}")):
            spelled = marked(str(own))
            assert "absent" not in (fate(own, spelled), fate(spelled, str(own)))
            assert fate(other, spelled) == fate(spelled, str(other)) == "absent"


def test_integers_with_marks_are_erased_or_refused(add, dataset):  # noqa: F811
    add([123456780001, 700000, 700001, 700])
    with pytest.raises(InputError, match=r"has 1 of the labels .* '700.000' in the form '999999'"):
        dataset.erase({"card": ["700.000", "1234 5678 0001"]})
    changed = dataset.erase({"card": ["700,001.00", "1234 5678 0001", "80-02"]})
    assert (changed.erased, changed.labels_absent) == (2, 1)
    with pytest.raises(InputError, match=r"8002.*, which was erased .* in another spelling"):
        add([700, 8002])
    dataset.erase({"card": [8002]})
    assert add([700, 8002]).erased == 1


def test_an_erased_id_does_not_come_back_with_marks(add, dataset):  # noqa: F811
    add(["K1", "K2", "1-23", "12-3"])
    assert dataset.erase({"card": ["K2"]}).erased == 1
    with pytest.raises(InputError, match="--exact-labels"):
        dataset.erase({"card": ["1-23"]})
    assert dataset.erase({"card": ["1-23"]}, exact_labels=True).erased == 1
    assert add(["K1", "12-3"]).erased == 0
    with pytest.raises(InputError, match="'K-2', which was erased"):
        add(["K1", "K-2"])


FORMS = {
    "dash": "C-{}".format,
    "digits": "12-{}".format,
    "fours": lambda number: f"1234 5678 {number % 10_000:04} {number // 10_000:04}",
    "mail": "r{}@Example.org".format,
    "decimal": "{}.50".format,
    "quoted": "'{}".format,
    "uuid": lambda number: str(uuid.UUID(int=2**127 + number)),
    "base64": lambda number: base64.b64encode(number.to_bytes(4) * 4).decode(),
}


@pytest.mark.parametrize("form", FORMS.values(), ids=FORMS)
def test_marks_take_no_more_digests(form):
    labels = list(map(form, range(100_000, 100_100)))
    assert len(erasures.digests(labels, SALT)) <= 3 * erasures.DIGEST.itemsize * len(labels)


def test_the_longest_list_may_have_marks(add, dataset):  # noqa: F811
    forms = itertools.cycle(FORMS.values())
    labels = [next(forms)(100_000 + number) for number in range(MOST_LISTED)]
    add([*labels[:8], "K1"])
    assert dataset.erase({"card": labels}).erased == 8


@pytest.mark.parametrize("spellings", [["Test", "TEST"], ["07", "7"]])
def test_an_adds_filter_may_list_both_spellings(dataset, tmp_path, spellings):  # noqa: F811
    save(path := tmp_path / "taps.csv", {"card": ["K1", "K2", "K3"], "operator": [*spellings, "Bus"]})
    assert dataset.add(path, modes=["card", "operator"], where=f"operator!={','.join(spellings)}").rows == 1


@pytest.mark.parametrize(("stored", "listed"), [("0070-0021", "70-0021"), ("70-0021", "0070-0021")])
def test_zeros_before_the_first_group_make_no_id_absent(add, dataset, stored, listed):  # noqa: F811
    add([stored, "1234-5678"])
    with pytest.raises(InputError, match="in another spelling"):
        dataset.erase({"card": [listed]})


def doubted(listed, labels):
    return erasures.Erased(listed, SALT).judged(Labels.from_strings(labels), erasures.Met())[1]


def test_an_exact_list_lifts_only_its_own_guards():
    guards = erasures.joined(b"", erasures.digests(["AB-1234", "ZZ-99"], SALT))
    lifted = erasures.joined(guards, erasures.digests(["ZZ-99"], SALT, are_exact=True))
    assert (doubted(guards, ["AB1234", "ZZ99"]), doubted(lifted, ["AB1234", "ZZ99"])) == ([0, 1], [0])


OLD_LABELS = ["0070-0021", "C007", "AB-0012"]
OLD_DIGESTS = bytes.fromhex(
    "09845a0016a1796128f4d2529d9708afe640fe541a954700c871641573d06f1b518328a2315716ed"
    "1fbb6a00bfb091ccaa09a847f8236740fea5bcb97ec06600faab9b94c29d7a44c99f5eef7932d9e3"
    "7f7e5700b5517232ba97952b7524f7b2dbb1597b9d9e1f0025df357e81986c9d43dccc3515641171"
    "b5223e006542b7a97bd3328c8e37df2d71946f58bf152b00b19d0aa67a7a06bc607a94b9fe0d1e03"
)
"""What fe49e0b7 kept of those labels."""


def test_the_digests_of_an_earlier_release_still_guard_and_can_be_lifted():
    others = ["0070/0021", "700021", "70-0021", "c-007", "ab0012", "AB 0012"]
    assert doubted(OLD_DIGESTS, others) == list(range(len(others)))
    assert erasures.Erased(OLD_DIGESTS, SALT).among(Labels.from_strings(OLD_LABELS)).all()
    assert not doubted(
        erasures.joined(OLD_DIGESTS, erasures.digests(OLD_LABELS, SALT, are_exact=True)), others
    )
