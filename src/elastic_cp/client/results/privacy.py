"""Which modes' labels may be shown to others. A mode is taken for people unless it is plainly not.

A size can hide a mode, and never shows one: a small network has more stops than cards, and eight drivers look
like eight fares.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.dates import spell_peoples_dates
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.names import speaks_of_birth, speaks_of_people, words_of
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.calendar import days_of
from elastic_cp.tensor.factor_files import LABEL

TIMES = "time hour hr minute day weekday dow date week month quarter season year period"
PLACES = """station stop halt platform gate terminal dock pier airport origin destination zone district
    borough city region country line route"""
KINDS = "fare tariff product category class type kind direction channel"

MOST_KINDS, MOST_NUMBERED_KINDS = 200, 20
LEAST_TWINS = 20
LABELS_LOOKED_AT = 10_000

_SORTS = "category class type kind"
"""Sorts of people are not people."""
_QUALIFIERS = "id name code number no nr num key label index idx in out on off from to start end"
_CONTACTS = (
    r"[^\s@]@[^\s@]+\.\w",
    r"\+\d[\d ()./-]{6,}",
    r"(^|[^\w.:-])\(?0(\)?[ ./-]?\d){8,}\b",
    r"\b\d{3}\)?[ .-]\d{3}[ .-]\d{3,4}\b",
    r"\b\d{1,3}(\.\d{1,3}){3}\b",
    r"(?i)(^|\[)([0-9a-f]{1,4}:)*[0-9a-f]{0,4}::[0-9a-f]{1,4}\b",
    r"(?i)\b([0-9a-f]{1,4}:){5,7}[0-9a-f]{1,4}\b",
)
"""E-mail; telephone numbers with a plus, with a trunk zero, and in threes; IPv4; IPv6; and MAC."""
_CONTACT = "|".join(f"(?:{pattern})" for pattern in _CONTACTS)
_KEY = r"(?i)[0-9a-f]{16}|[0-9a-f]{8}-[0-9a-f]{4}-|^[a-z0-9+/_-]{20,}=+$"
"""Hashes, UUIDs and base64."""
_LONG_NUMBER = r"^\D{0,4}(\d[ -]?){10,}$"
"""As of a card or a telephone."""
_NUMBERED_PLACE = r"(?i)\b(stand|stance|bay|berth|quay|track|platform|stop|gate|dock|pier) [a-z]?\d{1,3}\b"
"""The number in `Cardiff Bay stand 7` or `Ticket gate 12` is the place's, whatever the other words are."""


def subject(mode: str) -> str:
    """The word that says what a mode's labels are: `station` in `start_station_id`, `type` in `cardType`."""
    words = words_of(mode)
    words = words[: words.index("of")] if "of" in words else words
    nouns = [word for word in words if word not in _QUALIFIERS.split()]
    return nouns[-1] if nouns else ""


def is_among(mode: str, *subjects: str) -> bool:
    return any(subject(mode) in (word, f"{word}s") for words in subjects for word in words.split())


def why_hidden(result: ResultFolder, mode: str) -> str | None:
    """None for a mode whose labels are safe to show, the earlier result's among them."""
    if mode not in result.exported_modes:
        return "the result does not hold them"
    column, part = result.summary.made_from(mode)
    if (part and speaks_of_birth(column)) or _is_named_like_people(result, mode):
        return "they may stand for people"
    if part not in (None, "date"):  # The hours of `card_tap_time` name nobody.
        return None
    earlier, time_format = result.previous_factor(mode), result.summary.options.get("time_format")
    for labels in (result.labels(mode), *([earlier[LABEL].combine_chunks()] if earlier else [])):
        if is_text(labels.type) and pc.any(pc.match_substring_regex(labels, _CONTACT)).as_py():
            return "some look like people's addresses"
        if (days := days_of(labels)) is not None or part:
            if days is None or result.summary.may_be_peoples_dates(mode, days.tolist()):
                return "they may be people's dates"
        elif is_among(mode, TIMES) and spell_peoples_dates(mode, labels, time_format):
            return "they may be people's dates"
        elif _look_like_ids(mode, labels):
            return "they may stand for people"
    return "they may stand for people" if _is_a_twin_of_people(result, mode) else None


