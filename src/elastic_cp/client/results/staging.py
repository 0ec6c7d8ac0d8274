"""Result folders appear whole or not at all, and replace an earlier one only when asked to."""

import errno
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from elastic_cp import objects
from elastic_cp.client.results import layout, remote
from elastic_cp.client.scratch import scratch, set_aside
from elastic_cp.cluster.storage import files
from elastic_cp.errors import ElasticError, InputError, require_local, require_utf8

_SYNC_THREADS = 16


def check_destination(out: str | os.PathLike[str], overwrite: bool) -> None:
    """Refuses a folder that a result could not be put in, so that nobody waits for a fit to learn it."""
    if objects.is_url(out):
        remote.check_destination(objects.absolute(out), overwrite)
        remote.check_writable(objects.absolute(out))
        return
    require_local(folder := Path(out))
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
    if not any(folder.iterdir()):
        return
    if (modes := layout.modes_in(folder)) is None:
        raise InputError(f"{folder} is not empty and is not a result; choose a new or empty folder")
    if not overwrite:
        raise InputError(f"{folder} already holds a result; choose another folder, or pass --overwrite")
    if stranger := next(layout.strangers(folder, modes), None):
        name = stranger.relative_to(folder)
        raise InputError(f"{folder} also holds {name}, which overwriting would delete; move it first")


def staged(out: str | os.PathLike[str], overwrite: bool) -> AbstractContextManager[Path]:
    """Yields a hidden folder whose `result` becomes `out` if the block ends without an error."""
    return (
        remote.staged(objects.absolute(out), overwrite)
        if objects.is_url(out)
        else _staged(Path(out), overwrite)
    )


def for_nodes(out: str | os.PathLike[str], staging: Path) -> str:
    """Where nodes write their files of a result that is `staged`."""
    return remote.hidden_prefix(objects.absolute(out), staging) if objects.is_url(out) else str(staging)


@contextmanager
def _staged(folder: Path, overwrite: bool) -> Iterator[Path]:
    check_destination(folder, overwrite)
    folder = folder.resolve()
    existing = nearest_folder(folder)
    new_folders = [parent for parent in folder.parents if existing in parent.parents]
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        with scratch(folder.parent, mode=0o777) as staging:  # Nodes that see it may be of another user.
            draft = staging / "result"
            draft.mkdir()
            yield staging
            with ThreadPoolExecutor(_SYNC_THREADS) as pool:
                list(pool.map(_sync, [*draft.rglob("*"), draft, *(new.parent for new in new_folders)]))
            check_destination(folder, overwrite)
            if overwrite and folder.exists():
                set_aside(folder, staging)
            draft.rename(folder)  # It replaces only an empty folder, so of two racing exports one fails.
            _sync(folder.parent)
    except OSError as error:
        raise ElasticError(f"{folder}: cannot write the result: {error.strerror or error}") from error


def write_whole(path: Path, content: str | bytes, replaces: Callable[[Path], bool], kind: str) -> None:
    """Writes one file in a single step. One that is there already must be empty, or of the same `kind`."""
    check_file(path, replaces, kind)
    target = Path(os.path.realpath(path))
    try:
        with scratch(target.parent) as folder:
            draft = folder / "draft"
            draft.write_bytes(content.encode() if isinstance(content, str) else content)
            _sync(draft)
            draft.replace(target)
    except OSError as error:
        raise InputError(f"{path}: cannot write: {error.strerror}") from error


def check_file(path: Path, replaces: Callable[[Path], bool], kind: str) -> None:
    require_local(path)
    if path.exists() and not path.is_file():
        raise InputError(f"{path} is a folder or a device; name a file to write")
    if path.exists() and path.stat().st_size and not replaces(path):
        raise InputError(f"{path} exists and is not an earlier {kind}; name a new file for the {kind}")
    for folder in Path(os.path.realpath(path)).parents:
        if folder.name in (layout.FACTORS, layout.PREVIOUS) and layout.modes_in(folder.parent) is not None:
            raise InputError(f"{path} is among a result's factors; name another place for the {kind}")


def _sync(path: Path) -> None:
    try:
        files.sync(path)
    except OSError as error:
        # Results go to shared drives, and some of those cannot sync a folder.
        if error.errno != errno.EINVAL or not path.is_dir():
            raise
