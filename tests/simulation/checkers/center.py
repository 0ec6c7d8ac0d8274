"""P2, and the completeness of loading, judged on the numbers that workers read and versions hold."""

import itertools
from dataclasses import dataclass

from elastic_cp.model.training.touched_rows import thinned_modes
from tests.simulation import counting
from tests.simulation.checkers.tensors import OF_FILES
from tests.simulation.checkers.tensors import as_labels as as_labels

LABELS, MARKS = OF_FILES.labels, OF_FILES.marks


@dataclass(frozen=True, eq=False)
class Exchange:
    serial: int
    owner: tuple | None
    """The job's seed and the block."""
    sequence: int
    parent: "Exchange | None"
    """The block's exchange before it."""
    private_serial: int
    """Of the last exchange that proposed private rows."""

    def follows(self, earlier):
        while self.sequence > earlier.sequence:
            self = self.parent
        return self is earlier


ORIGIN = Exchange(counting.FIRST_SERIAL, None, 0, None, counting.FIRST_SERIAL)


class CenterChecker:
    def __init__(self, random, complain):
        self._exchanges = {ORIGIN.serial: ORIGIN}
        self._serial = ORIGIN.serial
        self._random = random
        self._complain = complain
        self.tensors = {}
        """By their seeds, those of the jobs that fit a dataset."""
        self._touched = {}
        """By the job's seed and grid, the block and the mode: the marks at which its exchanges count."""

    def tensor_of(self, problem):
        return self.tensors.get(problem.settings.seed, OF_FILES)

    def block_holds(self, problem, index, factors, cells, values):
        marks = [factor[:, 0] for factor in factors]
        columns = [each[indices].tolist() for each, indices in zip(marks, cells, strict=True)]
        rows, modes = [set(each.tolist()) for each in marks], range(len(marks))
        wanted = [
            entry
            for entry in self.tensor_of(problem).marked_entries
            if all(entry[mode] in rows[mode] for mode in modes)
        ]
        if sorted(zip(*columns, values.tolist(), strict=True)) != wanted:
            self._complain(f"loading: block {index} does not hold exactly the entries of its layers")
        for mode in thinned_modes(problem):
            self._touched[problem.settings.seed, problem.grid, index, mode] = set(columns[mode])

    def reads_rest(self, problem, block, mode, rows):
        """With its rest, a block's rows of an unsplit mode have the sum of all marks."""
        if problem.grid[mode] == 1 and rows[:, 0].sum() != sum(self.tensor_of(problem).marks[mode].values()):
            self._complain(f"P2: the rest that block {block} read is not the sum of the other rows")

    def exchanging(self, problem, block, factors, shared_only):
        """Judges a worker's read, and returns the increments of its next exchange by mode."""
        layers, private = _layers(problem.grid)[block], _private_mode(problem)
        read = self.applied(problem, zip(itertools.count(), layers, factors), f"what block {block} read")
        last = read.get(block, ORIGIN)
        # Uneven steps, so that a doubled increment seldom lands on another serial.
        self._serial = serial = self._serial + self._random.randint(1, 64)
        private_serial = last.private_serial if shared_only else serial
        owner = (problem.settings.seed, block)
        self._exchanges[serial] = Exchange(serial, owner, last.sequence + 1, last, private_serial)
        increments = {mode: serial - last.serial for mode in range(len(factors)) if mode != private}
        if private is not None and not shared_only:
            increments[private] = serial - last.private_serial
        return increments

    def furthest(self, problem, block):
        """The most exchanges that the block has made in any line of descent."""
        owner = (problem.settings.seed, block)
        return max(each.sequence for each in self._exchanges.values() if each.owner == owner)

    def last_private(self, problem, block):
        """The sequence number of the block's latest exchange with private rows."""
        own = [each for each in self._exchanges.values() if each.owner == (problem.settings.seed, block)]
        return self._exchanges[own[-1].private_serial].sequence

    def refitted(self, problem, block, factors):
        """What a block's private rows must hold to go with the shared rows that it read."""
        pieces = zip(itertools.count(), _layers(problem.grid)[block], factors)
        shared = [piece for piece in pieces if piece[0] != _private_mode(problem)]
        return (
            self.applied(problem, shared, f"what block {block} refits to").get(block, ORIGIN).private_serial
        )

    def applied(self, problem, pieces, what):
        """Each block's last exchange, on which all the pieces of (mode, layer, rows) must agree."""
        layers, private, last = _layers(problem.grid), _private_mode(problem), {}
        for mode, layer, rows in sorted(pieces, key=lambda piece: piece[0] == private):
            is_thinned = mode in thinned_modes(problem)
            for mark, *row in {(mark * is_thinned, *row) for mark, *row in rows.tolist()}:
                for block, serial in enumerate(row):
                    exchange = self._exchanges.get(serial)
                    touches = block < len(layers) and layers[block][mode] == layer
                    if touches and is_thinned:  # Before its first period, a block is in no row.
                        touches = mark in self._touched.get(
                            (problem.settings.seed, problem.grid, block, mode), [mark]
                        )
                    owners = (None, (problem.settings.seed, block)) if touches else (None,)
                    if exchange is None or exchange.owner not in owners:
                        self._complain(f"P2: in {what}, an exchange of block {block} is not counted once")
                    elif touches:
                        agreed = last.setdefault(block, exchange)
                        if serial != (agreed.private_serial if mode == private else agreed.serial):
                            self._complain(f"P2: in {what}, an exchange of block {block} is applied in part")
        return last


def _private_mode(problem):
    return problem.grid.index(problem.blocks) if max(problem.grid) == problem.blocks > 1 else None


def _layers(grid):
    return list(itertools.product(*map(range, grid)))
