"""Looking at users' paths. Only a name that is not there counts as "no files": any other error is raised."""

import errno
import os
import stat
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from elastic_cp import objects
from elastic_cp.errors import InputError

_NOT_THE_DISKS = (
    *(errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG, errno.ELOOP, errno.EINVAL),
    *(errno.EACCES, errno.EPERM, errno.ENXIO, errno.ESPIPE),
)
"""What a user's names, links and permissions bring about. Any other error is a fault, which may pass."""


class Unreadable(InputError):
    """This machine cannot look at a path, though another might. It says nothing of the content."""

    def __init__(self, path: str, cause: str, *, is_fault: bool = False) -> None:
        super().__init__(f"{path}: {cause}")
        self.path, self.is_fault = path, is_fault

    def is_broken_link(self) -> bool:
        """It blocks on the disk."""
        return not self.is_fault and os.path.islink(self.path) and not os.path.exists(self.path)


@contextmanager
def readable(path: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise _unreadable(path, error) from None


def unreadable_behind(error: InputError, path: str) -> Unreadable | None:
    """What kept the file from being read, if the system did. A format's reader takes that for damage."""
    cause: BaseException | None = error
    while cause is not None and not isinstance(cause, Unreadable):
        if isinstance(cause, OSError) and cause.errno:  # Arrow raises it for bad content too, with no number.
            return _unreadable(path, cause)
        cause = cause.__context__
    return cause


def _unreadable(path: str, error: OSError) -> Unreadable:
    if isinstance(error, FileNotFoundError):
        return Unreadable(path, "the file has vanished, or is a broken link")
    is_fault = error.errno not in (None, *_NOT_THE_DISKS) and not objects.is_url(path)
    return Unreadable(path, f"cannot be read ({error.strerror or error})", is_fault=is_fault)


def exists(path: str) -> bool:
    """A broken link exists. One on the way to the path may stand for a disk that is not mounted."""
    with readable(path):
        try:
            os.lstat(path)
        except NotADirectoryError:
            return False
        except FileNotFoundError:
            if (parent := os.path.dirname(path)) and exists(parent):
                with readable(parent):
                    os.stat(parent)
            return False
    return True


def is_folder(path: str) -> bool:
    with readable(path):
        try:
            return stat.S_ISDIR(os.stat(path).st_mode)
        except (FileNotFoundError, NotADirectoryError):
            return False


def entries(folder: str) -> list[tuple[os.DirEntry[str], bool]]:
    """Each with whether it is a folder. Every disk's top has a `lost+found` that only root may open."""
    if os.path.basename(folder) == "lost+found" and not os.access(folder, os.R_OK):
        return []
    with readable(folder), os.scandir(folder) as found:
        return [(entry, _may_be_folder(entry)) for entry in found]


def _may_be_folder(entry: os.DirEntry[str]) -> bool:
    """If it cannot be told, whoever goes in meets the error."""
    try:
        return entry.is_dir()
    except OSError:
        return True


def is_allowed(path: str, allowed: Sequence[str] | None) -> bool:
    """The likeliest data folder is looked at first, since the mount of another may hang."""
    if allowed is None:
        return True
    alike = [folder for folder in allowed if objects.is_url(folder) == objects.is_url(path)]
    if objects.is_url(path):
        return any(objects.is_within(path, prefix) for prefix in alike)
    real = os.path.realpath(path)
    alike.sort(key=lambda folder: (not is_within(real, folder), not is_within(path, folder)))
    return any(is_within(real, os.path.realpath(folder)) for folder in alike)


def check_allowed(path: str, allowed: Sequence[str] | None) -> None:
    if not is_allowed(path, allowed):
        folders = ", ".join(allowed or ()) or "none"
        raise Unreadable(path, f"leads outside the data folders that the cluster may read ({folders})")


def is_within(path: str, folder: str) -> bool:
    """By their names alone."""
    return f"{path}/".startswith(f"{folder.rstrip('/')}/")
