"""A result as the warm start of a job that only assigns."""

from elastic_cp.client.api.result import Result
from elastic_cp.client.options import Location
from elastic_cp.client.results.privacy import people_in


class FixedResult(Result):
    def __init__(self, path: Location, mode: str | None) -> None:
        super().__init__(path)
        self.assigned = mode or people_in(self) or self.modes[self.summary.slice_mode]
        """The one mode that is fitted."""
        self.mode_index(self.assigned)
