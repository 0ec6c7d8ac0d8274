"""The coordinator's side of an erasure. It accounts for each listed label: found, absent, or in doubt."""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.protocol.core.datasets import Change, Changed, DatasetRecord
from elastic_cp.tensor.stored import erasures
from elastic_cp.tensor.stored.erasures import Met
from elastic_cp.tensor.stored.range_rewrite import Counts


def erased_after(erased: Mapping[str, bytes], dataset: DatasetRecord, change: Change) -> dict[str, bytes]:
    """The digests by column, with those of the change."""
    erased = dict(erased)
    for name, listed in _by_column(dataset, change):
        erased[name] = erasures.joined(
            erased.get(name, b""), listed, keeps_apart=dataset.options.exact_labels
        )
    return erased


def count_absent(dataset: DatasetRecord, change: Change, met: Sequence[Mapping[str, Met]]) -> int:
    """The listed labels that no row has. `met` is what each range has found, by column.

    Where a dataset keeps spellings apart, another spelling is no cause for doubt beside the listed one.
    """
    absent = count = 0
    for name, listed in _by_column(dataset, change):
        fates = Met.total([own[name] for own in met if name in own]).fates(listed, count)
        doubts = [own for own in fates if own.near and not (own.is_found and dataset.options.exact_labels)]
        if doubts:
            raise InputError(
                f"--labels {name}: dataset {dataset.name} has {len(doubts):,} of the labels in another "
                f"spelling, such as {doubts[0].token} in the form {doubts[0].near!r}, and those may be the "
                "same ids. Nothing was erased. List them in each spelling that the input has; or say "
                "--exact-labels, if labels that are spelled differently are other people's"
            )
        count += len(fates)
        absent += sum(not own.is_found for own in fates)
    return absent


def with_rows_counted(
    old: DatasetRecord, new: DatasetRecord, change: Change, changed: Changed
) -> DatasetRecord:
    """The next version, which knows how many rows the change has erased or left out."""
    lost = Counter(old.rows_by_day) - Counter(new.rows_by_day) if change.erases else {}
    riders = sum(erasures.count(listed) for _, listed in change.erases) - changed.labels_absent
    is_dated = new.schema is not None and new.schema.dated_mode is not None
    return replace(new, erased_rows=old.erased_rows.plus(changed.erased, lost if is_dated else {}, riders))


def refuse_respelled(dataset: DatasetRecord, counts: Counts) -> None:
    """Of an add."""
    for name, label in () if dataset.options.exact_labels else counts.doubted:
        raise InputError(
            f"the new files have the {name} {label!r}, which was erased from dataset {dataset.name} in "
            "another spelling, and those may be the same ids. If so, erase it in this spelling too, and add "
            "the files again. If labels that are spelled differently are other people's, repeat "
            "that id's erasure with --exact-labels"
        )


def _by_column(dataset: DatasetRecord, change: Change) -> list[tuple[str, bytes]]:
    if change.erases and change.salt != dataset.salt:
        raise InputError(f"dataset {dataset.name} was deleted and begun again meanwhile; repeat the erasure")
    assert dataset.schema
    return [
        (erasures.column_called(dataset.name, dataset.schema, name).name, listed)
        for name, listed in change.erases
    ]
