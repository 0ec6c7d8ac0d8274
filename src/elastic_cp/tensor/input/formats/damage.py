"""Arrow raises the same errors for a damaged file and for a lack of memory."""

import errno
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager

import pyarrow as pa

from elastic_cp.errors import InputError

_NO_MEMORY = re.compile(r"(?i)bad_alloc|(out of|not enough|insufficient|allocate) memory|alloc of size")
"""As C++, Arrow and the codecs word it."""
_LONG_WINDOW = "Frame requires too much memory"


@contextmanager
def reported(path: str, fault: Callable[[], str]) -> Iterator[None]:
    """Raises MemoryError, or else an InputError that says what is wrong with the file."""
    try:
        yield
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        is_memory = isinstance(error, MemoryError) or getattr(error, "errno", None) == errno.ENOMEM
        if is_memory or _NO_MEMORY.search(str(error).replace(path, "")):
            raise MemoryError(f"while reading {path}: {error}") from None
        if _LONG_WINDOW in str(error):
            raise InputError(
                f"{path}: its zstd window is over 128 MiB, which is the most that is read; unpack it with "
                "zstd -d --long=31, or compress it with at most --long=27"
            ) from None
        raise InputError(f"{path}: {fault()} ({error})") from None
