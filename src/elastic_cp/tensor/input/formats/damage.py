"""Arrow raises the same errors for a damaged file and for a lack of memory."""

import errno
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pyarrow as pa

from elastic_cp.errors import InputError

_NO_MEMORY = re.compile(r"(?i)bad_alloc|(out of|not enough|insufficient|allocate) memory|alloc of size")
"""As C++, Arrow and the codecs word it."""


@contextmanager
def reported(path: str, fault: Callable[[], str]) -> Iterator[None]:
    """Raises MemoryError, or else an InputError that says what is wrong with the file."""
    try:
        yield
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        is_memory = isinstance(error, MemoryError) or getattr(error, "errno", None) == errno.ENOMEM
        if is_memory or _NO_MEMORY.search(str(error).replace(path, "")):
            raise MemoryError(f"while reading {path}: {error}") from None
        raise InputError(f"{path}: {fault()} ({error})") from None
