"""A node's log. It lies on the data disk, which may hang, so a thread of its own writes it.

While that thread is stuck, lines are kept up to a limit and then dropped. No line may quote the input, since
no erasure reaches a log. So an exception shows with its type and its stack, but without its text.
"""

import contextlib
import logging
import logging.handlers
import os
import queue
import threading
import traceback
from pathlib import Path

from elastic_cp.tensor.input import path_labels

LOG_BYTES = 2 << 20
MOST_WAITING_LINES = 10_000
ERROR_WAIT_S = 1.0


class DetachedHandler(logging.handlers.QueueHandler):
    def __init__(self, target: logging.Handler) -> None:
        self._lines: queue.Queue[tuple[logging.LogRecord, threading.Event]] = queue.Queue(MOST_WAITING_LINES)
        super().__init__(self._lines)
        self._last_error = threading.Event()
        self._last_error.set()
        threading.Thread(target=self._write, args=(target,), name="log", daemon=True).start()

    def enqueue(self, record: logging.LogRecord) -> None:
        """An error may be the process's last words. It is waited for, unless the last is still stuck."""
        written = threading.Event()
        with contextlib.suppress(queue.Full):
            self._lines.put_nowait((record, written))
            if record.levelno >= logging.ERROR and self._last_error.is_set():
                self._last_error = written
                written.wait(ERROR_WAIT_S)

    def _write(self, target: logging.Handler) -> None:
        while True:
            record, written = self._lines.get()
            target.handle(record)
            written.set()


class Formatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return path_labels.changed_text(self._without_quotes(record))

    def _without_quotes(self, record: logging.LogRecord) -> str:
        if not (record.exc_info and (error := record.exc_info[1])):
            return super().format(record)
        plain = logging.makeLogRecord(vars(record) | {"exc_info": None, "exc_text": None})
        headline = super().format(plain).partition("\n")[0]  # asyncio adds the task, with its exception.
        return "\n".join([headline, *_without_text(error, set())])


def _without_text(error: BaseException, seen: set[int]) -> list[str]:
    seen.add(id(error))
    cause = error.__cause__ or (None if error.__suppress_context__ else error.__context__)
    causes = [cause, *(error.exceptions if isinstance(error, BaseExceptionGroup) else ())]
    lines = [line for each in causes if each and id(each) not in seen for line in _without_text(each, seen)]
    stack = "".join(traceback.format_tb(error.__traceback__))
    text = f": {error}" if isinstance(error, OSError) and error.errno else ""
    return [*lines, f"Traceback (most recent call last):\n{stack}{type(error).__name__}{text}"]


def log_to(path: Path) -> None:
    """A log without the mark is an earlier release's, which may quote the input."""
    if not (mark := Path(f"{path}-bare")).exists():
        with contextlib.suppress(OSError):
            for own in (path, f"{path}.1"):
                if os.path.isfile(own):
                    os.truncate(own, 0)  # A full disk may have no room for a new file.
            mark.touch()
    file = logging.handlers.RotatingFileHandler(
        path, maxBytes=LOG_BYTES, backupCount=1, encoding="utf-8", errors="backslashreplace"
    )
    handler = DetachedHandler(file)
    handler.setFormatter(Formatter("%(asctime)s %(levelname)s %(name)s: %(message)s"))
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
    logging.captureWarnings(True)
    logging.raiseExceptions = False  # A full disk must not turn every line into a traceback on stderr.
