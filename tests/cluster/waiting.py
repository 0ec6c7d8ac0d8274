import glob
import time
from pathlib import Path

import psutil


def eventually(condition, timeout_s=90):
    """Polls until the condition gives something true, and returns that."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()):
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.05)
    return result


def has_ended(process):
    """Orphans stay zombies in a container whose first process does not reap them."""
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def found_in(folder, pattern):
    """As `Path.glob`, which before Python 3.13 fails if a running node removes a folder meanwhile."""
    return [
        Path(folder, own) for own in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True)
    ]
