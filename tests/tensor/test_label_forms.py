"""The one rule for labels that are the same, and the one for those that may be."""

import pytest

from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.labelling.forms import canonical, loosest
from elastic_cp.tensor.source import InputOptions, Mode

UUID = "0a1b2c3d-0000-4000-8000-00000000abcd"
ALIKE = [
    ["7", "007", "7.0", "7,00", " 7 ", "+7", "7e+00", "07.0"],
    ["0", "0E-10", "-0.0", "-0", "000", "False", "f"],
    ["1", "TRUE", "t"],
    ["-7", "-007", "-7.0"],
    ["2.5", "2.50", "2,50", "02.5"],
    ["0.5", ".5", "5.0E-1"],
    ["1,000"],
    ["70"],
    [UUID, UUID.upper(), UUID.replace("-", ""), f"{{{UUID}}}", "0x" + UUID.replace("-", "")],
    ["08:00", "8:00:00", "08:00:00.000000000", "8:00 AM"],
    ["20:00:10.5", "20:00:10.500", "08:00:10.50 PM"],
    ["00:00", "12:00 AM"],
    ["2025-03-03 08:00", "2025-03-03T08:00:00.000"],
    ["2025-03-03 08:00:00Z", "2025-03-03T08:00:00+00:00"],
    ["Café", "CAFE\u0301"],
]


def test_spellings_of_one_label_meet_whatever_their_neighbours_and_no_others_do():
    alone = [[loosest(text_array([label]))[0].as_py() for label in group] for group in ALIKE]
    assert [set(forms) for forms in alone] == [{forms[0]} for forms in alone]
    assert len({forms[0] for forms in alone}) == len(ALIKE)
    together = loosest(text_array([label for group in ALIKE for label in group]))
    assert together.to_pylist() == [form for forms in alone for form in forms]


@pytest.mark.parametrize(
    ("column", "options", "forms"),
    [
        ({}, {}, ["007", "7", "True", "0xAB"]),
        ({}, {"strip_zeros": True}, ["7", "7", "True", "0xAB"]),
        ({}, {"exact_labels": True}, ["007", " 7.0", "True", "0xAB"]),
        ({"kind": "integer", "label_type": "int64"}, {}, ["7", "7", None, None]),
        ({"kind": "integer", "label_type": "bool"}, {}, [None, None, "1", None]),
        ({"as_hex": True}, {}, [None, None, None, "ab"]),
    ],
)
def test_the_canonical_form_follows_the_column_and_the_options(column, options, forms):
    mode = Mode(**{"name": "card", "kind": "text", "label_type": "string"} | column)
    texts = text_array(["007", " 7.0", "True", "0xAB"])
    assert canonical(texts, mode, InputOptions.for_new_job(options)).to_pylist() == forms
