"""Labels that a dataset must never hold again. It keeps only salted digests of them.

A digest is a sieve, which spares nearly all labels the rest, and BLAKE2b of the label keyed by the salt.
A listed label has an exact one as the column's text, and an integer has another. Then come the one or two
forms of `marks.py`. They find the labels that may be the same, and the bits above a sieve say what becomes of
those. The longest list fits a job's record with three digests a label. Only `1.000` to `999.000` take four.
"""

import enum
import hashlib
import itertools
import re
from collections.abc import Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow.compute as pc

from elastic_cp.errors import InputError
from elastic_cp.model.block import Array
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.labelling import marks
from elastic_cp.tensor.labelling.forms import canonical, loosest
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.labelling.spellings import trimmed_if_padded
from elastic_cp.tensor.source import InputOptions, Mode, Schema

SALT_BYTES = 16
DIGEST = np.dtype([("sieve", "<u4"), ("hash", "V16")])
_LOOSE = b"loose"
_SIEVE_BITS = 22
_SIEVE_MASK = (1 << _SIEVE_BITS) - 1
_MOST_ZEROS = 256
_UUID = re.compile("[0-9a-f]{32}")
_TOKEN = re.compile("<label ([0-9]+)>")


class _Kind(enum.IntEnum):
    EXACT = 0
    NEAR = 1
    """Other spellings are refused."""
    SAME = 2
    """They are erased too: a UUID is one id in any."""
    APART = 3
    """They are other people's, as the user has said. It takes the `NEAR` digest of the same form away."""


class Fate(NamedTuple):
    """Of one listed label."""

    token: str
    """Stands for it in the ledger and the logs, where it tells nothing. `with_labels` puts the label back."""
    is_found: bool
    near: str | None
    """The form of another label that may be the same."""


class Met(msgspec.Struct, frozen=True):
    """The hashes of the digests that some labels have matched."""

    found: set[bytes] = set()
    near: dict[bytes, str] = {}
    """Each with the form of a label that is not erased."""

    @staticmethod
    def total(parts: Sequence["Met"]) -> "Met":
        near = {digest: form for own in parts for digest, form in own.near.items()}
        return Met({digest for own in parts for digest in own.found}, near)

    def fates(self, listed: bytes, first: int) -> list[Fate]:
        """`listed` is from `digests`. The erasure has so many labels before its `first`."""
        table = np.frombuffer(listed, DIGEST)
        is_loose, hashes = table["sieve"] >> _SIEVE_BITS > 0, table["hash"].tolist()
        ends = np.flatnonzero(is_loose & ~np.append(is_loose[1:], False)) + 1
        by_label = (hashes[start:end] for start, end in itertools.pairwise([0, *ends.tolist()]))
        return [
            Fate(
                f"<label {number}>",
                not self.found.isdisjoint(own),
                next(filter(None, map(self.near.get, own)), None),
            )
            for number, own in enumerate(by_label, first)
        ]


def column_called(dataset: str, columns: Schema, name: str) -> Mode:
    if (column := columns.mode_called(name)) is None or column.time_part:
        names = ", ".join(mode.name for mode in columns.modes if not mode.time_part)
        raise InputError(f"dataset {dataset} has no column of labels called {name!r}; it has {names}")
    return column


def carried_over(dataset: str, columns: Schema, erased: Mapping[str, bytes]) -> dict[str, bytes]:
    """A deleted dataset's digests, by the columns of the next one of its name."""
    found = {own.name.lower(): own.name for own in columns.modes if not own.time_part}
    for name in (own for own in erased if own.lower() not in found):
        raise InputError(
            f"labels of {name!r} were erased from the earlier dataset {dataset}, but this one would not "
            f"store that column. Store it; or run `elastic-cp dataset delete {dataset} --forget-erasures`"
        )
    return {found[name.lower()]: own for name, own in erased.items()}


def as_stored(labels: Sequence[str], column: Mode, options: InputOptions) -> list[str]:
    """As the column would hold them. One of integers may yet become one of text."""
    texts, of_text = text_array(labels), Mode(name=column.name, kind="text", label_type="string")
    own = canonical(marks.ungrouped(texts) if column.kind == "integer" else texts, column, options)
    return list(pc.coalesce(own, canonical(texts, of_text, options)).to_pylist())


