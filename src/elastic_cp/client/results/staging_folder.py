"""Result folders appear whole or not at all, and replace an earlier one only when asked to."""

import errno
import os
import shutil
import stat
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from elastic_cp import objects
from elastic_cp.client.results import layout, remote
from elastic_cp.client.results.synced import write_synced
from elastic_cp.client.scratch import DRAFT, IS_POSIX, note_place, scratch, set_aside, turn_at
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
    if os.path.ismount(folder) or folder.samefile(Path.cwd()):
        raise InputError(f"{folder} cannot be replaced as a whole; name a new folder inside it")
    if not any(folder.iterdir()):
        return
    if (stamp := layout.stamp_in(folder)) is None:
        raise InputError(f"{folder} is not empty and is not a result; choose a new or empty folder")
    if not overwrite:
        raise InputError(f"{folder} already holds a result; choose another folder, or pass --overwrite")
    if stranger := next(layout.strangers(folder, stamp), None):
        name = stranger.relative_to(folder)
        raise InputError(f"{folder} also holds {name}, which overwriting would delete; move it first")
    for inner in (each for each in (folder, *folder.rglob("*")) if IS_POSIX and each.is_dir()):
        if not (os.access(inner, os.R_OK | os.W_OK | os.X_OK) or inner.stat().st_uid == os.geteuid()):
            raise InputError(
                f"{folder} cannot be replaced: no permission to delete what {inner} holds; have its owner do "
                f"this, or run `chmod -R g+w {folder}`"
            )


def staged(
    out: str | os.PathLike[str], overwrite: bool, replaces: bytes | None = None
) -> AbstractContextManager[Path]:
    """Yields a hidden folder whose `result` becomes `out` if the block ends without an error.

    A draft that is made from the result at `out` `replaces` only the one that has that `result.json`.
    """
    return (
        remote.staged(objects.absolute(out), overwrite, replaces)
        if objects.is_url(out)
        else _staged(Path(out), overwrite, replaces)
    )


def for_nodes(out: str | os.PathLike[str], staging: Path) -> str:
    """Where nodes write their files of a result that is `staged`."""
    return remote.hidden_prefix(objects.absolute(out), staging) if objects.is_url(out) else str(staging)


@contextmanager
def _staged(folder: Path, overwrite: bool, replaces: bytes | None) -> Iterator[Path]:
    check_destination(folder, overwrite)
    folder = folder.resolve()
    existing = nearest_folder(folder)
    new_folders = [parent for parent in folder.parents if existing in parent.parents]
    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
        with scratch(folder.parent, mode=0o777) as staging:  # Nodes that see it may be of another user.
            draft = staging / DRAFT
            draft.mkdir()
            note_place(folder, staging)
            for new in (staging, draft):
                _keep_access(folder, new)
            yield staging
            for name in layout.wanted_in(staging):
                if not (draft / name).exists():
                    raise OSError(f"{name} was written, and is not there")
            for new in (draft, *draft.rglob("*")) if replaces else ():
                _keep_access(folder / new.relative_to(draft), new, with_owner=True)
            with ThreadPoolExecutor(_SYNC_THREADS) as pool:
                list(pool.map(_sync, [*draft.rglob("*"), draft, *(new.parent for new in new_folders)]))
            with turn_at(folder):
                check_destination(folder, overwrite)
                _require(replaces, folder, folder)
                if is_replaced := overwrite and folder.exists():
                    _require(replaces, set_aside(folder, staging), folder)  # The drive may have no locks.
                if not IS_POSIX and folder.exists():
                    folder.rmdir()
                draft.rename(folder)  # It replaces only an empty folder, so of two racing exports one fails.
            _sync(folder.parent)
    except OSError as error:
        raise ElasticError(f"{folder}: cannot write the result: {error.strerror or error}") from error
    if is_replaced:
        sync_removal(folder)


def sync_removal(folder: Path) -> None:
    """Of what lay beside the result. Otherwise a power cut would bring back the people whom it named."""
    try:
        _sync(folder.parent)
    except OSError as error:
        raise ElasticError(
            f"{folder}: cannot remove the earlier result: {error.strerror or error}"
        ) from error


def _require(summary: bytes | None, found: Path, place: Path) -> None:
    path = found / layout.SUMMARY
    if summary is not None and not (path.exists() and path.read_bytes() == summary):
        raise layout.Replaced.at(place)


def _keep_access(old: Path, new: Path, *, with_owner: bool = False) -> None:
    """What replaces a file or a folder is open to the same group, with the same mode and access lists."""
    if not IS_POSIX:
        return
    with suppress(FileNotFoundError):
        before = old.stat()
        mode = stat.S_IMODE(before.st_mode) | (stat.S_IRWXU if new.is_dir() else 0)
        with suppress(OSError):  # Some drives have neither groups nor modes.
            os.chown(new, -1, before.st_gid)
            os.chown(new, before.st_uid if with_owner else -1, -1)  # Only root may.
        with suppress(OSError):
            shutil.copystat(old, new)
            os.utime(new)
        with suppress(OSError):
            new.chmod(mode if new.stat().st_gid == before.st_gid else mode & ~stat.S_IRWXG)


def write_whole(
    path: Path,
    content: str | bytes,
    replaces: Callable[[Path], bool],
    kind: str,
    check: Callable[[], object] = lambda: None,
) -> None:
    """Writes one file in a single step. One that is there already must be empty, or of the same `kind`.

    If the file's folder is replaced after `check`, the draft goes with it, and nothing is written.
    """
    check_file(path, replaces, kind)
    with replacing(path) as draft:
        write_synced(draft, content.encode() if isinstance(content, str) else content)
        check()


@contextmanager
def replacing(path: Path) -> Iterator[Path]:
    """Yields the place for a draft, which becomes `path` if the block ends without an error."""
    target = Path(os.path.realpath(path))
    try:
        with scratch(target.parent) as folder:
            yield (draft := folder / "draft")
            _keep_access(target, draft)
            draft.replace(target)
        _sync(target.parent)
    except OSError as error:
        raise InputError(f"{path}: cannot write: {error.strerror}") from error


def check_file(path: Path, replaces: Callable[[Path], bool], kind: str) -> None:
    require_local(path)
    if path.exists() and not path.is_file():
        raise InputError(f"{path} is a folder or a device; name a file to write")
    if path.exists() and path.stat().st_size and not replaces(path):
        raise InputError(f"{path} exists and is not an earlier {kind}; name a new file for the {kind}")
    for folder in Path(os.path.realpath(path)).parents:
        if (
            folder.name in (layout.FACTORS, layout.PREVIOUS, layout.SUMS)
            and layout.stamp_in(folder.parent) is not None
        ):
            raise InputError(f"{path} is among a result's factors; name another place for the {kind}")


def _sync(path: Path) -> None:
    if not IS_POSIX:  # Windows syncs only what is open for writing, as each file of a draft was.
        return
    try:
        files.sync(path)
    except OSError as error:
        # Results go to shared drives, and some of those cannot sync a folder.
        if error.errno != errno.EINVAL or not path.is_dir():
            raise
