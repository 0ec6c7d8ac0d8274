"""When a listed id may be a stored one with other marks, as `1234 5678 0001` may be `123456780001`.

Rules:
- A mark is whatever is no letter, no digit and no number's sign. Those around an id do not count.
- Ids with the same letters and digits may be the same, wherever their marks are, and in any case.
- Zeros do not count before an id, before one of its groups, or between a prefix of letters and its number.
- Two ids may be the same if a `sought` form of one is the `loosest` or an `offered` form of the other.
- Datasets keep digests of the forms that earlier releases sought, which had all their zeros. So each form is
  offered with its zeros too.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from elastic_cp.tensor.arrays import as_arrow, as_numpy
from elastic_cp.tensor.labelling.forms import changed, loosest, replaced
from elastic_cp.tensor.labelling.spellings import text_bytes, tidied

_THOUSANDS = (
    r"^[1-9][0-9]{0,2}(([ '\x{2019}][0-9]{3})+([.,]0+)?|(,[0-9]{3})+(\.0+)?|(\.[0-9]{3})+(\.[0-9]{3}|,0+))$"
)
_FOURS = r"^[0-9]{4}(([ -][0-9]{4}){2,}([ -][0-9]{1,3})?)$"
_CENTS = r"^([^.]*[0-9])\.0+$|^([^,]*[0-9]),0+$"
_MAY_BE_THOUSANDS = r"^[1-9][0-9]{0,2}[.,]000$"
_LONG_NUMBER = "^([0-9] ?){10,}$"
_IDLE_ZEROS = "(^| )0[0-9a-z]|^[a-z]+0[0-9]+ ?$"
_UUID = "^[0-9a-f]{32}$"
_LIKE_A_REMARK = r"^#\s"


def ungrouped(texts: pa.Array) -> pa.Array:
    """Those that can only be one whole number come in plain digits."""
    texts = tidied(texts.cast(pa.string()))
    return changed(texts, f"{_THOUSANDS}|{_FOURS}", lambda ids: replaced(_without_cents(ids), ("[^0-9]", "")))


def sought(listed: pa.Array, loose: pa.Array, *, with_zeros: bool = False) -> tuple[pa.Array, pa.Array]:
    """Each listed id by its groups, and by its letters and digits alone. Both are one for most plain ids."""
    bare, pattern = _joined(groups := _groups(listed := listed.cast(pa.string()))), _pattern(loose)
    if not with_zeros:
        bare = pc.if_else(pc.match_substring_regex(bare, _UUID), bare, _without_zeros(bare))
        pattern = pc.if_else(pc.match_substring(pattern, " "), _without_zeros(pattern), pattern)
    is_plain = pc.or_(pc.equal(bare, loose), _is_no_id(listed, groups))
    return pattern, pc.if_else(is_plain, loose, as_unmarked(bare))


def offered(labels: pa.Array, loose: pa.Array) -> tuple[np.ndarray, pa.Array]:
    """Forms of the labels, with each one's position. `loose` is their `loosest`."""
    everywhere, loose = np.arange(len(labels)), loose.cast(pa.string())
    places, forms = [everywhere], [as_unmarked(loose)]
    if len(padded := _with_idle_zeros(loose)):
        places.append(padded)
        forms.append(loose.take(as_arrow(padded)))
    if len(at := np.flatnonzero(~as_numpy(pc.ascii_is_alnum(loose)))):
        texts, loose = (own.take(as_arrow(at)).cast(pa.string()) for own in (labels, loose))
        bare = _joined(groups := _groups(texts))
        is_other = pc.not_equal(pc.utf8_lower(texts), loose)  # Any other's pattern is among those.
        places += [at, at, at, at[as_numpy(is_other)]]
        forms += [bare, as_unmarked(bare), groups, _pattern(loose.filter(is_other))]
    at, all_forms = np.concatenate(places), pa.concat_arrays(forms)
    padded = _with_idle_zeros(all_forms)
    bare = _without_zeros(all_forms.take(as_arrow(padded)))
    return np.concatenate([at, at[padded]]), pa.concat_arrays([all_forms, bare])


def _with_idle_zeros(forms: pa.Array) -> np.ndarray:
    return np.flatnonzero(as_numpy(pc.match_substring_regex(forms, _IDLE_ZEROS)))


def _without_zeros(forms: pa.Array) -> pa.Array:
    return replaced(forms, ("(^| )0+([0-9a-z])", r"\1\2"), ("^([a-z]+)0+([0-9]+ ?)$", r"\1\2"))


def as_unmarked(bare: pa.Array) -> pa.Array:
    """No other form ends in a space."""
    return pc.binary_join_element_wise(bare.cast(pa.string()), "", " ")


def _pattern(loose: pa.Array) -> pa.Array:
    """It depends only on the `loosest` form, so it also finds the labels that have the same."""
    groups = _groups(loose)
    own = pc.if_else(pc.match_substring(groups, " "), groups, _joined(groups))
    return pc.if_else(pc.or_(pc.ascii_is_alnum(loose), _is_no_id(loose, groups)), loose, own)


def _is_no_id(texts: pa.Array, groups: pa.Array) -> pa.Array:
    return pc.or_(pc.equal(groups, ""), pc.match_substring_regex(texts, _LIKE_A_REMARK))


def _groups(texts: pa.Array) -> pa.Array:
    """With one space for each run of marks that counts."""
    texts = pc.utf8_lower(pc.utf8_normalize(tidied(texts), "NFKC"))
    own = r"\pL\pN\pM" if text_bytes(texts).min(initial=0) < 0 else "a-z0-9"  # The first is slow.
    texts = replaced(texts, (f"^(?:(-[0-9])|[^{own}]+)", r"\1"), (f"[^{own}]+$", ""))
    texts = replaced(_without_cents(ungrouped(texts)), (f"([{own}])[^{own}]+", r"\1 "))
    return changed(texts, _LONG_NUMBER, lambda ids: pc.replace_substring(ids, " ", ""))


def _without_cents(texts: pa.Array) -> pa.Array:
    def cut(ids: pa.Array) -> pa.Array:
        return pc.if_else(
            pc.match_substring_regex(ids, _MAY_BE_THOUSANDS), ids, replaced(ids, (_CENTS, r"\1\2"))
        )

    return changed(texts, _CENTS, cut)


def _joined(groups: pa.Array) -> pa.Array:
    return loosest(pc.replace_substring(groups, " ", ""))
