"""The options that a dataset's next version keeps. Their lists name no erased label, and no dropped day."""

from collections.abc import Mapping
from datetime import date

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.protocol.core.datasets import DatasetRecord
from elastic_cp.protocol.core.records import Spec
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.input.unknown import gathering
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.source import Filter, InputOptions, Mode, Schema
from elastic_cp.tensor.stored import erasures, precedence


def options_after(
    dataset: DatasetRecord, spec: Spec, columns: Schema, before: date | None, erased: Mapping[str, bytes]
) -> InputOptions:
    """`erased` has all the digests, by column. Takes a second for a million outages."""
    stored = dataset.options
    options = precedence.options_to_keep(spec.options, stored, columns) if spec.inputs else stored

    def are_erased(column: Mode, labels: Labels) -> Array:
        if column.name not in erased:
            return np.zeros(len(labels), np.bool_)
        return erasures.Erased(erased[column.name], dataset.salt).among(labels)

    def cleared(own: Filter) -> Filter:
        """It keeps its hashes, as one of a list does."""
        if not (own.labels and (column := columns.mode_called(own.name))) or column.time_part:
            return own
        labels = Labels.from_strings(erasures.as_stored(own.labels, column, options))
        return replace(own, labels=()) if are_erased(column, labels).any() else own

    first_day = day_of(before) if before else None
    return replace(
        options,
        dated_by=stored.dated_by or spec.options.dated_by,
        where=tuple(map(cleared, options.where)),
        unknown=options.unknown
        and gathering.pruned(options.unknown, columns, options, first_day, are_erased),
    )
