"""Whether the input was written to behind its time, since rows of it were read in an earlier epoch.

The node that read them may be gone, with what it had noted. But each block's receipts have a sum of the
stamps under which its pieces were read, which the files' present stamps must give again. Copies of a file
have stamps of their own, so they can be judged only if two of a file's machines agree, or it has only one.
For a folder that all machines saw, later ones that see it too take the place of those that are gone.
An add's rows from copies have the digests of their files, which any copy must give again.
Rows that cannot be judged are read again, but at most twice.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from elastic_cp.protocol.core.records import Inputs
from elastic_cp.protocol.core.tasks import every
from elastic_cp.protocol.epochs.view import View
from elastic_cp.protocol.load import messages as m
from elastic_cp.protocol.load.notes import is_known_by_digest, stamp_of_digest
from elastic_cp.protocol.load.shuffle_steps import pieces_of
from elastic_cp.tensor.input.stamps import Stamp
from elastic_cp.tensor.scatter.receipts import Receipts, stamp_hashes


async def since(
    view: View, inputs: Inputs, earlier: Sequence[Receipts], digests: Mapping[str, str], *, doubts: bool
) -> bool:
    if not (earlier := [each for each in earlier if any(each.stamps)]):
        return False
    nodes = {node.machine: node for node in view.members}
    usable = nodes.keys() - view.hung.keys() - view.blind.faults.keys()

    copied = (own.file.path for own in inputs.sources if digests and is_known_by_digest(own))
    by_digest = {path: stamp_of_digest(digests[path]) for path in copied}
    held = {
        holders: [file.path for file in files if file.path not in by_digest]
        for holders, files in inputs.by_holders().items()
    }

    async def stamps(holders: frozenset[str], paths: list[str]) -> dict[str, Stamp | None]:
        request = m.ReadStamps(view.epoch, tuple(paths))
        asked = sorted(holders & usable)[:2]
        stand_ins = sorted(usable - holders)[: 2 - len(asked)] if holders == set(inputs.seen_on) else []
        answers = await every(view.call(nodes[name], request) for name in asked + stand_ins)
        if len(answers) < (1 if len(holders) == 1 else 2) or answers[0] != answers[-1]:
            return {}
        return {path: stamp for path, stamp in zip(paths, answers[0], strict=False) if stamp or not stand_ins}

    found = await every(stamps(*each) for each in held.items() if each[1])
    now = by_digest | {path: stamp for each in found for path, stamp in each.items()}
    paths = [source.name for source, _ in pieces_of(inputs)]
    by_piece = np.array([stamp_hashes(piece, now.get(path)) for piece, path in enumerate(paths)], np.uint64)
    unjudged = {path for own in held.values() for path in own} - now.keys()
    in_doubt = np.array([doubts and path in unjudged for path in paths])
    return any(each.touched()[in_doubt].any() or each.differ_in_change_times(by_piece) for each in earlier)
