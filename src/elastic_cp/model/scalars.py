"""NumPy's numbers in records. To a type checker they are floats, but not to an encoder."""

import numpy as np


def as_python(item: object) -> object:
    """For an encoder's `enc_hook`."""
    if not isinstance(item, np.bool_ | np.integer | np.floating):
        raise TypeError(f"cannot encode a {type(item).__name__}")
    return item.item()
