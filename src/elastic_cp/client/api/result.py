"""A result as users get it: its folder, and what can be made from it."""

from collections.abc import Sequence
from pathlib import Path

from elastic_cp.client.options import Location, several
from elastic_cp.client.results.folder import ResultFolder
from elastic_cp.client.results.staging import REPORT, write_whole


class Result(ResultFolder):
    """Weights and labelled factors: see `ResultFolder`. Opening one reads only `result.json`."""

    def report(
        self, path: Location | None = None, *, show: Sequence[str] = (), hide: Sequence[str] = ()
    ) -> Path:
        """Writes the HTML report, by default into the result. The long mode is left out unless shown."""
        from elastic_cp.client.pages.report import report_page

        target = self.path / REPORT if path is None else Path(path)
        write_whole(target, report_page(self, several(show), several(hide)))
        return target
