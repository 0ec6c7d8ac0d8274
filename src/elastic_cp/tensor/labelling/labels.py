"""Lists of labels: 64-bit integers, or text."""

import ctypes
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
import pyarrow as pa

from elastic_cp.errors import IS_ONLY_THE_CLIENT
from elastic_cp.libraries import address, plain
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.bindings import call, native_array

TRIAL_LABELS = 1 << 15


class NativeLabels(ctypes.Structure):
    _fields_ = (("count", ctypes.c_int64), ("values", ctypes.c_void_p), ("text", ctypes.c_void_p))

    def borrowed(self) -> "Labels":
        """Valid while native code keeps them."""
        if self.text is None:
            return Labels(native_array(self.values, self.count, np.int64))
        offsets = native_array(self.values, self.count + 1, np.int64)
        return Labels(offsets, native_array(self.text, int(offsets[-1]), np.uint8))


class Labels(msgspec.Struct, frozen=True, eq=False):
    """Labels are equal only if their integers or bytes are, whatever their hashes."""

    values: np.ndarray
    """int64: the labels, or for text the offsets of each label and of the end, starting at 0."""
    text: np.ndarray | None = None
    """uint8, UTF-8."""

    def __len__(self) -> int:
        return len(self.values) - (self.text is not None)

    @staticmethod
    def from_arrow(array: pa.Array | pa.ChunkedArray) -> "Labels":
        """From integers, strings or a dictionary array of either, without nulls. Shares memory if it can."""
        if isinstance(array, pa.ChunkedArray):
            array = array.combine_chunks()
        if array.null_count:
            raise ValueError("a label is null")
        if pa.types.is_dictionary(array.type):
            return Labels.from_arrow(array.dictionary).take(as_numpy(array.indices))
        if pa.types.is_integer(array.type):
            return Labels(as_numpy(array).astype(np.int64, copy=False))
        if not len(array):
            return Labels.from_strings([])
        if array.type not in (pa.string(), pa.large_string()):
            array = array.cast(pa.large_string())
        _, offset_buffer, text = array.buffers()
        offset_type = np.int32 if array.type == pa.string() else np.int64
        offsets = np.frombuffer(offset_buffer, offset_type, array.offset + len(array) + 1)[array.offset :]
        return Labels(
            np.subtract(offsets, offsets[0], dtype=np.int64),
            np.frombuffer(text or b"", np.uint8)[offsets[0] : offsets[-1]],
        )

    @staticmethod
    def from_strings(strings: Sequence[str]) -> "Labels":
        encoded = [string.encode() for string in strings]
        lengths = np.array([len(label) for label in encoded], np.int64)
        return Labels(offsets_of(lengths), np.frombuffer(b"".join(encoded), np.uint8))

    @staticmethod
    def concatenate(parts: Sequence["Labels"]) -> "Labels":
        """Joins one or more lists of the same kind."""
        if len(parts) == 1:
            return parts[0]
        texts = [part.text for part in parts if part.text is not None]
        if not texts:
            return Labels(np.concatenate([part.values for part in parts]))
        starts = offsets_of(np.array([len(text) for text in texts]))
        ends = np.concatenate([starts[:1], *(part.values[1:] for part in parts)])
        ends[1:] += np.repeat(starts[:-1], [len(part) for part in parts])
        return Labels(ends, np.concatenate(texts))

    def mean_bytes(self) -> float:
        """Of a label's text. 0 for integers."""
        return 0.0 if self.text is None else len(self.text) / max(1, len(self))

    def to_arrow(self) -> pa.Array:
        """int64 or string; large_string if the text passes 2 GiB."""
        kind, buffers = pa.int64(), [self.values]
        if self.text is not None and len(self.text) < 2**31:
            kind, buffers = pa.string(), [self.values.astype(np.int32), self.text]
        elif self.text is not None:
            kind, buffers = pa.large_string(), [self.values, self.text]
        return pa.Array.from_buffers(kind, len(self), [None, *(pa.py_buffer(plain(b)) for b in buffers)])

    def to_list(self) -> list[Any]:
        return list(self.to_arrow().to_pylist())

    def as_text(self) -> "Labels":
        return self if self.text is not None else Labels.from_arrow(self.to_arrow().cast(pa.large_string()))

    def slice(self, start: int, stop: int) -> "Labels":
        if self.text is None:
            return Labels(self.values[start:stop])
        offsets = self.values[start : stop + 1]
        return Labels(offsets - offsets[0], self.text[offsets[0] : offsets[-1]])

    def take(self, positions: Array) -> "Labels":
        if self.text is None:
            return Labels(self.values[positions])
        chosen = positions.astype(np.int64, copy=False)
        offsets = np.empty(len(chosen) + 1, np.int64)
        try:
            call("labels_find_offsets", pointer := self.pointer(), chosen, len(chosen), offsets)
        except ValueError:
            raise IndexError("a position is negative or beyond the labels") from None
        text = np.empty(offsets[-1], np.uint8)
        call("labels_take", pointer, chosen, len(chosen), offsets, text)
        return Labels(offsets, text)

    def equals(self, other: "Labels") -> bool:
        if self.text is None or other.text is None:
            return self.text is other.text and np.array_equal(self.values, other.values)
        return np.array_equal(self.values, other.values) and np.array_equal(self.text, other.text)

    def hashes(self) -> Array:
        """uint64, the same on every machine and in every release."""
        hashes = np.empty(len(self), np.uint64)
        call("labels_hash", self.pointer(), hashes)
        return hashes

    def hash_order(self) -> Array:
        """The positions that sort the labels by hash, and labels that share a hash by their text."""
        hashes = self.hashes()
        order = np.argsort(hashes)
        hashes = hashes[order]
        if self.text is not None and len(ties := np.flatnonzero(hashes[1:] == hashes[:-1])):
            tied = np.union1d(ties, ties + 1)
            keys = zip(hashes[tied], self.take(order[tied]).to_list(), order[tied], strict=True)
            order[tied] = [position for _, _, position in sorted(keys)]
        return order

    def encode(self) -> tuple["Labels", Array]:
        """The distinct labels in order of appearance, and each label's position among them (uint32)."""
        codes, firsts = self._number()
        return self.take(firsts), codes

    def in_hash_order(self) -> tuple["Labels", Array]:
        """The distinct labels in the order of a layer's rows, and each label's row (uint32)."""
        count, found = len(self), np.zeros(1, np.int64)
        slots, scratch = np.empty(2 << count.bit_length(), np.uint32), np.empty((2 * count, 2), np.uint64)
        rows, firsts = np.empty(count, np.uint32), np.empty(count, np.int64)
        call("labels_in_hash_order", self.pointer(), slots, len(slots), scratch, rows, firsts, found)
        return self.take(firsts[: found[0]]), rows

    def positions_in(self, other: "Labels") -> Array:
        """Where each label first is in `other` (int64), or -1. An integer matches its plain decimal text."""
        if (self.text is None) != (other.text is None):
            return self.as_text().positions_in(other.as_text())
        codes, firsts = Labels.concatenate([other, self])._number()
        positions = firsts[codes[len(other) :]]
        return np.where(positions < len(other), positions, -1)

    def all_plain_integers(self) -> bool:
        """Whether every label survives a round trip through int64: `7` does, `007` and `+7` do not."""
        if self.text is None:
            return True
        try:
            # Arrow words an error for every label that is no number, so a few are tried first.
            self.slice(0, min(len(self), 100)).to_arrow().cast(pa.int64())
            integers = self.to_arrow().cast(pa.int64())
        except pa.ArrowInvalid:
            return False
        return Labels.from_arrow(integers).as_text().equals(self)

    def plain_arrays(self) -> tuple[Array, Array | None]:
        """Its values and its text, as native code can read them."""
        if (text := self.text) is not None:
            text = plain(text) if len(text) else np.zeros(1, np.uint8)  # NULL would mean integers
        return plain(self.values), text

    def pointer(self) -> ctypes.c_void_p:
        """A `Labels *` for native code, which keeps its arrays alive."""
        values, text = self.plain_arrays()
        native = NativeLabels(len(self), values.ctypes.data, None if text is None else text.ctypes.data)
        pointer = ctypes.c_void_p(ctypes.addressof(native))
        pointer.keeps = (native, values, text)  # type: ignore[attr-defined]
        return pointer

    def _number(self) -> tuple[Array, Array]:
        codes, firsts = np.empty(len(self), np.uint32), np.empty(len(self), np.int64)
        distinct = np.zeros(1, np.int64)
        call("labels_encode", self.pointer(), codes, firsts, distinct)
        return codes, firsts[: distinct[0]]


