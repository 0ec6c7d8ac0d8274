"""The file in which one machine sends its share of a verification, and the check that the shares are all."""

import struct
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path, PurePath

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.staging_folder import check_file, write_whole
from elastic_cp.client.results.summary import Fingerprint, Summary
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.model.scoring.recompute import Terms
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.epochs.view import some
from elastic_cp.tensor.labelling.labels import Labels

FORMAT = 5


class Margin(msgspec.Struct, frozen=True, eq=False):
    """A part's sums of magnitudes, for the rows of one mode that it has."""

    gaps: np.ndarray
    """From each row to the next, beginning at 0. They compress better than the rows."""
    sums: np.ndarray


class Part(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Sums over some of a result's input files. They hold no label."""

    format: int = FORMAT
    job: str
    version: int
    files: list[Fingerprint]
    model: int | None = None
    """`digest_of` the result that the sums were made with. Format 1 has none."""
    nonzero_rows: int = 0
    nnz: int = 0
    total: float = 0.0
    """Of the values. Formats below 4 have none."""
    terms: Terms = (0.0, 0.0, 0.0)
    margins: list[Margin] = []
    """By mode, unless the files have no entry."""
    anchors: list[list[int]] = []
    """Under a log link, the rows of a few of its cells, around which the absent cells are drawn."""
    superseded: int = 0
    lacks_keys: bool = False
    """A later file, whose keys it was not given, may supersede more of its rows."""

    def write(self, path: Path) -> None:
        write_whole(path, stored_format.pack(self).tobytes(), _is_part, "part")

    @staticmethod
    def read(path: Path, summary: Summary) -> "Part":
        try:
            data = path.read_bytes()
        except OSError as error:
            raise InputError(f"{path}: cannot be read ({error.strerror})") from None
        if not data.startswith(stored_format.MAGIC):
            raise InputError(f"{path} was not written by `verify --save-part`")
        try:
            part = stored_format.unpack(stored_format.as_array(data), Part)
        except (ElasticError, ValueError, OSError, MemoryError, struct.error, pa.ArrowException) as error:
            raise InputError(f"{path} is cut off, damaged or from a later release ({error})") from None
        if not 1 <= part.format <= FORMAT:
            raise InputError(f"{path} has format {part.format}; this release reads format {FORMAT}")
        if (part.job, part.version) != summary.identity:
            raise InputError(
                f"{path} is of version {part.version} of job {part.job}, and the result is version "
                f"{summary.version} of job {summary.job}"
            )
        return part


def digest_of(result: ResultFolder) -> int:
    """Of the weights, labels and rows, however they are cut into files."""
    rows, labels = xxhash.xxh3_64(np.asarray(result.weights, np.float64).tobytes()), xxhash.xxh3_64()
    for mode in result.modes:
        for some_labels, some_rows in result.parts(mode):
            labels.update(Labels.from_arrow(some_labels.cast(pa.large_string())).hashes().data)
            rows.update(np.ascontiguousarray(some_rows).data)
    return rows.intdigest() ^ labels.intdigest()


def check_replaceable(path: Path) -> None:
    """With its name forgotten, as in `--save-part *.csv`, a part would land on the first input file."""
    check_file(path, _is_part, "part")


def _is_part(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(stored_format.MAGIC)) == stored_format.MAGIC


def check_coverage(summary: Summary, parts: Sequence[tuple[Path, list[Fingerprint]]]) -> None:
    """Every file of the job must be in exactly one part. Files are known by content, not by path."""
    left: dict[tuple[int, str], list[str]] = defaultdict(list)
    for file in summary.inputs:
        left[file.size, file.fingerprint].append(file.path)
    taken_by: dict[tuple[int, str], Path] = {}
    for path, files in parts:
        for file in files:
            key, name = (file.size, file.fingerprint), PurePath(file.path).name
            if key not in left:
                raise InputError(
                    f"{path} counts {file.path}, which the job did not read, or has changed since"
                )
            if not left[key]:
                raise InputError(
                    f"{file.path} is counted twice, in {taken_by[key]} and in {path}; give each part once, "
                    "and name a file that several machines have on only one of them"
                )
            left[key].remove(max(left[key], key=lambda fitted: PurePath(fitted).name == name))
            taken_by[key] = path
    if missing := sorted(path for paths in left.values() for path in paths):
        raise InputError(f"no part counts {some(missing)}")
