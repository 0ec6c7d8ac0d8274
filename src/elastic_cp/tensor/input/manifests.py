"""An exporter's `_manifest.json`, which says what the files themselves cannot: that they are all, and whole.

Machines that each have some of the files may have one manifest between them, a copy each, or one each for
their own files. So the manifests of all machines are taken together, and compared with the files of all.
"""

import codecs
import hashlib
import os
from collections.abc import Callable, Iterable, Sequence
from typing import Annotated

import msgspec

from elastic_cp import objects, resources
from elastic_cp.errors import InputError
from elastic_cp.tensor.input.files import unchanged
from elastic_cp.tensor.input.formats import open_table
from elastic_cp.tensor.input.formats.lines import BLOCK_BYTES, open_stored
from elastic_cp.tensor.input.formats.parquet import ParquetTable
from elastic_cp.tensor.input.search import Manifest, Search, matching
from elastic_cp.tensor.source import InputFile, InputOptions

_IF_FOREIGN = ". If the manifest is meant for another tool, rename it"


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    path: str
    """From the manifest's folder."""
    rows: int | None = None
    bytes: int | None = None
    sha256: Annotated[str, msgspec.Meta(pattern="^[0-9a-fA-F]{64}$")] | None = None


class _Contents(msgspec.Struct):
    files: list[Entry | str]


class Claim(msgspec.Struct, frozen=True):
    """What one manifest says of one file."""

    manifest: str
    entry: Entry


def claims_on(
    patterns: Sequence[str], files: Sequence[InputFile], manifests: Iterable[Manifest]
) -> dict[str, tuple[Claim, ...]]:
    """By path, for `check_file`. Raises InputError unless the files are those that the manifests list."""
    claims: dict[str, tuple[Claim, ...]] = {}
    folders = {}
    for manifest, content in sorted(set(manifests)):
        if (entries := _entries(manifest, content)) is not None:
            folders[folder := os.path.join(os.path.dirname(manifest), "")] = manifest
            for entry in entries:
                path = folder + os.path.normpath(entry.path)
                claims[path] = (*claims.get(path, ()), Claim(manifest, entry))
    patterns, paths = list(map(objects.absolute, patterns)), {file.path for file in files}
    if missing := matching(patterns, sorted(claims.keys() - paths)):
        more = f", and so are {len(missing) - 1:,} more" * (len(missing) > 1)
        raise InputError(
            f"{missing[0]}: {claims[missing[0]][0].manifest} lists this file, but it is missing{more}; "
            f"copy or export it again{_IF_FOREIGN}"
        )
    for path in sorted({file.path for file in files if file.rows} - claims.keys() - set(patterns)):
        for folder in filter(path.startswith, folders):
            raise InputError(
                f"{path}: {folders[folder]} does not list this file, so it may be of another export or "
                f"unfinished; add it to the manifest, or leave it out{_IF_FOREIGN}"
            )
    return {path: claims[path] for path in sorted(paths & claims.keys())}


def check_file(
    file: InputFile, claims: Sequence[Claim], options: InputOptions, on_step: Callable[[], object] = int
) -> None:
    """Raises InputError unless the file is as claimed. `on_step` is called after each block that is read."""
    measures: dict[str, Callable[[], int | str]] = {
        "bytes": lambda: file.size,
        "rows": lambda: _count_rows(file, options, on_step),
        "sha256": lambda: _sha256(file, on_step),
    }
    with unchanged(file):
        for name, measure in measures.items():
            stated = [(claim, said) for claim in claims if (said := getattr(claim.entry, name)) is not None]
            found = measure() if stated else None
            for claim, said in stated:
                if str(said).lower() != str(found):
                    raise InputError(
                        f'{file.path}: {claim.manifest} gives "{name}" as {said}, but the file has {found}, '
                        "so it is cut off, damaged or of another export; copy or export it again"
                    )


def check_here(patterns: Sequence[str], files: Sequence[InputFile], options: InputOptions) -> None:
    """Both checks, for input that this machine has all of."""
    manifests: list[Manifest] = []
    search = Search(None, on_manifest=manifests.append)
    for pattern in patterns:
        list(search.expand(objects.absolute(pattern)))
    claims = claims_on(patterns, files, manifests)
    with resources.thread_pool() as pool:
        listed = [file for file in files if file.path in claims]
        list(pool.map(lambda file: check_file(file, claims[file.path], options), listed))


def _entries(manifest: str, content: bytes) -> list[Entry] | None:
    """None for JSON without `files`, which is another tool's."""
    try:
        parsed = msgspec.json.decode(content.removeprefix(codecs.BOM_UTF8))
        if not isinstance(parsed, dict) or "files" not in parsed:
            return None
        listed = msgspec.convert(parsed, _Contents, strict=False).files
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f"{manifest}: cut off, or not a manifest ({error}). Write it like "
            '{"files": [{"path": "a.csv", "rows": 1000}]}, or rename it'
        ) from None
    entries = [Entry(each) if isinstance(each, str) else each for each in listed]
    for entry in entries:
        if objects.is_url(entry.path) or os.path.normpath(entry.path).split(os.sep)[0] in ("", ".", ".."):
            raise InputError(
                f"{manifest}: write {entry.path!r} as a path within the manifest's folder{_IF_FOREIGN}"
            )
    return entries


def _count_rows(file: InputFile, options: InputOptions, on_step: Callable[[], object]) -> int:
    table, rows = open_table(file.path, options), 0
    if isinstance(table, ParquetTable) or not table.rows:
        return table.rows
    name = next(iter(table.types))
    for piece in range(table.pieces):
        for chunk in table.chunks(piece, [name]):
            rows += len(chunk.columns[name])
            on_step()
    return rows


def _sha256(file: InputFile, on_step: Callable[[], object]) -> str:
    digest = hashlib.sha256()
    with open_stored(file.path) as stream:
        while block := stream.read(BLOCK_BYTES):
            digest.update(block)
            on_step()
    return digest.hexdigest()