class TextIndex:
    """For looking up many lists in one list of texts, from any thread."""

    def __init__(self, texts: Labels) -> None:
        self._texts, self._slots = texts, np.zeros(4 << len(texts).bit_length(), np.uint32)
        call("labels_index", texts.pointer(), self._slots, len(self._slots))

    def positions_of(self, texts: Labels) -> Array:
        """Where each first is (int32), or -1."""
        found = np.empty(len(texts), np.int32)
        call("labels_find", self._texts.pointer(), self._slots, len(self._slots), texts.pointer(), found)
        return found


class MergedLabels(ctypes.Structure):
    """Room for native code to write labels into, as in merge.h."""

    _fields_ = NativeLabels._fields_

    def __init__(self, most: int, most_text_bytes: int | None) -> None:
        """Without the latter they are integers."""
        self._values = np.empty(most + 1, np.int64)
        self._text = None if most_text_bytes is None else np.empty(most_text_bytes + 1, np.uint8)
        self._values[0] = 0
        super().__init__(0, address(self._values), address(self._text))

    def labels(self) -> Labels:
        if self._text is None:
            return Labels(self._values[: self.count].copy())
        return Labels(self._values[: self.count + 1].copy(), self._text[: self._values[self.count]].copy())


def merged_labels(lists: Sequence[Labels]) -> tuple[Labels, Array]:
    """`in_hash_order` of all together, which is quicker where their hashes are spread over one range."""
    if IS_ONLY_THE_CLIENT:
        return Labels.concatenate(lists).in_hash_order()
    arrays = [own.plain_arrays() for own in lists]
    described = np.array([(len(own), *map(address, its)) for own, its in zip(lists, arrays, strict=True)])
    rows = np.empty(sum(map(len, lists)), np.uint32)
    merged = MergedLabels(len(rows), None if lists[0].text is None else sum(own.values[-1] for own in lists))
    call("merge_labels", described, len(lists), len(rows), rows, ctypes.byref(merged))
    return merged.labels(), rows


