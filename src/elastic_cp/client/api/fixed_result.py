"""A result as the warm start of a job that only assigns."""

from elastic_cp.client.api.result import Result
from elastic_cp.client.options import Location
from elastic_cp.client.results.people import mode_to_assign


class FixedResult(Result):
    def __init__(self, path: Location, mode: str | None) -> None:
        super().__init__(path)
        self.assigned = mode or mode_to_assign(self)
        """The one mode that is fitted."""
        self.mode_index(self.assigned)
