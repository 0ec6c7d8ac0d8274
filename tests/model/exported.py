"""What an export makes of an in-process job."""

import numpy as np

from elastic_cp.model.search import component_numbers


def renumbered(job):
    """The factors of a warm start, with their columns in the earlier result's order."""
    factors, tensor = job.factors(), job.tensor
    modes = [
        component_numbers.Mode(np.nan_to_num(earlier), earlier, factors[mode], tensor.margins[mode])
        for mode, earlier in enumerate(job.earlier)
        if mode != tensor.slice_mode
    ]
    order = component_numbers.kept_order(job.settings.rank, modes)
    return [rows[:, order] for rows in factors]
