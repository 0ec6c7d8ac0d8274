"""A connection that only looks at a cluster. `status` and `jobs` need no more, and so start quickly."""

import contextlib
import functools
from pathlib import Path
from typing import Self

from elastic_cp.client import scratch
from elastic_cp.client.api.bridge import Bridge
from elastic_cp.client.api.job_filters import FilterLabels
from elastic_cp.client.api.statuses import look_at_all, look_at_unended
from elastic_cp.client.options import Location
from elastic_cp.client.status import Node, Status, too_few_machines
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.processes.run_queue import ask_kernel
from elastic_cp.errors import ElasticError, require_local, require_whole_package
from elastic_cp.protocol.access import datasets
from elastic_cp.protocol.access.control import Control
from elastic_cp.protocol.core.dataset_states import DatasetState
from elastic_cp.protocol.core.ports import Network
from elastic_cp.protocol.core.records import Timing
from elastic_cp.protocol.core.registry import EARLIER_RELEASE, FORMAT, LEASE_KEY, OnStall
from elastic_cp.protocol.core.tasks import both


async def _why_waiting(config: ClusterConfig, network: Network) -> list[str]:
    from elastic_cp.cluster.ledger.operator_commands import why_waiting  # Only a ledger that waits needs it.

    return await why_waiting(config, network)


async def _members_out(config: ClusterConfig, network: Network) -> list[str]:
    if config.is_local:
        return []
    from elastic_cp.cluster.ledger.operator_commands import members_out

    return await members_out(config, network)


class Observer:
    def __init__(self, path: Location, *, on_stall: OnStall | None = None) -> None:
        require_local(path)
        require_whole_package("a cluster's folder or file")
        self.config = ClusterConfig.load(Path(path))
        with contextlib.ExitStack() as cleanup:
            bridge, connection = Bridge(), contextlib.AsyncExitStack()
            cleanup.callback(bridge.close, connection.aclose)
            network, ledger = bridge.run(connection.enter_async_context(connect(self.config)))
            self._close = scratch.finalize(self, cleanup.pop_all().close)
        self._bridge, self._run = bridge, bridge.run
        explain = functools.partial(_why_waiting, self.config, network)
        self._control = Control(network, ledger, explain=explain, on_stall=on_stall, ask_kernel=ask_kernel)
        bridge.begin(self._control.link.connect())

    @functools.cached_property
    def _filter_labels(self) -> FilterLabels:
        return FilterLabels(self._control)

    def close(self) -> None:
        self._close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def datasets(self) -> list[DatasetState]:
        """In the order of their names."""
        return self._run(datasets.dataset_states(self._control))

    def jobs(self) -> list[Status]:
        """Oldest first."""
        return self._run(look_at_all(self._control, self._filter_labels))

    def timings(self) -> list[Timing]:
        """Of the last 64 fits that were deleted, oldest first."""
        return self._run(self._control.registry.timings())

    def overview(self) -> tuple[list[Status], list[str]]:
        """The jobs that have not ended, oldest first, and notes on what needs the operator."""
        return self._run(self._overview())

    def survey(self) -> tuple[list[Node], list[Status], list[str]]:
        """`nodes` and `overview` at once, so that a silent machine is waited for only once."""
        return self._run(self._survey())

    async def _survey(self) -> tuple[list[Node], list[Status], list[str]]:
        nodes, (found, notes) = await both(self._nodes(), self._overview())
        if not any(node.alive for node in nodes):  # Those of another release answer no probe.
            lease = await self._control.ledger_registry.entry(LEASE_KEY)
            if lease and lease.value[0] != FORMAT:
                raise ElasticError(EARLIER_RELEASE)
        return nodes, found, [*too_few_machines(nodes), *notes]

    async def _overview(self) -> tuple[list[Status], list[str]]:
        members_out = _members_out(self.config, self._control.network)
        (found, notes), out = await both(look_at_unended(self._control), members_out)
        return found, [*notes, *out]

    def nodes(self) -> list[Node]:
        return self._run(self._nodes())

    async def _nodes(self) -> list[Node]:
        control, listed = self._control, await self._control.nodes()
        if any(node.drained for node in listed):
            from elastic_cp.cluster.drained_hosts import with_ledger  # It imports the ledger's tools.

            listed = await with_ledger(self.config, control.network, listed, control.registry.slowness_s)
        return [
            Node(
                id=node.member.id,
                machine=node.member.machine,
                zone=node.member.zone or None,
                host=node.member.host,
                address=node.member.address,
                pid=node.member.pid,
                data_dir=node.member.data_dir,
                alive=node.alive,
                roles=node.roles,
                drained=node.drained,
                safe_to_stop=node.released,
                in_the_way=node.in_the_way if node.drained else (),
                catching_up=node.alive and node.catching_up,
            )
            for node in listed
        ]
