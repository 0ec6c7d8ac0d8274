"""The operator's word to ledger hosts that wait for one of theirs."""

import asyncio

from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.etcd_member import ledger_hosts_of
from elastic_cp.cluster.founding import ask_each
from elastic_cp.cluster.resuming import AskReport, Resume
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.tasks import now

PATIENCE_S = 15.0


async def resume_ledger(config: ClusterConfig, *, lose_history: bool) -> None:
    """Returns when a majority of the members vote."""
    if config.is_local:
        raise InputError(f"{config.path} is a local cluster; start it with `elastic-cp cluster up`")
    hosts = ledger_hosts_of(config)
    addresses, deadline = [host.gate_address for host in hosts], now() + PATIENCE_S
    async with connect(config) as (network, _):
        while True:
            reports = await ask_each(network, addresses, AskReport())
            if 2 * sum(report is not None and report.votes for report in reports) > len(hosts):
                return
            if now() > deadline:
                break
            if 2 * reports.count(None) < len(hosts):
                await ask_each(network, addresses, Resume(lose_history))
            await asyncio.sleep(0.5)
    lines = [
        f"{host.hostname}: {(report.complaint or 'ready') if report else f'no answer at {host.gate_address}'}"
        for host, report in zip(hosts, reports, strict=True)
    ]
    raise ElasticError("\n  ".join(["the ledger has not resumed", *lines]))
