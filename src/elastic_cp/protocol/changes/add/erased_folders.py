"""The paths by which a dataset remembers files whose folders are named for an erased label.

A salted digest stands for the label, so that a later add still knows the file.
"""

import functools
import hashlib
from collections.abc import Container, Mapping, Sequence

from elastic_cp.protocol.core.records import Source
from elastic_cp.tensor.input import path_labels
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.stored.erasures import Erased


def digester(erased: Mapping[str, bytes], salt: bytes) -> path_labels.Change:
    """A folder may call the column by another name, so any erased label counts."""

    @functools.cache
    def lists() -> list[Erased]:
        return [Erased(listed, salt) for listed in erased.values()]

    @functools.cache
    def digest(column: str, label: str) -> str | None:
        forms = Labels.from_strings([label, label.lstrip("0") or label])
        if not any(own.among(forms).any() for own in lists()):
            return None
        return (
            "erased-" + hashlib.blake2b(label.encode(), digest_size=16, key=salt, person=b"path").hexdigest()
        )

    return digest


def known(
    listed: Sequence[Source], added: Container[str], erased: Mapping[str, bytes], salt: bytes
) -> set[str]:
    """The listed paths that have such a label, and were added."""
    change = digester(erased, salt)
    renamed = ((own.file.path, path_labels.changed(own.file.path, change)) for own in listed)
    return {path for path, remembered in renamed if remembered != path and remembered in added}
