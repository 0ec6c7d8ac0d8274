"""A result as the warm start of a job that only assigns."""

import msgspec
from msgspec.structs import replace

from elastic_cp.client.api.result import Result
from elastic_cp.protocol.core.records import Spec
from elastic_cp.tensor.source import InputOptions


class FixedResult(Result):
    def assigning(self, spec: Spec) -> Spec:
        """The job that reads its input as this result's did, and fits the long mode alone."""
        summary = self.summary
        options = replace(msgspec.convert(summary.options, InputOptions), since=None, until=None)
        if len(orders := set(summary.date_orders.values())) == 1:
            options = replace(options, date_order=orders.pop())
        return replace(spec, options=options, assigns=self.modes[summary.slice_mode])
