"""Finds people's labels in an exported result, and removes them with their rows."""

import ast
import contextlib
import re
import secrets
import shutil
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from itertools import compress
from pathlib import Path
from urllib.parse import unquote

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.results.factor import damage_named
from elastic_cp.client.results.folder import ResultFolder, previous_file
from elastic_cp.client.results.kept_sums import blurred
from elastic_cp.client.results.layout import EARLIER, FIRST, OWN
from elastic_cp.client.results.spread import spread_of
from elastic_cp.client.results.staging_folder import staged
from elastic_cp.client.results.sum_files import write_sums
from elastic_cp.client.results.summary import Event, Summary, without_paths
from elastic_cp.client.results.synced import written
from elastic_cp.client.scratch import DRAFT
from elastic_cp.errors import InputError
from elastic_cp.tensor.arrays import as_arrow, as_numpy, text_array
from elastic_cp.tensor.factor_files import GROUP_ROWS, LABEL
from elastic_cp.tensor.input import path_labels
from elastic_cp.tensor.input.unknown.declared import Unknown
from elastic_cp.tensor.labelling import marks
from elastic_cp.tensor.labelling.forms import as_hex_digits, canonical, columns_in, loosest
from elastic_cp.tensor.labelling.spellings import trimmed
from elastic_cp.tensor.source import Mode
from elastic_cp.tensor.stored import erased_names
from elastic_cp.tensor.stored.erasures import as_stored

_QUOTED = re.compile(r"""(?=(?<!\w)((['"])(?:\\.|(?!\2)[^\\])*\2))""")
"""Messages give labels by `repr`. These overlap, so that a stray apostrophe hides none."""
_UUID = re.compile("[0-9a-f]{29,32}")
"""In its loosest form. No two ids of that length are alike by chance."""
_TEXT = Mode(name="", kind="text", label_type="string")
_TYPED = {
    "integers": replace(_TEXT, kind="integer", label_type="int64"),
    "bytes": replace(_TEXT, as_hex=True),
}


def names_in(mode: str) -> set[str]:
    """In lower case: those under which a list reaches the mode's labels."""
    return {mode.lower(), *(half.strip() for half in mode.lower().split("+"))}


