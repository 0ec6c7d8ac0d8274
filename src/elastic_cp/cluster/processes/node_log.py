"""A node's log. It lies on the data disk, which may hang, so a thread of its own writes it.

While that thread is stuck, lines are kept up to a limit and then dropped.
"""

import contextlib
import logging
import logging.handlers
import queue
import threading
from pathlib import Path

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


def log_to(path: Path) -> None:
    file = logging.handlers.RotatingFileHandler(
        path, maxBytes=LOG_BYTES, backupCount=1, encoding="utf-8", errors="backslashreplace"
    )
    logging.basicConfig(
        level=logging.INFO,
        format="%(asctime)s %(levelname)s %(name)s: %(message)s",
        handlers=[DetachedHandler(file)],
        force=True,
    )
    logging.captureWarnings(True)
    logging.raiseExceptions = False  # A full disk must not turn every line into a traceback on stderr.
