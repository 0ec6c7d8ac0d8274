"""Labels that a list has only in another spelling of a number, a truth or a clock."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_numpy, is_text, text_array
from elastic_cp.tensor.input.columns import cells
from elastic_cp.tensor.labelling import left_out
from elastic_cp.tensor.labelling.forms import loosest
from elastic_cp.tensor.labelling.spellings import holds_byte, is_bare, length_range, words_of

_TRUTHS = (("true", "t", "1"), ("false", "f", "0"))
"""Only the word shows that the others are truths: a route `T` is not the route `1`."""


def refuse(option: str, hashes: str, labels: pa.Array, found: np.ndarray) -> None:
    """`found` are those that the list has. It holds only hashes, so each is tried in other spellings."""
    if not is_text((words := words_of(labels)).type) or not len(words):
        return
    near = _as_truths(words, hashes) | _as_numbers(words, hashes)
    near = near if words is labels else near.take(as_numpy(labels.indices))
    cause = f"and a label of {option} may be the same; name it too, or say --exact-labels to keep them apart"
    cells.refuse(labels, near & ~found, cause)


def _as_truths(words: pa.Array, hashes: str) -> np.ndarray:
    alike = []
    for word, *short in _TRUTHS if length_range(words)[0] <= len("false") else ():
        has_word, *has_short = left_out.among_but_for_case(text_array([word, *short]), hashes).tolist()
        alike += short * has_word + [word] * any(has_short)
    if not alike:
        return np.zeros(len(words), np.bool_)
    return as_numpy(pc.is_in(pc.ascii_lower(words), text_array(alike)))


def _as_numbers(words: pa.Array, hashes: str) -> np.ndarray:
    """Two labels with commas are a map's cells, like `12,5` and `12,50`."""
    near = np.zeros(len(words), np.bool_)
    if is_bare(words) and not holds_byte(words, b":"):
        return near
    is_number = pc.match_substring_regex(words, r"^[-+]?[0-9]*[+.,:][0-9:.]+( ?[AP]M)?$")
    forms = loosest(numbers := words.filter(is_number))
    has_comma, is_clock = pc.match_substring(numbers, ","), pc.match_substring(numbers, ":")
    with_commas = pc.if_else(has_comma, forms, pc.replace_substring(forms, ".", ","))
    padded = pc.replace_substring_regex(forms, "^([0-9]:)", r"0\1")
    for own in (forms, pc.if_else(is_clock, padded, with_commas)) if len(numbers) else ():
        longer = pc.replace_substring_regex(own, "^([0-9]+:[0-9]+)$", r"\1:00")
        for spelled in (own, pc.replace_substring_regex(longer, "([.,][0-9])$", r"\10")):
            near[as_numpy(is_number)] |= left_out.among(spelled, hashes)
    return near