def coded_if_repeated(texts: pa.Array) -> pa.Array:
    """Strings without nulls as a dictionary, unless few of the first repeat, as among cards."""
    trial = Labels.from_arrow(texts[:TRIAL_LABELS])
    codes, firsts = trial._number()
    if len(firsts) >= 0.75 * len(trial):
        return texts
    words, codes = (
        (trial.take(firsts), codes) if len(trial) == len(texts) else Labels.from_arrow(texts).encode()
    )
    return pa.DictionaryArray.from_arrays(as_arrow(codes.view(np.int32)), words.to_arrow(), safe=False)


def ranges_of(hashes: Array, count: int) -> Array:
    """In which of so many equal ranges each hash lies, by its upper 32 bits (uint32)."""
    call("labels_ranges_of", hashes, len(hashes), count, ranges := np.empty(len(hashes), np.uint32))
    return ranges


def used_codes(codes: Array, count: int) -> Array:
    """For each number below `count`, whether it is among the codes, which have 32 bits."""
    call("columns_mark_codes", codes, len(codes), used := np.zeros(count, np.bool_), count)
    return used


def recoded(codes: Array, new_codes: Array) -> Array:
    """`new_codes[codes]`, for 32 bits each. NumPy would first widen the codes."""
    call(
        "columns_recode", codes, len(codes), new_codes, len(new_codes), out := np.empty(len(codes), np.int32)
    )
    return out


def row_hashes(columns: Sequence[pa.Array]) -> Array:
    """uint64, of the labels of one or more columns together."""
    hashes = np.zeros(len(columns[0]), np.uint64)
    for column in columns:
        if pa.types.is_dictionary(column.type):
            own = Labels.from_arrow(column.dictionary).hashes().take(as_numpy(column.indices))
        else:
            own = Labels.from_arrow(column).hashes()
        call("labels_extend_hashes", hashes, own, len(hashes))
    return hashes


def offsets_of(lengths: Array) -> Array:
    """0, then the running sums."""
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets
