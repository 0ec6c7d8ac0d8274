"""Labels whose rows are left out of a fit. Jobs and results keep their hashes, and not the list itself."""

import base64
import re
from collections.abc import Iterable, Sequence
from functools import lru_cache

import numpy as np
import pyarrow as pa

from elastic_cp.errors import InputError
from elastic_cp.tensor import arrow_compute as pc
from elastic_cp.tensor.arrays import as_numpy, is_text, text_array
from elastic_cp.tensor.labelling.float_ids import ROUNDED, SPOILT
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.spellings import (
    as_read,
    text_bytes,
    trimmed_if_padded,
    without_comma_and_zeros,
    without_idle_zeros,
)

_MOST_BYTES = 640_000
"""Of hashes, which every reader of a job is sent. A label takes 8 to 32."""
_SIEVE_PLACES = 1 << 20
_UNPADDED = np.uint64(1 << 63)
"""Flipped in the hash of a listed id without its leading zeros."""
_LOWERED = np.uint64(1 << 62)
"""Flipped in the hash of a listed label in lower case."""
_UUID = "(?i)^" + "-?".join(f"([0-9a-f]{{{digits}}})" for digits in (8, 4, 4, 4, 12)) + "$"
_UUID_FORMS = (r"\1\2\3\4\5", r"\1-\2-\3-\4-\5")
_UUID_DIGITS = 32


def refuse_rounded(option: str, labels: Sequence[str]) -> None:
    """Such an id matches no row, so the rows that were meant would be fitted."""
    spelled = as_read(text_array(labels))
    for label in spelled.filter(pc.match_substring_regex(spelled, SPOILT)).to_pylist():
        raise InputError(f"{option}: {label!r} {ROUNDED}")


def packed(labels: Sequence[str]) -> str:
    """Each label counts as it is written, as the readers would spell it, and as an integer."""
    spelled = without_comma_and_zeros(as_read(text_array(labels)))
    texts = spelled.to_pylist()
    numbers = [int(label) for label in texts if re.fullmatch("-?0*[0-9]{1,19}", label)]
    integers = np.array([number for number in numbers if -(2**63) <= number < 2**63], np.int64)
    unpadded = Labels.from_strings(list({*without_idle_zeros(spelled).to_pylist()} - {*texts}))
    lowered = Labels.from_strings(list({*pc.utf8_lower(spelled).to_pylist()} - {*texts}))
    hashes = Labels.from_strings([*labels, *texts]).hashes(), Labels(integers).hashes()
    near = unpadded.hashes() ^ _UNPADDED, lowered.hashes() ^ _LOWERED
    every = np.sort(np.concatenate([*hashes, *near]))
    distinct = np.delete(every, np.flatnonzero(every[1:] == every[:-1]))  # `unique` imports for 50 ms.
    return base64.b64encode(distinct.astype("<u8").tobytes()).decode()


def joined(lists: Iterable[tuple[str, str]]) -> tuple[tuple[str, str], ...]:
    """One list for each mode, with the labels of all its lists that were `packed`."""
    by_mode: dict[str, tuple[str, bytes]] = {}
    for mode, listed in lists:
        name, earlier = by_mode.get(mode.lower(), (mode, b""))
        hashes = np.unique(np.frombuffer(earlier + base64.b64decode(listed), "<u8"))
        by_mode[mode.lower()] = name, hashes.tobytes()
    if sum(len(hashes) for _, hashes in by_mode.values()) > _MOST_BYTES:
        raise InputError(
            "--leave-out adds to the earlier result's lists, and together they are too long; "
            "filter the input instead, and fit it afresh"
        )
    return tuple((mode, base64.b64encode(hashes).decode()) for mode, hashes in by_mode.values())


def among(column: pa.Array, listed: str, *, but_for_zeros: bool = False) -> np.ndarray:
    """Which labels of a batch are in a list that was `packed`, or would be if neither had leading zeros."""
    if pa.types.is_dictionary(column.type):
        return among(column.dictionary, listed, but_for_zeros=but_for_zeros).take(as_numpy(column.indices))
    if is_text(column.type) and (bare := trimmed_if_padded(column)) is not None:
        return np.asarray(among(bare, listed, but_for_zeros=but_for_zeros) | _found(column, listed, None))
    if but_for_zeros and is_text(column.type):
        column = without_comma_and_zeros(column)
        found, padded = _found(column, listed, _UNPADDED), pc.starts_with(column, "0")
        if padded.true_count:
            found[as_numpy(padded)] = _found(without_idle_zeros(column.filter(padded)), listed, _UNPADDED)
        return found
    return _found(column, listed, None)


def among_as_uuids(column: pa.Array, listed: str) -> np.ndarray:
    """A UUID is one id with or without its dashes, in either case."""
    if pa.types.is_dictionary(column.type):
        return among_as_uuids(column.dictionary, listed).take(as_numpy(column.indices))
    found = np.zeros(len(column), np.bool_)
    if is_text(column.type) and len(column) and pc.max(pc.binary_length(column)).as_py() >= _UUID_DIGITS:
        coded = column.dictionary_encode()
        is_uuid = as_numpy(pc.match_substring_regex(coded.dictionary, _UUID))
        spellings = (pc.replace_substring_regex(coded.dictionary, _UUID, form) for form in _UUID_FORMS)
        for texts in spellings if is_uuid.any() else ():
            found |= (among_but_for_case(texts, listed) & is_uuid).take(as_numpy(coded.indices))
    return found


def among_but_for_case(column: pa.Array, listed: str) -> np.ndarray:
    if pa.types.is_dictionary(column.type):
        return among_but_for_case(column.dictionary, listed).take(as_numpy(column.indices))
    if not is_text(column.type):
        return np.zeros(len(column), np.bool_)
    is_ascii = text_bytes(column).max(initial=0) < 128  # Its case changes ten times as fast.
    lower, upper = (pc.ascii_lower, pc.ascii_upper) if is_ascii else (pc.utf8_lower, pc.utf8_upper)
    # The lists in earlier releases' results were not lowered.
    either: np.ndarray = _found(lower(column), listed, _LOWERED)
    either |= _found(upper(column), listed, None)
    return either


def _found(column: pa.Array, listed: str, flipped: np.uint64 | None) -> np.ndarray:
    known, sieve = _unpacked(listed)
    hashes = Labels.from_arrow(column).hashes()
    found: np.ndarray = sieve.take((hashes & np.uint64(_SIEVE_PLACES - 1)).view(np.int64))
    found[found] = np.isin(hashes[found], known if flipped is None else np.append(known, known ^ flipped))
    return found


@lru_cache(maxsize=8)
def _unpacked(listed: str) -> tuple[np.ndarray, np.ndarray]:
    """The hashes, and a table of their low bits, which spares most rows the search."""
    known, sieve = np.frombuffer(base64.b64decode(listed), "<u8"), np.zeros(_SIEVE_PLACES, np.bool_)
    sieve[known & np.uint64(_SIEVE_PLACES - 1)] = True
    return known, sieve
