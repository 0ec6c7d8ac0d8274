"""Keeps the labels of an add's `--where` out of the ledger, whose log would outlast their erasure.

Rules:
- An add's record has a token for each label, which holds its hashes. So its spelling is still checked.
- A dataset keeps no token. Once its long column is known, the client names the labels of the other filters.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.tensor.labelling.users import SHOWN_BY_NAME
from elastic_cp.tensor.source import Filter, InputOptions, Mode

_OPEN, _CLOSE = "<label ", ">"


def veiled(options: InputOptions) -> InputOptions:
    def with_tokens(own: Filter) -> Filter:
        if not own.labels or own.time_part or own.name.lower() in SHOWN_BY_NAME:
            return own
        tokens = (_OPEN + Filter.packed([label], options.exact_labels) + _CLOSE for label in own.labels)
        return replace(own, labels=tuple(tokens), is_veiled=True)

    return replace(options, where=tuple(map(with_tokens, options.where)))


def hashes_of(label: str, own: Filter, options: InputOptions) -> str:
    """Of one of the filter's labels, as `Filter.packed` gives them."""
    return label[len(_OPEN) : -len(_CLOSE)] if own.is_veiled else Filter.packed([label], options.exact_labels)


def unveiled(message: str, options: InputOptions) -> str:
    """`options` have the labels."""
    for own, other in zip(options.where, veiled(options).where, strict=True):
        for label, token in zip(own.labels, other.labels, strict=True):
            message = message.replace(repr(token), repr(label)).replace(token, label)
    return message


def without_tokens(filters: Sequence[Filter]) -> tuple[Filter, ...]:
    return tuple(replace(own, labels=()) if own.is_veiled else own for own in filters)


def named(stored: Sequence[Filter], given: Sequence[Filter], long_column: Mode) -> tuple[Filter, ...]:
    """A dataset's filters, with the `given` labels of those that choose no riders."""
    labels = {(own.name.lower(), own.listed): own.labels for own in given}
    riders = {long_column.name.lower(), long_column.source.lower()}

    def with_labels(own: Filter) -> Filter:
        found = (
            own.is_veiled and own.name.lower() not in riders and labels.get((own.name.lower(), own.listed))
        )
        return replace(own, labels=found, is_veiled=False) if found else own

    return tuple(map(with_labels, stored))
