"""Other input, read as a result's own was, and summed over all but a few modes."""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from elastic_cp import resources
from elastic_cp.client.anomalies.findings import CellsLeftOut
from elastic_cp.client.anomalies.question import Question
from elastic_cp.client.api.cluster import Cluster, connected
from elastic_cp.client.api.own_files import OnlyHere
from elastic_cp.client.api.warm_start import require_lists
from elastic_cp.client.input_names import cluster_of_dataset, dataset_in
from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, Options, checked, with_list_read
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.errors import InputError
from elastic_cp.model.losses import loss_named
from elastic_cp.tensor.days.closed_dates import require_dates
from elastic_cp.tensor.input import manifests
from elastic_cp.tensor.input.batch_reader import read_schemas
from elastic_cp.tensor.input.files import local_files
from elastic_cp.tensor.input.unknown.declared import note_on_dark_rows
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.margins import Margin, schema_for, with_columns
from elastic_cp.tensor.source import InputFile, InputOptions
from elastic_cp.tensor.stored.precedence import filters_of_warm_start


def later_reading(result: ResultFolder, stated: Options, multiline: bool, count_rows: bool) -> InputOptions:
    """The result's options, with the stated period and kind of value."""
    own, options = (
        InputOptions.for_new_job(checked(result.rank, with_list_read(stated, result.summary.reading()))),
        result.summary.reading(),
    )
    given = {new.column.lower() for new in own.lookup}
    options = replace(
        options,
        since=own.since,
        until=own.until,
        closed=own.closed,
        unknown=own.unknown or options.unknown,
        lookup=(*own.lookup, *(old for old in options.lookup if old.column.lower() not in given)),
        value_is=own.value_is or options.value_is,
        multiline=multiline or options.multiline,
        allow_overlap=own.allow_overlap,
    )
    if count_rows:
        if options.value and (own.value_is or result.summary.value_is) != "count":
            raise InputError(
                f"--count-rows: {result.location} has the sums of {options.value!r}, which may not be "
                "counts; if they are, say --value-is count to `anomalies` or to the fit"
            )
        options = replace(options, count_rows=True, set_aside=None, value=None)
    if stated.get("where") is not None:
        options = replace(options, where=filters_of_warm_start(own.where, options.where))
    require_lists(result, options)
    return options


def margin_of(
    result: ResultFolder,
    paths: list[str],
    options: InputOptions,
    asked: Question,
    cluster: Cluster | Location | None,
) -> Margin:
    """Summed here, or by the nodes of `cluster` if they have the input."""
    margin = None
    if cluster := cluster or cluster_of_dataset(paths):
        with connected(cluster) as nodes:
            margin = _sum_on(nodes, paths, options, result, asked)
    if margin is None:
        manifests.check_here(paths, files := local_files(paths), options)
        margin = sum_here(files, options, result.modes, asked, loss=result.summary.loss_name)
    if not dataset_in(paths):  # Only its sum knows which of the filters it has yet to apply.
        options.require_matches(margin.seen, has_entries=bool(margin.sums.any()))
    period = replace(InputOptions.for_new_job({}), since=options.since, until=options.until)
    unknown = margin.unknown or options.unknown  # A dataset has joined its own list with that.
    require_dates(margin.days, replace(period, closed=options.closed, unknown=unknown), margin.seen)
    if margin.seen.dark_rows:
        is_copy = bool(options.unknown and options.unknown.is_inherited)
        advice = ". The list is the result's own copy, so give a corrected one with --unknown" * is_copy
        warn(note_on_dark_rows(margin.seen.dark_rows) + advice, CellsLeftOut, 3)
    return margin


def sum_again(
    cluster: Cluster | None, paths: list[str], options: InputOptions, result: ResultFolder, asked: Question
) -> Margin:
    """Of input that has passed its checks before."""
    margin = _sum_on(cluster, paths, options, result, asked) if cluster else None
    return margin or sum_here(local_files(paths), options, result.modes, asked, is_refit=True)


def _sum_on(
    cluster: Cluster, paths: list[str], options: InputOptions, result: ResultFolder, asked: Question
) -> Margin | None:
    """None if only this machine has the input. Summing it here is quicker than sending it."""
    from elastic_cp.protocol.query.margins import sum_margin

    options = replace(options, modes=options.modes or result.modes) if dataset_in(paths) else options
    work = partial(sum_margin, result.modes, asked.modes, asked.clock, result.summary.loss_name)
    try:
        return cluster.query(paths, options, work)
    except OnlyHere:
        return None


def sum_here(
    files: list[InputFile],
    options: InputOptions,
    modes: Sequence[str],
    asked: Question,
    is_refit: bool = False,
    loss: str = "poisson",
) -> Margin:
    clock = asked.clock
    with resources.thread_pool() as pool:
        whole = read_schemas(files, options, pool, fitted=modes, is_refit=is_refit)
        schema = schema_for(clock.modes if clock else asked.modes, whole, options)
        source = LocalInput(files, whole, options, loss_named(loss).first_bad, pool)
        pieces = iter(source.pieces)

        def read(_: int) -> Margin:
            margin = Margin.empty(len(asked.modes), clock, options)
            for piece in pieces:
                for placed in source.read(piece, schema):
                    margin.add_batches([placed.batch])
                    source.note(placed, schema)
            return margin

        try:
            total = Margin.total(list(pool.map(read, range(resources.cores()))))
        finally:
            list(pieces)  # After an error or an interrupt, the other threads find nothing left to read.
        if not is_refit:
            source.refuse_repeats()
    return with_columns(total, whole)
