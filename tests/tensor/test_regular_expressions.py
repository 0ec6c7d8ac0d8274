"""Python before 3.11.5 goes on from the wrong place after a failed round of `(?:...)*+`."""

import re
from pathlib import Path

import elastic_cp


def possessive_groups(line):
    """How each begins."""
    opened = []
    for found in re.finditer(r"\\.|\(|\)((?:[*+?]|\{[\d,]*\})\+)?", line):
        if found[0] == "(":
            opened.append(line[found.start() :][:3])
        elif found[0].startswith(")"):
            start = opened.pop() if opened else "on another line"
            yield from [start] * bool(found[1])


def test_every_group_that_repeats_possessively_is_atomic():
    assert list(possessive_groups("(?:a(b)c)*+ (?>d)++ (e)*")) == ["(?:", "(?>"]
    lines = (
        line
        for path in Path(elastic_cp.__file__).parent.rglob("*.py")
        for line in path.read_text().splitlines()
        if "`" not in line
    )
    assert {start for line in lines for start in possessive_groups(line)} == {"(?>"}