def _look_like_ids(mode: str, labels: pa.Array) -> bool:
    """Under a name that says otherwise."""
    if is_among(mode, KINDS) and len(labels) > MOST_KINDS:
        return True
    if not (is_text(labels.type) or pa.types.is_integer(labels.type)):
        return False
    texts = labels[:LABELS_LOOKED_AT].cast(pa.large_string())
    pattern = _KEY if is_among(mode, TIMES) else f"{_KEY}|{_LONG_NUMBER}"
    if 2 * len(texts.filter(pc.match_substring_regex(texts, pattern))) > len(texts):
        return True
    if not is_among(mode, KINDS):
        texts = pc.replace_substring_regex(texts, _NUMBERED_PLACE, " ")
    stems = pc.replace_substring_regex(texts.filter(pc.match_substring_regex(texts, r"\d")), r"\d+", "")
    return any(
        each["counts"] > MOST_NUMBERED_KINDS and (is_among(mode, KINDS) or speaks_of_people(each["values"]))
        for each in pc.value_counts(stems).to_pylist()
    )


def _is_a_twin_of_people(result: ResultFolder, mode: str) -> bool:
    """It has one label for each person: as many, and with the same totals where those can be told."""

    def totals(mode: str) -> np.ndarray:
        return np.sort(result.matrix(mode) @ result.weights)

    def is_twin(other: str) -> bool:
        if not result.summary.has_counts or other not in result.exported_modes:
            return True
        return bool(np.abs(totals(other) - totals(mode)).sum() <= 0.02 * result.weights.sum())

    if (size := _size(result, mode)) < LEAST_TWINS or result.summary.made_from(mode)[1]:
        return False
    alike = (other for other in result.modes if _size(result, other) == size)
    return any(_is_named_like_people(result, other) and is_twin(other) for other in alike)


def _is_named_like_people(result: ResultFolder, mode: str) -> bool:
    if is_among(mode, KINDS) and _size(result, mode) > MOST_KINDS:
        return True
    return not is_harmless(mode)


def is_harmless(mode: str) -> bool:
    """As far as its name tells."""
    return is_among(mode, *([_SORTS] if speaks_of_people(mode) else [TIMES, PLACES, KINDS]))


def _size(result: ResultFolder, mode: str) -> int:
    return result.shape[result.mode_index(mode)]


def maybe_people(result: ResultFolder) -> list[str]:
    """Longest first, and those that only their labels give away last."""
    modes = sorted(result.modes, key=lambda mode: -_size(result, mode))
    named = [mode for mode in modes if _is_named_like_people(result, mode)]
    others = (mode for mode in modes if mode not in named and mode in result.exported_modes)
    return named + [mode for mode in others if _look_like_ids(mode, result.labels(mode))]


def people_in(result: ResultFolder) -> str | None:
    return next(iter(maybe_people(result)), None)


def mode_to_assign(result: ResultFolder) -> str:
    """People, or else the longest mode that is not a time: a week has more hours than a town has stops."""
    by_size = dict(zip(result.modes, result.shape, strict=True))
    return people_in(result) or max(by_size, key=lambda mode: (not is_among(mode, TIMES), by_size[mode]))


def hidden_modes(result: ResultFolder, show: list[str], hide: list[str]) -> dict[str, str]:
    """Each with its reason, in the order of the modes. `show` and `hide` are the user's word."""
    for mode in show:
        result.files(mode)
    for mode in hide:
        result.mode_index(mode)
    reasons = {
        mode: "they were left out on request" if mode in hide else why_hidden(result, mode)
        for mode in result.modes
        if mode in hide or mode not in show
    }
    return {mode: reason for mode, reason in reasons.items() if reason}
