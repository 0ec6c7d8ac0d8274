"""Notes that go with an answer, such as what it leaves out.

They are Python's warnings, unless the call has a listener of its own. The filters of `warnings` belong to the
whole process, so where calls run side by side, one could silence all.
"""

import warnings
from collections.abc import Callable
from contextvars import ContextVar

listener: ContextVar[Callable[[str, type[Warning]], None] | None] = ContextVar("listener", default=None)


def warn(text: str, category: type[Warning] = UserWarning, stacklevel: int = 1) -> None:
    if hear := listener.get():
        hear(text, category)
    else:
        warnings.warn(text, category, stacklevel + 1)  # noqa: TID251
