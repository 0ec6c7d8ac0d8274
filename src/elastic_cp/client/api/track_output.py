"""`track`: each component through a series of results, as a table and a page."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa

from elastic_cp.client.notes import warn
from elastic_cp.client.options import Location, several
from elastic_cp.client.results.component_series import Stage, caveats, followed
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import hidden_modes, side_by_side
from elastic_cp.client.results.layout import is_report
from elastic_cp.client.results.staging_folder import check_file, write_whole
from elastic_cp.client.results.table_files import check_table_file, write_table_file
from elastic_cp.errors import InputError, require_local
from elastic_cp.tensor.lookup import ABSENT

DRIFTED = "drifted"


def track(results: Sequence[ResultFolder | Location], *, out: Sequence[Location] | Location = ()) -> pa.Table:
    """A row for each of the first result's components in each result, by component and then as given.

    `out` names files to write: the table as .csv or .parquet, and a page with charts as .html.
    """
    if isinstance(results, str | Path | ResultFolder) or len(results := list(results)) < 2:
        raise InputError("track takes two or more results, the earliest first")
    for each in (files := several(out)):
        require_local(each)
        if Path(each).suffix not in (".html", ".csv", ".parquet"):
            raise InputError(f"{each}: name a file that ends in .html, .csv or .parquet")
    pages = [Path(each) for each in files if Path(each).suffix == ".html"]
    tables = [check_table_file(each, DRIFTED) for each in files if Path(each) not in pages]
    for path in pages:
        check_file(path, is_report, "page")
    opened = [each if isinstance(each, ResultFolder) else ResultFolder(each) for each in results]
    stages = followed(side_by_side(opened))
    for note in caveats(stages, [stage.result.location for stage in stages]):
        warn(note, stacklevel=2)
    table = pa.concat_tables(_rows(stage) for stage in stages)
    table = table.take(np.arange(len(table)).reshape(len(stages), -1).T.ravel())
    for path in tables:
        write_table_file(path, [table], DRIFTED)
    for path in pages:
        from elastic_cp.client.pages.tracks import tracks_page

        write_whole(path, tracks_page(stages), is_report, "page")
    return table


def _rows(stage: Stage) -> pa.Table:
    result, count, lacks = stage.result, len(stage.numbers), stage.numbers == ABSENT
    dates = sorted(result.summary.without_dates_of(hidden_modes(result)).dates)
    sizes = None if isinstance(stage.sizes, str) else stage.sizes
    compared = sizes.compared if sizes else None
    figures = {"similarity": stage.similarities}
    figures |= {f"similarity_{mode}": each.round(4) for mode, each in stage.cosines.items()}

    def column(of: object, name: str, kind: pa.DataType) -> pa.Array:
        if (own := getattr(of, name, None)) is None:
            return pa.nulls(count, kind)
        return pa.array(own, kind, mask=~np.isfinite(own))

    return pa.table(
        {
            "component": [f"c{number}" for number in range(count)],
            "result": [result.location] * count,
            "since": pa.array([dates[0] if dates else None] * count, pa.date32()),
            "until": pa.array([dates[-1] if dates else None] * count, pa.date32()),
            "column": pa.array([result.components[number] for number in stage.numbers], mask=lacks),
            **{name: column(sizes, f"{name}s", pa.float64()) for name in ("weight", "share")},
            **{name: column(compared, name, pa.float64()) for name in ("change", "low", "high")},
            "listed": column(compared, "listed", pa.bool_()),
            **{name: pa.array(each, mask=lacks) for name, each in figures.items()},
            DRIFTED: column(sizes, DRIFTED, pa.bool_()),
        }
    )
