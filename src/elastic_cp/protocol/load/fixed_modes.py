"""Which modes of the input `--fix` names, and the grid that such a job needs."""

from collections.abc import Sequence

from elastic_cp.errors import InputError
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.source import Schema


def fixed_modes(settings: Settings, schema: Schema) -> tuple[int, ...]:
    return tuple(number for number, mode in enumerate(schema.modes) if mode.name in (settings.fix or ()))


def grid_beside(fixed: Sequence[int], sizes: Sequence[float], blocks: int) -> Grid:
    """It splits only the longest mode that is free."""
    if not (free := [mode for mode in range(len(sizes)) if mode not in fixed]):
        raise InputError("--fix names every mode, so nothing is left to fit")
    longest = max(free, key=sizes.__getitem__)
    layers = max(1, min(blocks, int(sizes[longest])))
    return Grid(tuple(layers if mode == longest else 1 for mode in range(len(sizes))), longest)
