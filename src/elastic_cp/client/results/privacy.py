"""Which modes' labels may be shown to others. A mode is taken for people unless it is plainly not.

A size can hide a mode, and never shows one: a small network has more stops than cards, and eight drivers look
like eight fares.
"""

import re

import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.names import speaks_of_birth, speaks_of_people
from elastic_cp.tensor.arrays import is_text
from elastic_cp.tensor.factor_files import LABEL

TIMES = "time hour hr minute day weekday dow date week month quarter season year period"
PLACES = """station stop halt platform gate terminal dock pier airport origin destination zone district
    borough city region country line route"""
KINDS = "fare tariff product category class type kind direction channel"

MOST_KINDS = 200

_SORTS = "category class type kind"
"""Sorts of people are not people."""
_QUALIFIERS = "id name code number no nr num key label index idx in out on off from to start end"
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_a-zA-Z]+")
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


def words_of(mode: str) -> list[str]:
    return [word.lower() for word in _WORD.findall(mode)]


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
    # The hours of `card_tap_time` name nobody, but the dates of `customer_since` may.
    is_personal = speaks_of_people(column) if part == "date" else bool(part) and speaks_of_birth(column)
    if is_personal or _is_named_like_people(result, mode):
        return "they may stand for people"
    earlier = result.previous_factor(mode)
    for labels in (result.labels(mode), *([earlier[LABEL]] if earlier else [])):
        if is_text(labels.type) and pc.any(pc.match_substring_regex(labels, _CONTACT)).as_py():
            return "some look like people's addresses"
        if is_among(mode, KINDS) and len(labels) > MOST_KINDS:
            return "they may stand for people"
    return None


def _is_named_like_people(result: ResultFolder, mode: str) -> bool:
    if is_among(mode, KINDS) and _size(result, mode) > MOST_KINDS:
        return True
    return not is_among(mode, *([_SORTS] if speaks_of_people(mode) else [TIMES, PLACES, KINDS]))


def _size(result: ResultFolder, mode: str) -> int:
    return result.shape[result.mode_index(mode)]


def maybe_people(result: ResultFolder) -> list[str]:
    """Longest first."""
    modes = [mode for mode in result.modes if _is_named_like_people(result, mode)]
    return sorted(modes, key=lambda mode: -_size(result, mode))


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