def digests(
    labels: Sequence[str], salt: bytes, as_listed: Mapping[str, str] | None = None, *, are_exact: bool = False
) -> bytes:
    """Of labels `as_stored`, in their order. `as_listed` has the user's spelling of each."""
    texts = Labels.from_strings(labels)
    written = text_array([(as_listed or {}).get(label, label) for label in labels])
    loose = _loosest(texts)
    sought = partial(marks.sought, written, loose.to_arrow().cast("string"))
    # An exact list also lifts the guards that an earlier release has set for its labels.
    forms = (
        texts,
        texts,
        *map(Labels.from_arrow, (*sought(), *(sought(with_zeros=True) if are_exact else ()))),
    )
    table, is_due = np.empty((len(labels), len(forms)), DIGEST), np.ones((len(labels), len(forms)), np.bool_)
    for at, own in enumerate(forms):
        table["sieve"][:, at] = _sieves(own, salt)
        table["hash"][:, at] = np.array(_hashes(own, salt, is_loose=at > 1), "V16")
    plain = [at for at, label in enumerate(labels) if _is_plain_integer(label)]
    as_integers = _integer_sieves([labels[at] for at in plain], salt)
    # Where both sieves are one, the second digest is set apart for `Erased._is_anothers`.
    table["sieve"][plain, 1] = as_integers ^ (as_integers == table["sieve"][plain, 0])
    kinds = np.full((len(labels), len(forms) - 2), _Kind.APART if are_exact else _Kind.NEAR, np.uint32)
    if not are_exact:
        kinds[[at for at, own in enumerate(loose.to_list()) if _UUID.fullmatch(own)], 0] = _Kind.SAME
    table["sieve"][:, 2:] |= kinds << _SIEVE_BITS
    for one, other in itertools.combinations(range(len(forms)), 2):
        is_due[:, other] &= table[:, other] != table[:, one]
    return table[is_due].tobytes()


def count(listed: bytes) -> int:
    """The labels of one erasure's `digests`."""
    return len(Met().fates(listed, 0))


def with_labels(message: str, labels: Sequence[str]) -> str:
    return _TOKEN.sub(lambda found: repr(labels[int(found[1])]), message)


def joined(earlier: bytes, listed: bytes, *, keeps_apart: bool = False) -> bytes:
    """Sorted, so that their order tells nothing. `keeps_apart` is for a dataset with `--exact-labels`."""
    table = np.frombuffer(earlier + listed, DIGEST).copy()
    kinds = table["sieve"] >> _SIEVE_BITS
    if keeps_apart:
        kinds[kinds == _Kind.SAME] = _Kind.NEAR
        table["sieve"] = table["sieve"] & _SIEVE_MASK | kinds << _SIEVE_BITS
    is_lifted = (kinds == _Kind.NEAR) & np.isin(table["hash"], table["hash"][kinds == _Kind.APART])
    table = table[~is_lifted & (kinds != _Kind.APART)]
    return np.unique(table.view(f"V{DIGEST.itemsize}")).tobytes()


def has_more(one: bytes, other: bytes) -> bool:
    """Whether it lists a label that the other lacks. What they say of other spellings does not count."""
    table, kind = np.frombuffer(one, DIGEST), f"V{DIGEST.itemsize}"
    exact = table[table["sieve"] >> _SIEVE_BITS == _Kind.EXACT]
    return not np.isin(exact.view(kind), np.frombuffer(other, kind)).all()


def tags(labels: Labels, salt: bytes) -> Array:
    """uint64: the first four bytes of each label's exact digest, and of its loose one."""
    texts, key, halves = (
        labels.as_text(),
        np.frombuffer(salt, np.uint8),
        np.empty((2, len(labels)), np.uint32),
    )
    for own, person, half in zip((texts, _loosest(texts)), (b"", _LOOSE), halves, strict=True):
        call(
            "tags_hash", own.pointer(), key, len(key), np.frombuffer(person.ljust(16, b"\0"), np.uint64), half
        )
    return halves.T.copy().view(np.uint64).ravel()


