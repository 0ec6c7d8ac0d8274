"""A pytest plugin that records how near each numeric assertion came to failing, and a script that ranks them.

    MARGINS=/tmp/margins PYTHONPATH=experiments/fault_scripts pytest -p margins tests   # Twice or more.
    python experiments/fault_scripts/margins.py /tmp/margins

It sees `<`, `<=`, `>` and `>=` in an `assert`, `pytest.approx`, and numpy's `allclose` and `assert_allclose`.
The script lists the assertions whose figures differ between runs, by their least room over that difference.
"""

import ast
import builtins
import contextlib
import json
import numbers
import os
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
import pytest
from _pytest.assertion import rewrite

least, operands = {}, {}
"""By place, the room, the figure and the bound of the test's nearest comparison."""


def _record(place, room, figure, bound):
    if place not in least or room < least[place][0]:
        least[place] = float(room), float(figure), float(bound)


def _operand(place, index, sign, value):
    before, operands[place] = operands.get(place), value
    if sign and isinstance(value, numbers.Real) and isinstance(before, numbers.Real):
        with contextlib.suppress(Exception):
            _record(f"{place}.{index}", sign * (float(value) - float(before)), before, value)
    return value


class _Noting(ast.NodeTransformer):
    SIGNS = ((ast.Lt, 1), (ast.LtE, 1), (ast.Gt, -1), (ast.GtE, -1))

    def __init__(self, path):
        self._path, self._is_asserted = path.rpartition("tests/")[2], False

    def visit_Assert(self, node):
        self._is_asserted = True
        node.test = self.visit(node.test)
        self._is_asserted = False
        return node

    def visit_Compare(self, node):
        signs = [0, *(dict(self.SIGNS).get(type(op), 0) for op in node.ops)]
        if self._is_asserted and any(signs):
            place = f"{self._path}:{node.lineno}:{node.col_offset}"
            node.left, *node.comparators = (
                ast.Call(
                    ast.Name("_noted", ast.Load()), [*map(ast.Constant, (place, at, signs[at])), own], []
                )
                for at, own in enumerate([node.left, *node.comparators])
            )
        return node


def _share_of_tolerance(share):
    frame = sys._getframe(2)
    while frame and "/tests/" not in frame.f_code.co_filename:
        frame = frame.f_back
    if frame and share <= 1:
        _record(f"{frame.f_code.co_filename.rpartition('tests/')[2]}:{frame.f_lineno}", 1 - share, share, 1)


def _noting_close(real, rtol, atol):
    def close(actual, desired, rtol=rtol, atol=atol, *others, **named):
        with contextlib.suppress(Exception), np.errstate(all="ignore"):
            shares = np.abs(np.subtract(actual, desired)) / (atol + rtol * np.abs(desired))
            _share_of_tolerance(np.fmax.reduce(np.ravel(shares)))
        return real(actual, desired, rtol, atol, *others, **named)

    return close


def pytest_configure():
    scalar = type(pytest.approx(1.0))

    def equals(self, actual, real=scalar.__eq__):
        with contextlib.suppress(Exception):
            if actual != self.expected and self.tolerance:
                _share_of_tolerance(abs(actual - self.expected) / self.tolerance)
        return real(self, actual)

    def rewritten(tree, source, path=None, config=None, real=rewrite.rewrite_asserts):
        real(ast.fix_missing_locations(_Noting(path or "").visit(tree)), source, path, config)

    builtins._noted, scalar.__eq__, rewrite.rewrite_asserts = _operand, equals, rewritten
    rewrite._read_pyc = rewrite._write_pyc = lambda *_: None
    np.allclose = _noting_close(np.allclose, 1e-5, 1e-8)
    np.testing.assert_allclose = _noting_close(np.testing.assert_allclose, 1e-7, 0)


def pytest_runtest_logfinish(nodeid):
    if least:
        (folder := Path(os.environ["MARGINS"])).mkdir(exist_ok=True)
        with (folder / f"{os.getpid()}.jsonl").open("a") as file:
            print(json.dumps([nodeid, least]), file=file)
    least.clear()
    operands.clear()


def main(folder):
    seen = defaultdict(list)
    for line in (line for path in folder.glob("*.jsonl") for line in path.read_text().splitlines()):
        test, places = json.loads(line)
        for place, figures in places.items():
            seen[place, test].append(figures)
    ranked = []
    for (place, test), runs in seen.items():
        if (spread := max(runs)[0] - min(runs)[0]) > 0:
            ranked.append((min(runs)[0] / spread, place, test, sorted(runs)))
    for ratio, place, test, runs in sorted(ranked):
        pairs = " ".join(f"{figure:.5g}|{bound:.5g}" for _, figure, bound in runs)
        print(f"{ratio:.2g} {place} {test.partition('::')[2][-50:]}: {pairs}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
