"""Logs every slow call on a file to $SLOW_CALLS, in each process that has this folder on its path."""

import os
import sys
import time


def timed(name):
    call = getattr(os, name)

    def logged(*arguments, **options):
        began = time.time()
        try:
            return call(*arguments, **options)
        finally:
            if (spent := time.time() - began) > 0.02:
                frame, callers = sys._getframe(1), []
                while frame and len(callers) < 2:
                    if "elastic_cp" in frame.f_code.co_filename:
                        callers.append(frame.f_code.co_name.strip("_")[:10])
                    frame = frame.f_back
                if name == "unlink":
                    callers = ["tiles" if "-" in os.path.basename(arguments[0]) else "other"]
                with open(os.environ["SLOW_CALLS"], "a") as log:
                    log.write(f"{began} {spent} {name}<{'<'.join(callers)}\n")

    for able in (os.supports_dir_fd, os.supports_fd):
        if call in able:
            able.add(logged)
    setattr(os, name, logged)


if "SLOW_CALLS" in os.environ:
    for each in ("fsync", "fdatasync", "unlink", "rmdir", "replace", "rename", "mkdir"):
        timed(each)
