"""What to tell the operator about a data folder, with the words to type."""

import os
import shlex
from collections.abc import Iterable

from elastic_cp.protocol.core.wording import some
from elastic_cp.protocol.listing.messages import Shown
from elastic_cp.tensor.input import folder_stamps

_DECLARE = "elastic-cp cluster declare --cluster CLUSTER"
_MOST_NAMES = 8


def lacks(shown: Shown, wanted: str, machines: list[str]) -> str:
    path, where = shown.folder.path, some(machines)
    if shown.marker:
        return f"{path} is not mounted on {where}, or has lost its marker {shown.marker}"
    stamping = f"echo {wanted or 'empty'} > {shlex.quote(os.path.join(path, folder_stamps.NAME))}"
    if shown.is_hidden:
        return (
            f"{path} is hidden on {where} by a later mount above it. Mount it again, on top of that one. "
            f"If it is as it should be, run there: mkdir -p {shlex.quote(path)} && {stamping}"
        )
    return (
        f"{path} is not mounted on {where}, or {'has lost its stamp' if wanted else 'is empty'}. Mount it"
        f"{', or remove the folder if that mount is gone for good' * bool(shown.point)}. "
        f"If it is as it should be, run there: {stamping}"
    )


def unstamped(path: str, machines: Iterable[str]) -> str:
    return (
        f"{path} cannot be stamped on {some(sorted(machines))}, so nothing tells it from a bare mount point. "
        f"Name a file that it always has: {_DECLARE} --marker {shlex.quote(os.path.join(path, 'FILE'))}"
    )


def different(path: str, machines: Iterable[str], odd: list[str]) -> str:
    return (
        f"{path} is declared as shared, but the machines show different folders there. Mend its mount on "
        f"{some(odd)}. If it is on their own disks, name all that have a part: {as_local(path, machines)}"
    )


def out_of_reach(pattern: str, path: str, machines: Iterable[str]) -> str:
    return (
        f"{pattern} leads into the data folder {path}, but {some(sorted(machines)) or 'the nodes'} cannot "
        f"search it by that name, and may have more there. Give that input as a path within {path}"
    )


def in_doubt(path: str, is_shared: bool, machines: Iterable[str]) -> str:
    own = f"If it is on their own disks, name all that have a part: {as_local(path, machines)}"
    if is_shared:
        return f"{path} is declared as shared, but the machines have not shown the same there. {own}"
    return f"If all machines see the same {path}, run: {_DECLARE} --data-folder {shlex.quote(path)} ; {own}"


def as_local(path: str, machines: Iterable[str]) -> str:
    names = sorted(machines)
    on = shlex.quote(",".join(names)) if 0 < len(names) <= _MOST_NAMES else "@FILE"
    return f"{_DECLARE} --local-folder {shlex.quote(path)} --on {on}"