class Erased:
    def __init__(self, listed: bytes, salt: bytes) -> None:
        table, self._salt = np.frombuffer(listed, DIGEST), salt
        self._table = table[np.argsort(table["sieve"])]
        self._sieves = np.ascontiguousarray(self._table["sieve"])
        self._kinds = set(np.unique(self._sieves >> _SIEVE_BITS).tolist())
        self._passes = np.zeros(len(_Kind) << _SIEVE_BITS, np.bool_)
        self._passes[self._sieves] = True

    def among(self, labels: Labels) -> Array:
        """A truth for each label."""
        return self.judged(labels, Met(), doubts=False)[0]

    def has_tags(self, tags: Array) -> Array:
        """A truth for each of the `tags`. It errs toward erasing: any digest will do."""
        known = np.ascontiguousarray(self._table["hash"]).view(np.uint32)[::4]
        return np.asarray(np.isin(tags.view(np.uint32), known).reshape(-1, 2).any(axis=1))

    def judged(self, labels: Labels, met: Met, *, doubts: bool = True) -> tuple[Array, list[int]]:
        """With the positions of the other labels that may be the same as one. `met` notes both."""
        is_erased, doubted = np.zeros(len(labels), np.bool_), []
        matches = self._exact_matches(labels)
        if labels.text is not None and (bare := trimmed_if_padded(labels.to_arrow())) is not None:
            matches += self._exact_matches(Labels.from_arrow(bare))
        is_loose = labels.text is not None and self._kinds & {_Kind.SAME, _Kind.NEAR if doubts else None}
        loose = _loosest(labels) if is_loose else labels.slice(0, 0)
        for at, digest in (*matches, *self._matches(loose, _Kind.SAME)):
            is_erased[at] = True
            met.found.add(digest)
        for at, digest in self._near(labels, loose) if doubts and _Kind.NEAR in self._kinds else ():
            if not is_erased[at]:
                doubted.append(at)
                met.near[digest] = _form(str(labels.slice(at, at + 1).to_list()[0]))
        return is_erased, sorted({*doubted})

    def _near(self, labels: Labels, loose: Labels) -> Iterator[tuple[int, bytes]]:
        if labels.text is None:
            yield from self._matches(Labels.from_arrow(marks.as_unmarked(labels.to_arrow())), _Kind.NEAR)
            return
        yield from self._matches(loose, _Kind.NEAR)
        places, forms = marks.offered(labels.to_arrow(), loose.to_arrow())
        yield from ((int(places[at]), own) for at, own in self._matches(Labels.from_arrow(forms), _Kind.NEAR))

    def _exact_matches(self, labels: Labels) -> list[tuple[int, bytes]]:
        matches = list(self._matches(labels, _Kind.EXACT))
        if labels.text is None or not matches:
            return matches
        found = labels.take(np.array([at for at, _ in matches])).to_list()
        plain = [own for own in map(str, found) if _is_plain_integer(own)]
        alike = _integer_sieves(plain, self._salt) == _sieves(Labels.from_strings(plain), self._salt)
        spared = {plain[at] for at in np.flatnonzero(alike) if self._is_anothers(plain[at])}
        return [match for match, own in zip(matches, found, strict=True) if own not in spared]

    def _is_anothers(self, label: str) -> bool:
        """Whether the digest of `7`, whose text has the integer's sieve, is only format 3's for `007`."""
        alone = Labels.from_strings([label])
        apart = self._table["hash"][self._sieves == _sieves(alone, self._salt)[0] ^ 1].tolist()
        padded = Labels.from_strings([label.zfill(len(label) + more) for more in range(1, _MOST_ZEROS)])
        return _hashes(alone, self._salt)[0] not in apart and any(self._matches(padded, _Kind.EXACT))

    def _matches(self, labels: Labels, kind: _Kind) -> Iterator[tuple[int, bytes]]:
        """Sieve and hash must be of one digest: format 3 listed `007` also with the hash of the integer 7."""
        if kind not in self._kinds:
            return
        sieves = (_sieves(labels, self._salt) | kind << _SIEVE_BITS).astype(np.uint32)
        passed = np.flatnonzero(self._passes[sieves])
        firsts, ends = (
            self._sieves.searchsorted(sieves[passed] + np.uint32(step)).tolist() for step in (0, 1)
        )
        hashes = _hashes(labels.take(passed), self._salt, is_loose=kind != _Kind.EXACT)
        known = self._table["hash"]
        for at, digest, first, end in zip(passed.tolist(), hashes, firsts, ends, strict=True):
            if digest in known[first:end].tolist():
                yield at, digest


def _sieves(labels: Labels, salt: bytes) -> Array:
    salted = labels.hashes() ^ np.uint64(int.from_bytes(salt[:8]))
    return np.asarray(Labels(salted.view(np.int64)).hashes() >> (64 - _SIEVE_BITS)).view(np.int64)


def _integer_sieves(labels: Sequence[str], salt: bytes) -> Array:
    return _sieves(Labels(np.array(list(map(int, labels)), np.int64)), salt)


def _hashes(labels: Labels, salt: bytes, *, is_loose: bool = False) -> list[bytes]:
    salted, found = hashlib.blake2b(digest_size=16, key=salt, person=_LOOSE * is_loose), []
    for text in labels.as_text().to_arrow().cast("large_binary").to_pylist():
        (own := salted.copy()).update(text)
        found.append(own.digest())
    return found


def _loosest(texts: Labels) -> Labels:
    return Labels.from_arrow(loosest(texts.to_arrow()))


def _is_plain_integer(label: str) -> bool:
    return bool(re.fullmatch("0|-?[1-9][0-9]{0,18}", label)) and -(2**63) <= int(label) < 2**63


def _form(label: str) -> str:
    """How it is spelled, and not whose it is: `0041B7` has the form `0099X9`."""
    rest = label.lstrip("0")
    masked = (
        "9" if own.isdigit() else "X" if own.isupper() else "x" if own.isalpha() else own for own in rest
    )
    return "0" * (len(label) - len(rest)) + "".join(masked)
