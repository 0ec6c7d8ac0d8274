"""The requests that find the input's files and describe them."""

import msgspec

from elastic_cp.protocol.core.ports import Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.input.whereabouts import Whereabouts
from elastic_cp.tensor.source import InputFile, InputOptions, Schema


class Trouble(msgspec.Struct, frozen=True):
    """Why a machine cannot tell which files it has."""

    text: str
    path: str = ""
    """That it could not look at, if that is known."""
    is_fault: bool = True
    """Of a disk or a mount, which may pass. Otherwise a permission or a link is in the way."""
    nearest: tuple[str, Whereabouts] | None = None
    """For those: the folder that was named, or the deepest above it that the machine could look at."""
    point: str = ""
    """The mount point that lacks its disk, if that is the cause."""


class Listing(msgspec.Struct, frozen=True):
    """A machine's answer: these files, none, or with `trouble`, that it cannot tell."""

    files: tuple[InputFile, ...] = ()
    whereabouts: Whereabouts = Whereabouts()
    trouble: Trouble | None = None
    outside: tuple[str, ...] = ()
    """The patterns that were passed over."""
    unmounted: tuple[Trouble, ...] = ()
    """Beside the files, the missing disks that may have more."""
    disks: tuple[tuple[str, str], ...] = ()
    """As in `Member`, but as they are now."""
    sources: tuple[str, ...] = ()
    """The disks and servers in which it has searched."""
    manifests: tuple[Manifest, ...] = ()


class ListInputs(Request[Listing], frozen=True):
    patterns: tuple[str, ...]
    only_allowed: bool = False
    """Passes over the patterns outside the data folders, which may be meant for the client's machine."""


class ListShare(Request[tuple[int, list[InputFile], list[Manifest]]], frozen=True):
    """Asks for a hash of all the files' names and stamps, for every `step`th file, and for the manifests."""

    patterns: tuple[str, ...]
    first: int
    step: int


class Describe(Request[list[Schema | None]], frozen=True):
    sources: tuple[Source, ...]
    options: InputOptions


class HashInput(Request[str], frozen=True):
    source: Source
