"""How often each way of placing three copies loses a file, by the pattern of loss. See journal/zones.md.

Every machine has files of its own. Runs are counted exactly, and random losses are drawn.
"""

import numpy as np

from elastic_cp.protocol.core.placement import replica_holders
from elastic_cp.protocol.core.ports import Member

DRAWS = 100_000


def neighbours(count):
    """Triples in the order of names. The last group takes those that are left over."""
    last = (count // 3 - 1) * 3
    groups = [*(range(at, at + 3) for at in range(0, last, 3)), range(last, count)]
    return [np.roll(group, -turn)[:3] for group in groups for turn in range(len(group))]


def far_apart(count):
    rest = {"incarnation": "", "address": "", "pid": 0, "data_dir": "", "memory_bytes": 0}
    nodes = [Member(id=name, machine=name, host=name, **rest) for name in map(str, range(count))]
    return [[int(node), int(a.id), int(b.id)] for node, (a, b, *_) in replica_holders(nodes).items()]


def shuffled(count):
    """Disjoint triples in the order of a hash."""
    return np.random.default_rng(1).permutation(count)[np.array(neighbours(count))]


def scattered(count):
    """Each machine chooses two others at random."""
    draw = np.random.default_rng(1)
    return [[own, *(own + 1 + draw.choice(count - 1, 2, replace=False)) % count] for own in range(count)]


def losses(count):
    """For each pattern, a row for each case and a column for each machine."""
    places, draw = np.arange(count), np.random.default_rng(0)
    for length in sorted({4, count // 2}):
        starts = np.arange(count - length + 1)[:, None]
        yield f"a run of {length}", (starts <= places) & (places < starts + length)
    for step in (2, 3, 4):
        yield f"one in every {step}", places % step == np.arange(step)[:, None]
    for lost in sorted({3, 5, max(3, count // 10)}):
        yield f"any {lost}", draw.permuted(np.tile(places < lost, (DRAWS, 1)), axis=1)


if __name__ == "__main__":
    ways = (neighbours, far_apart, shuffled, scattered)
    print("machines | lost", *(way.__name__ for way in ways), sep=" | ")
    for count in (8, 9, 12, 64, 512):
        sets = [np.unique(np.sort(way(count)), axis=0) for way in ways]
        for name, lost in losses(count):
            print(count, name, *(f"{lost[:, each].all(2).any(1).mean():.3%}" for each in sets), sep=" | ")
