"""The requests that find the input's files and describe them."""

import msgspec

from elastic_cp.protocol.core.folders import DataFolder, Declaration
from elastic_cp.protocol.core.ports import Epoch, Request
from elastic_cp.protocol.core.records import Source
from elastic_cp.tensor.input.folder_stamps import Stamp
from elastic_cp.tensor.input.search import Manifest
from elastic_cp.tensor.layout.survey import Survey
from elastic_cp.tensor.source import InputFile, InputOptions, Schema


class Trouble(msgspec.Struct, frozen=True):
    """Why a machine cannot tell which files it has."""

    text: str
    is_fault: bool = True
    """Of a disk or a mount, which may pass. Otherwise a permission or a link is in the way."""
    is_broken_link: bool = False
    """It may lead into a folder that is not mounted."""


class Shown(msgspec.Struct, frozen=True):
    """A data folder, or a mount below one, to which the patterns lead on one machine."""

    folder: DataFolder
    stamp: Stamp
    patterns: tuple[str, ...] = ()
    files: tuple[int, ...] = ()
    """Which of the listing's files it accounts for."""
    links: str = ""
    """A hash of the links in it that were followed, if there were any."""
    marker: str = ""
    point: str = ""
    """For a mount below a data folder, its real path."""
    is_mounted: bool = False
    is_hidden: bool = False
    """Something is mounted there, beneath a later mount."""


class Listing(msgspec.Struct, frozen=True):
    """A machine's answer: these files, none, or with `trouble`, that it cannot tell."""

    files: tuple[InputFile, ...] = ()
    folders: tuple[Shown, ...] = ()
    trouble: Trouble | None = None
    outside: tuple[str, ...] = ()
    """The patterns that were passed over."""
    manifests: tuple[Manifest, ...] = ()
    points: tuple[str, ...] = ()
    """Its mounts below the data folders, wherever the patterns lead."""
    removed_points: tuple[str, ...] = ()


class Briefing(msgspec.Struct, frozen=True):
    """What one machine needs from the ledger to look at its data folders."""

    changes: Declaration = Declaration()
    stamped: tuple[tuple[str, str], ...] = ()
    """The folders whose ids are recorded, each with the machine or `ALL`. They get no new stamp."""
    own_points: tuple[str, ...] = ()
    """Where this machine has had mounts."""
    points: tuple[str, ...] = ()
    """Where any machine has."""


class ListInputs(Request[Listing], frozen=True):
    patterns: tuple[str, ...]
    only_allowed: bool = False
    """Passes over the patterns outside the data folders, which may be meant for the client's machine."""
    briefing: Briefing | None = None
    """Without one, the answer says nothing of folders."""
    most_files: int | None = None


class ListShare(Request[tuple[int, list[InputFile], list[Manifest]]], frozen=True):
    """Asks for a hash of all the files' names and stamps, for every `step`th file, and for the manifests."""

    patterns: tuple[str, ...]
    first: int
    step: int


class FindFiles(Request[list[InputFile]], frozen=True):
    """Answered with those that exist, and may be read."""

    paths: tuple[str, ...]


class Describe(Request[list[Schema | None]], frozen=True):
    sources: tuple[Source, ...]
    options: InputOptions
    epoch: Epoch | None = None
    rows: int = 0
    """Of all that job's files."""


class SurveyPiece(Request[Survey | None], frozen=True):
    epoch: Epoch
    source: Source
    piece: int
    schema: Schema
    options: InputOptions
    loss: str


class HashInput(Request[str], frozen=True):
    source: Source
