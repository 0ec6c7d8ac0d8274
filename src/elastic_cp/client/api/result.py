"""A result as users get it: its folder, and what can be made from it."""

import copy
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

import pyarrow as pa
from msgspec.structs import replace

from elastic_cp import objects
from elastic_cp.client.api.component_names import renamed
from elastic_cp.client.indices import counted_as
from elastic_cp.client.options import Location, checked, several
from elastic_cp.client.results import frames, remote, stripped_copy
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.hidden import hidden_modes, notes_on_withheld
from elastic_cp.client.results.layout import REPORT, is_report
from elastic_cp.client.results.prediction import RowsByLabel
from elastic_cp.client.results.staging_folder import write_whole
from elastic_cp.client.results.summary import Summary
from elastic_cp.errors import ElasticError, InputError

if TYPE_CHECKING:
    import pandas as pd
    import xarray as xr
    from matplotlib.figure import Figure


class Result(ResultFolder):
    """Weights and labelled factors: see `ResultFolder`. Opening one reads only `result.json`."""

    def _repr_html_(self) -> str:
        from elastic_cp.client.pages import notebook

        return notebook.table(self)

    def _asked(self, cells: Any) -> tuple[pa.Table, list[RowsByLabel]]:
        return super()._asked(counted_as(self, cells))

    def to_pandas(self, mode: str) -> "pd.DataFrame":
        """A mode's factor, with its sorted labels as the index."""
        return frames.as_frame(self, mode)

    def to_xarray(self, modes: Sequence[str] = ()) -> "xr.Dataset":
        """`weights`, and `<mode>_factor` for each of these modes, or of all that the result holds."""
        return frames.as_dataset(self, several(modes or self.exported_modes))

    def plot(self, modes: Sequence[str] = (), components: Iterable[int] | None = None) -> "Figure":
        """A row of panels for each component, with these modes or else the public ones."""
        from elastic_cp.client.pages import notebook

        return notebook.figure(
            self, several(modes), list(range(self.rank) if components is None else components)
        )

    def hidden_modes(
        self, show: Sequence[str] = (), hide: Sequence[str] = (), *, public: Sequence[str] = ()
    ) -> dict[str, str]:
        """The modes whose labels a report leaves out, each with the reason."""
        return hidden_modes(self._with_public(public, show), several(hide))

    def withheld_labels(self, public: Sequence[str] = (), hide: Sequence[str] = ()) -> list[str]:
        """A note for each mode of which a report leaves out only the labels that few riders use."""
        return notes_on_withheld(self._with_public(public), self.hidden_modes(public, hide))

    def report(
        self,
        path: Location | None = None,
        *,
        public: Sequence[str] = (),
        show: Sequence[str] = (),
        hide: Sequence[str] = (),
        names: Any = None,
    ) -> Path | str:
        """Writes the HTML report, by default into the result. `show` is another word for `public`."""
        from elastic_cp.client.pages.report import report_page

        named = self._with_public(public, show)._with_names(names)
        page = report_page(named, hidden_modes(named, several(hide)))
        target = f"{self.location}/{REPORT}" if path is None else path
        if objects.is_url(target):
            is_inside = (url := objects.absolute(target)).rpartition("/")[0] == self.location
            remote.put_report(url, page, self._mirror.check_unchanged if self._mirror and is_inside else None)
            return url
        write_whole(Path(target), page, is_report, "report", self.check_unchanged)
        return Path(target)

    def table(
        self, out: Location | None = None, *, public: Sequence[str] = (), names: Any = None
    ) -> pa.Table:
        """The public modes as one long table: `component`, `name`, `mode`, `label`, `share` and `count`.

        `out` names a .csv or .parquet file to write it to.
        """
        from elastic_cp.client.pages.flat_table import SHARE, flat_table
        from elastic_cp.client.results.table_files import write_table_file

        named = self._with_public(public)._with_names(names)
        table = flat_table(named, hidden_modes(named))
        if out is not None:
            write_table_file(out, [table], SHARE)
        return table

    def strip(
        self,
        out: Location,
        *,
        public: Sequence[str] = (),
        omit: Sequence[str] = (),
        all_components: bool = False,
        overwrite: bool = False,
    ) -> "Result":
        """Copies the result without private modes, those in `omit`, and components of a few riders."""
        named = self._with_public(public)
        return just_written(out, stripped_copy.strip(named, out, several(omit), all_components, overwrite))

    def _with_names(self, given: Any) -> Self:
        named, own = copy.copy(self), checked(self.rank, {"names": given})["names"] or {}
        names = renamed(self.summary.component_names, own, self.rank)
        named.summary = replace(self.summary, component_names=names)
        return named

    def _with_public(self, *given: Sequence[str]) -> Self:
        """As if its job had named these modes too."""
        summary, named = self.summary, copy.copy(self)
        more = [
            self.mode_index(summary.names.called(name) or name) for each in given for name in several(each)
        ]
        public = [mode for index, mode in enumerate(self.modes) if mode in summary.public or index in more]
        named.summary = replace(summary, public=public)
        return named


def just_written(out: Location, summary: Summary) -> Result:
    """Opens what this process has put there, and never what another has put there since."""
    overtaken = f"{out}: the result of job {summary.job} was written, but is no longer there"
    try:
        result = Result(out)
    except InputError as error:
        raise ElasticError(f"{overtaken} ({error})") from None
    if result.summary != summary:
        raise ElasticError(f"{overtaken}: another export has replaced it")
    return result
