"""`inspect`: the input as a fit would see it."""

import datetime
from functools import partial
from typing import TYPE_CHECKING, Any, Unpack

from msgspec.structs import replace

from elastic_cp.client import workers
from elastic_cp.client.api.cluster_size import nodes_for, rows_in
from elastic_cp.client.api.forwarding import forwarded
from elastic_cp.client.input_names import DATASET, cluster_of_dataset, dataset_in
from elastic_cp.client.options import Location, Options, checked
from elastic_cp.client.results import privacy
from elastic_cp.client.results.names import ModeNames
from elastic_cp.client.tables import as_paths
from elastic_cp.client.unknown import given_cells
from elastic_cp.errors import InputError
from elastic_cp.model.problem import Settings
from elastic_cp.tensor.arrays import text_array
from elastic_cp.tensor.input import inspection
from elastic_cp.tensor.input.inspection import Inspection, ModeFacts
from elastic_cp.tensor.labelling.riders import are_riders
from elastic_cp.tensor.labelling.shown import is_public_by_name
from elastic_cp.tensor.labelling.users import HANDFUL
from elastic_cp.tensor.source import InputOptions

if TYPE_CHECKING:
    from elastic_cp.client.api.cluster import Cluster


@forwarded()
def inspect(
    data: Any, rank: int = 32, *, cluster: "Cluster | Location | None" = None, **options: Unpack[Options]
) -> Inspection:
    """What `fit` would see in `data`. It raises the errors that `fit` would."""
    values = checked(rank, options)
    input_options, loss = InputOptions.for_new_job(values), values.get("loss", "poisson")
    if name := dataset_in(data):
        from elastic_cp.client.api.cluster import connected
        from elastic_cp.protocol.query.census import inspect_dataset

        with connected(cluster or cluster_of_dataset(data)) as own:
            found = own.query(
                [DATASET + name], input_options, partial(inspect_dataset, Settings(rank=rank, loss=loss))
            )
    else:
        with (
            as_paths(given_cells(data) if values.get("absent") == "unknown" else data) as paths,
            workers.started([inspection.__name__], rows_in(paths, 4 * workers.LEAST_ROWS) // 4) as mapped,
        ):
            found = inspection.inspect(
                paths,
                input_options,
                rank,
                loss,
                nodes=nodes_for(paths, None),
                mapped=mapped,
            )
    return _without_private_labels(found, input_options.modes, values.get("public") or [])


def _without_private_labels(
    found: Inspection, asked: tuple[str, ...] | None, public: list[str]
) -> Inspection:
    names = ModeNames([mode.name for mode in found.modes], asked)
    named = [names.called(name) or name for name in public]
    for name in set(named).difference(names.own):
        raise InputError(f"--public {name}: there is no such mode; the modes are {', '.join(names.own)}")
    modes, longest = [], max(found.modes, key=lambda mode: mode.size)
    has_riders = are_riders(longest.name)
    for mode in found.modes:
        part, labels = names.made_from(mode.name)[1], partial(text_array, mode.busiest)
        is_public = privacy.is_public(mode.name, part, mode.size, labels, named)
        common = _surely_common(mode, longest) if has_riders and is_public_by_name(mode.name, ()) else ()
        modes.append(mode if is_public else replace(mode, busiest=common, is_private=not common))
    dates = [datetime.date.fromisoformat(day) for day in found.rows_by_day]
    shows_dates = any(
        mode.gives_dates
        and not mode.is_private
        and privacy.shows_dates(names, mode.name, dates, named, found.has_personal_times)
        for mode in modes
    )
    return replace(found, modes=tuple(modes), rows_by_day=found.rows_by_day if shows_dates else {})


def _surely_common(mode: ModeFacts, riders: ModeFacts) -> tuple[str, ...]:
    """Those of its busiest labels that have more rows than any handful of riders has."""
    pairs = zip(mode.busiest, mode.busiest_shares, strict=True)
    common = (label for label, share in pairs if share > (HANDFUL - 0.5) * riders.busiest_share)
    return tuple(label for label in common if not privacy.has_long_number(label))
