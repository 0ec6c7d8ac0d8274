"""Which modes' labels may be shown to others. A mode is taken for people unless it is plainly not.

Sizes cannot tell: a small network has more stops than cards, and eight drivers look like eight fares.
"""

import re

import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.client.results.folder import ResultFolder

TIMES = "time hour hr minute day weekday dow date week month quarter season year period"
PLACES = """station stop halt platform gate terminal dock pier airport origin destination zone district
    borough city region country line route"""
KINDS = "fare tariff product category class type kind direction channel"

_QUALIFIERS = "id name code number no nr num key label index idx in out on off from to start end"
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])|[^\W\d_a-zA-Z]+")
_CONTACT = r"[^\s@]@[^\s@]+\.\w|^\+\d[\d ()-]{6,}$|^\d{1,3}(\.\d{1,3}){3}$"
"""An e-mail address, a telephone number or an IP address."""


def subject(mode: str) -> str:
    """The word that says what a mode's labels are: `station` in `start_station_id`, `type` in `cardType`."""
    words = [word.lower() for word in _WORD.findall(mode)]
    words = words[: words.index("of")] if "of" in words else words
    nouns = [word for word in words if word not in _QUALIFIERS.split()]
    return nouns[-1] if nouns else ""


def is_among(mode: str, *subjects: str) -> bool:
    return any(subject(mode) in (word, f"{word}s") for words in subjects for word in words.split())


def why_hidden(result: ResultFolder, mode: str) -> str | None:
    """None for a mode whose labels are safe to show."""
    if mode not in result.exported_modes:
        return "the result does not hold them"
    if not is_among(mode, TIMES, PLACES, KINDS):
        return "they may stand for people"
    labels = result.labels(mode)
    is_text = labels.type in (pa.string(), pa.large_string())
    if is_text and pc.any(pc.match_substring_regex(labels, _CONTACT)).as_py():
        return "some look like people's addresses"
    return None


def people_in(result: ResultFolder) -> str | None:
    """The longest mode that may be people."""
    modes = [mode for mode in result.modes if not is_among(mode, TIMES, PLACES, KINDS)]
    return max(modes, key=lambda mode: result.shape[result.mode_index(mode)], default=None)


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
