"""Text without quotes is cut just as Arrow cuts it, or left to Arrow."""

import random

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pytest

from elastic_cp.tensor.input.formats.lines import parse_block
from elastic_cp.tensor.input.formats.unquoted import columns_of


def by_arrow(block, delimiter, width, places):
    names, syntax = (
        list(map(str, range(width))),
        arrow_csv.ParseOptions(delimiter=delimiter, quote_char=False),
    )
    return list(parse_block(block, names, {str(at): pa.string() for at in places}, syntax).values())


@pytest.mark.parametrize("seed", range(20))
def test_regular_text_is_cut_natively_and_any_other_alike_or_not_at_all(seed):
    rng = random.Random(seed)
    width, delimiter, end = rng.choice([2, 3, 7, 40]), rng.choice(",;\t|"), rng.choice(["\n", "\r\n"])
    how = delimiter, width, rng.sample(range(width), rng.randint(1, width))
    longest = rng.choice([0, 3, 20, 90])
    cells = ["".join(rng.choices("a7 é\ufeff", k=rng.randint(0, longest))) for _ in range(50)]
    for lines in (1, 2, 9, 300):
        text = "".join(delimiter.join(rng.choices(cells, k=width)) + end for _ in range(lines))
        assert columns_of(text.encode(), *how) == by_arrow(text.encode(), *how)
        for _ in range(40):
            letters = list(text)
            for at in rng.choices(range(len(letters)), k=2):
                letters[at] = rng.choice(["", "\r", "\n", end, delimiter, "x"])
            if (found := columns_of(block := "".join(letters).encode(), *how)) is not None:
                assert found == by_arrow(block, *how)
