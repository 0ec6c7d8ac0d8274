"""Result folders appear whole or not at all, and replace an earlier one only when asked to."""

import errno
import os
import secrets
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from elastic_cp.cluster import files
from elastic_cp.errors import ElasticError, InputError, require_utf8

SUMMARY = "result.json"
FACTORS = "factors"
PREVIOUS = "previous"
REPORT = "report.html"

_SYNC_THREADS = 16


def check_destination(folder: Path, overwrite: bool) -> None:
    """Refuses a folder that a result could not be put in, so that nobody waits for a fit to learn it."""
    require_utf8(os.path.realpath(folder))
    try:
        if folder.exists():
            _check_replaceable(folder, overwrite)
        parent = nearest_folder(folder)
    except OSError as error:
        raise InputError(f"{folder}: cannot write the result: {error.strerror}") from error
    if not parent.is_dir():
        raise InputError(f"{folder}: cannot write the result: {parent} is not a folder")
    if not os.access(parent, os.W_OK | os.X_OK):
        raise InputError(f"{folder}: cannot write the result: no permission to write in {parent}")


def nearest_folder(path: Path) -> Path:
    """The closest ancestor that exists."""
    return next(parent for parent in path.resolve().parents if parent.exists())


def _check_replaceable(folder: Path, overwrite: bool) -> None:
    if not folder.is_dir():
        raise InputError(f"{folder} is a file; choose another place for the result")
    if folder.is_mount() or folder.samefile(Path.cwd()):
        raise InputError(f"{folder} cannot be replaced as a whole; name a new folder inside it")
    names = {entry.name for entry in folder.iterdir()}
    if not names:
        return
    if not {SUMMARY, FACTORS} <= names:
        raise InputError(f"{folder} is not empty and is not a result; choose a new or empty folder")
    if not overwrite:
        raise InputError(f"{folder} already holds a result; choose another folder, or pass --overwrite")
    if strangers := sorted(names - {SUMMARY, FACTORS, PREVIOUS, REPORT}):
        raise InputError(f"{folder} also holds {strangers[0]}, which overwriting would delete; move it first")


@contextmanager
def staged(folder: Path, overwrite: bool) -> Iterator[Path]:
    """Yields a hidden folder whose `result` becomes `folder` if the block ends without an error."""
    check_destination(folder, overwrite)
    folder = folder.resolve()
    staging = _hidden_beside(folder, "partial")
    draft = staging / "result"
    existing = nearest_folder(folder)
    new_folders = [parent for parent in folder.parents if existing in parent.parents]
    try:
        draft.mkdir(parents=True)
        yield staging
        with ThreadPoolExecutor(_SYNC_THREADS) as pool:
            list(pool.map(_sync, [*draft.rglob("*"), draft, *(new.parent for new in new_folders)]))
        check_destination(folder, overwrite)
        _publish(draft, folder, overwrite)
    except OSError as error:
        raise ElasticError(f"{folder}: cannot write the result: {error.strerror or error}") from error
    finally:
        shutil.rmtree(staging, ignore_errors=True)


def _publish(draft: Path, folder: Path, overwrite: bool) -> None:
    # A rename replaces only an empty folder, so of two racing exports one fails here.
    if not (overwrite and folder.exists()):
        draft.rename(folder)
        _sync(folder.parent)
        return
    old = folder.rename(_hidden_beside(folder, "replaced"))
    try:
        draft.rename(folder)
    except BaseException:
        if not folder.exists():
            old.rename(folder)
        raise
    _sync(folder.parent)
    shutil.rmtree(old, ignore_errors=True)


def write_whole(path: Path, content: str | bytes) -> None:
    """Replaces one file in a single step."""
    if path.exists() and not path.is_file():
        raise InputError(f"{path} is a folder or a device; name a file to write")
    target = Path(os.path.realpath(path))
    draft = _hidden_beside(target, "partial")
    try:
        draft.write_bytes(content.encode() if isinstance(content, str) else content)
        _sync(draft)
        draft.replace(target)
    except OSError as error:
        raise InputError(f"{path}: cannot write: {error.strerror}") from error
    finally:
        with suppress(OSError):
            draft.unlink()


def _hidden_beside(path: Path, suffix: str) -> Path:
    return path.with_name(f".{path.name}.{secrets.token_hex(8)}.{suffix}")


def _sync(path: Path) -> None:
    try:
        files.sync(path)
    except OSError as error:
        # Results go to shared drives, and some of those cannot sync a folder.
        if error.errno != errno.EINVAL or not path.is_dir():
            raise