class Erasure:
    """Making one reads the labels of the listed modes, and changes nothing."""

    def __init__(
        self, result: ResultFolder, lists: Mapping[str, Sequence[str]], *, exact_labels: bool = False
    ) -> None:
        self._result, self._options = result, result.summary.reading()
        by_mode = defaultdict[str, list[str]](list)
        for name, labels in lists.items():
            by_mode[name.lower()] += labels
        self._is_exact = exact_labels or self._options.exact_labels
        for name, kind in self._typed_modes(by_mode).items():
            if own := by_mode.get(name.lower()):
                own += as_stored(own, _TYPED[kind], self._options)
        self._lists = {name: text_array(labels) for name, labels in by_mode.items()}
        self._loosest = {name: self._loose_forms(labels) for name, labels in self._lists.items()}
        self._rows: dict[Path, np.ndarray] = {}
        self.held: dict[str, int] = {}
        """By mode, how many of the labels have rows."""
        for mode in (mode for mode in result.exported_modes if self._lists.keys() & names_in(mode)):
            with resources.thread_pool() as pool:
                paths = self._files(mode)
                self._rows |= zip(paths, pool.map(self._rows_in, paths, [mode] * len(paths)), strict=True)
            if count := sum(len(self._rows[path]) for path in result.files(mode)):
                self.held[mode] = count
        self._summary = self._erased(result.summary)
        found = {whose: sums for whose in (OWN, EARLIER) if (sums := result.sums(whose))}
        self._sums = {
            whose: own.lacking(lambda mode, labels: self._are_listed(mode, labels.to_arrow()))
            for whose, own in found.items()
        }
        self._is_in_sums = any(self._sums[whose] is not own for whose, own in found.items())

    @property
    def is_needed(self) -> bool:
        return self._summary != self._result.summary or any(map(len, self._rows.values())) or self._is_in_sums

    def carry_out(self) -> None:
        """Replaces the result in one step. Its report goes, since that may show any label."""
        result = self._result
        for mode in (mode for mode, size in zip(result.modes, self._summary.shape, strict=True) if not size):
            raise InputError(f"{result.location} has no other {mode}; delete the whole result")
        # The patterns stay as these people made them, so `strip` must judge them by the rows as they are now.
        spread = self._summary.spread | {mode: own for mode in self.held if (own := spread_of(result, mode))}
        indices = self._summary.erased_indices | {
            mode: span for mode in self.held if (span := result.indices(mode))
        }
        with (
            staged(result.location, overwrite=True, replaces=result.as_opened) as staging,
            resources.thread_pool() as pool,
        ):
            paths = [path for mode in result.exported_modes for path in self._files(mode)]
            copies = (staging / DRAFT / path.relative_to(result.path) for path in paths)
            try:
                list(pool.map(self._copy, paths, copies))
            finally:
                result.check_unchanged()
            for whose, sums in self._sums.items():
                write_sums(staging / DRAFT, whose, blurred(sums) if self.held else sums)
            replace(self._summary, spread=spread, erased_indices=indices, erasure=secrets.token_hex(8)).write(
                staging / DRAFT
            )

    def _typed_modes(self, listed: Collection[str]) -> Mapping[str, str]:
        """Before format 4 only the labels tell. A column with both `07` and `7` was exported as text."""
        result = self._result
        if result.summary.typed_modes is not None or self._is_exact:
            return result.summary.typed_modes or {}
        modes = (mode for mode in result.exported_modes if mode.lower() in listed)
        firsts = ((mode, path) for mode in modes for path in result.files(mode)[:1])
        return {mode: "integers" for mode, path in firsts if pa.types.is_integer(self._labels_in(path).type)}

    def _loose_forms(self, labels: pa.Array) -> pa.Array:
        """Several rounds of them. Any column may have held bytes, unless the result says which did."""
        rounds = [loose := loosest(texts := labels.cast(pa.string())), *marks.sought(texts, loose)]
        if self._result.summary.typed_modes is None:
            rounds.append(loosest(pc.coalesce(as_hex_digits(texts), texts)))
        return pa.concat_arrays(rounds)

    def _files(self, mode: str) -> list[Path]:
        earlier = [previous_file(self._result.path, mode, kind) for kind in ("", FIRST)]
        return [*self._result.files(mode), *filter(Path.exists, earlier)]

    def _labels_in(self, path: Path) -> pa.Array:
        try:
            with damage_named(path):
                return pq.ParquetFile(path).read([LABEL])[LABEL].combine_chunks()
        except InputError:
            self._result.check_unchanged()
            raise

    def _rows_in(self, path: Path, mode: str) -> np.ndarray:
        labels = self._labels_in(path)
        for name, own in columns_in(mode, labels):
            self._refuse_doubts(name, own.filter(as_arrow(self._are_listed(name, own))))
        return np.flatnonzero(self._are_listed(mode, labels))

    def _refuse_doubts(self, mode: str, near: pa.Array) -> None:
        if not len(near):
            return
        doubtful = near.filter(as_arrow(~self._are_spelled_alike(mode, near)))
        found = self._listed_as(mode, doubtful).tolist()
        for label, form, at in zip(doubtful.to_pylist(), loosest(doubtful).to_pylist(), found, strict=True):
            if not _UUID.fullmatch(form):
                listed = self._lists[mode.lower()][at].as_py()
                raise InputError(
                    f"{self._result.location} has the {mode} {str(label)!r}, which may be the listed "
                    f"{listed!r}; if it is, list it as {label}, and otherwise say --exact-labels"
                )

    def _are_listed(self, name: str, labels: pa.Array) -> np.ndarray:
        """In any spelling, unless the user has said that each spelling is a label of its own."""
        if len(ends := columns_in(name, labels)) > 1:
            return np.asarray(np.logical_or(*(self._are_listed(*end) for end in ends)))
        if name.lower() not in self._lists or not len(labels):
            return np.zeros(len(labels), np.bool_)
        if self._is_exact:
            return self._are_spelled_alike(name, labels)
        return self._listed_as(name, labels) >= 0

    def _listed_as(self, name: str, labels: pa.Array) -> np.ndarray:
        """For each label, the position of a listed one that may be the same, or -1."""

        def places(forms: pa.Array) -> np.ndarray:
            found = as_numpy(pc.index_in(forms, self._loosest[name.lower()]).fill_null(-1))
            return np.where(found < 0, -1, found % max(1, len(self._lists[name.lower()])))

        found, (at, forms) = places(loose := loosest(labels)), marks.offered(labels, loose)
        np.maximum.at(found, at, places(forms))
        return found

    def _are_spelled_alike(self, name: str, labels: pa.Array) -> np.ndarray:
        own, listed = (canonical(each, _TEXT, self._options) for each in (labels, self._lists[name.lower()]))
        return as_numpy(pc.or_(pc.is_in(own, listed), pc.is_in(trimmed(own), listed)))

    def _erased(self, summary: Summary) -> Summary:
        """A `--where` that names such a label keeps only its hashes, as one of a list does."""
        options = dict(summary.options)
        for at, own in enumerate(self._options.where):
            if self._are_listed(own.name, text_array(own.labels)).any():
                options["where"] = filters = list(options["where"])
                filters[at] = filters[at] | {"labels": []}
        tables = [
            own.without(lambda name, cells: self._are_listed(name, text_array(cells)))
            for own in self._options.lookup
        ]
        if tables != list(self._options.lookup):
            options["lookup"] = msgspec.json.decode(msgspec.json.encode(tables))
        unknown = options.get("unknown") and msgspec.convert(options["unknown"], Unknown)
        if unknown and (left := self._unknown_without(unknown)) != unknown:
            options["unknown"] = msgspec.json.decode(msgspec.json.encode(left))
        erased = {mode: count + summary.erased_labels.get(mode, 0) for mode, count in self.held.items()}
        shape = [
            size - self.held.get(mode, 0) for mode, size in zip(summary.modes, summary.shape, strict=True)
        ]
        paths = [path_labels.changed(own.path, self._star_if_listed) for own in summary.inputs]
        starred = self._starring(paths)
        inputs = [replace(own, path=starred(path)) for own, path in zip(summary.inputs, paths, strict=True)]
        events = [self._event_without(replace(own, text=starred(own.text))) for own in summary.events]
        summary = replace(summary, options=options, events=events, inputs=inputs).with_labels(
            lambda mode, own: (~self._are_listed(mode, text_array(own))).tolist()
        )
        return replace(summary, shape=shape, erased_labels=summary.erased_labels | erased)

    def _starring(self, paths: Sequence[str]) -> Callable[[str], str]:
        """A file or a folder may be named for a rider."""
        runs = [*{run for name in erased_names.names_in(paths) for run in erased_names.ids_in(name)}]
        texts = text_array([unquote(run, errors="backslashreplace") for run in runs])
        found = {run for name in self._lists for run in compress(runs, self._are_listed(name, texts))}
        return partial(erased_names.replaced, runs=found, by=lambda _: "*") if found else str

    def _star_if_listed(self, column: str, label: str) -> str | None:
        """A folder may call the column by another name."""
        return "*" if any(self._are_listed(name, text_array([label])).any() for name in self._lists) else None

    def _event_without(self, event: Event) -> Event:
        text = path_labels.changed_text(event.text, self._star_if_listed)
        forms = text, without_paths(text), "its text named an erased label"
        return replace(event, text=next(text for text in forms if not self._quotes_any(text)))

    def _quotes_any(self, text: str) -> bool:
        for quoted, _ in _QUOTED.findall(text):
            with contextlib.suppress(SyntaxError, ValueError):  # Then it is no label.
                label = text_array([ast.literal_eval(quoted)])
                if any(self._are_listed(name, label).any() for name in self._lists):
                    return True
        return False

    def _unknown_without(self, unknown: Unknown) -> Unknown:
        """Without the rows that name such a label. If none is left, it is as after `strip`."""
        if unknown.packed is None:
            return unknown
        rows, names_one = unknown.rows(), np.zeros(unknown.count, np.bool_)
        for name, labels, codes in zip(rows.columns, rows.labels, rows.codes, strict=True):
            names_one |= np.isin(codes, np.flatnonzero(self._are_listed(name, text_array(labels))))
        if not names_one.any():
            return unknown
        if names_one.all():
            return replace(unknown, packed=None)
        return Unknown.of(rows.chosen(np.flatnonzero(~names_one)), is_inherited=unknown.is_inherited)

    def _copy(self, original: Path, copy: Path) -> None:
        copy.parent.mkdir(parents=True, exist_ok=True)
        if not len(rows := self._rows.get(original, ())):
            with original.open("rb") as source, written(copy) as file:
                shutil.copyfileobj(source, file)
            return
        with damage_named(original):
            table = pq.ParquetFile(original).read()
        if len(kept := np.delete(np.arange(len(table)), rows)):
            with written(copy) as file:
                pq.write_table(table.take(as_arrow(kept)), file, GROUP_ROWS, compression="zstd")
