"""Replaces a ledger host by one with another name, while the ledger serves.

1. The command checks that the hosts which stay are a majority, and commits the replacement with one swap.
   If the old host still serves, that only adds the new one beside it.
2. Every machine learns of it, and writes it into its cluster file.
3. Once the hosts that serve have written it, the new host joins as a learner, and gets its vote.
4. An old host that served until then gives way, as `handover.py` says. Any other lost its seat in step 3.

Only the first step needs the command, so it can be interrupted and repeated. Hosts count each other's
reports only if they know of the same replacements, so the former hosts never again "all answer".
"""

import asyncio
import os

from elastic_cp.cluster import setup
from elastic_cp.cluster.config import ClusterConfig, connect
from elastic_cp.cluster.ledger import host_list
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.cluster.ledger.etcd_process import LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.ledger_peers import ask_reports, current_reports
from elastic_cp.cluster.ledger.operator_commands import member_serves, why_waiting
from elastic_cp.cluster.ledger.replacements import BESIDE, Replacement, decode, encode, unfinished
from elastic_cp.cluster.network import sockets
from elastic_cp.errors import ElasticError, InputError
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import every, now

RETRY_S = 0.5


async def replace_host(config: ClusterConfig, old: str, new: str) -> LedgerHost:
    """Returns the new host, once the ledger and the cluster file have the replacement."""
    if config.is_local:
        raise InputError(f"{config.path} is a local cluster, which has no ledger hosts")
    if len(config.ledger_hosts) == 1:
        raise InputError(
            "a single ledger host cannot be replaced, since no other would keep the ledger meanwhile;"
            " stop it, and move its name and its data directory to the other machine"
        )
    if not os.access(config.path.resolve().parent, os.W_OK):
        raise InputError(f"{config.path} cannot be rewritten; use a copy of it and its keys in your folder")
    old, new = setup.parse_ledger_host(old)[0], sockets.join_address(*setup.parse_ledger_host(new))

    async with connect(config) as (network, ledger):
        assert isinstance(ledger, EtcdLedger)
        await current_reports(config, network)
        try:
            await _commit(config, ledger, old, new)
        except LedgerUnavailable as error:
            said = [f"{error}; repeat this command once it serves", *await why_waiting(config, network)]
            raise ElasticError("\n  ".join(said)) from error
        (host,) = (each for each in ledger_hosts_of(config) if each.client_address == new)
    await host_list.record(config)
    return host


async def _commit(config: ClusterConfig, ledger: EtcdLedger, old: str, new: str) -> None:
    while True:
        entry = await ledger.read(config.replacements_key())
        config.learn(committed := decode(entry))
        if config.replacements[: len(committed)] != committed:
            raise InputError(
                f"{config.path} has other replacements than the ledger; copy a ledger host's file"
            )
        known, hosts = config.replacements, {host.hostname: host for host in ledger_hosts_of(config)}
        if (due := unfinished(known)) and sockets.split_address(due.old)[0] == old:
            if due.new == new:
                return
            added = sockets.split_address(due.new)[0]
            raise InputError(f"{added} is to replace {old} already; replace {added} if it will not start")
        if old not in hosts:
            made = [(sockets.split_address(each.old)[0], each.new) for each in known]
            if (old, new) in made and new in config.ledger_hosts:
                return
            raise InputError(f"{old} is not a ledger host; they are {', '.join(hosts)}")
        if (name := sockets.split_address(new)[0]) in hosts:
            raise InputError(f"{name} is a ledger host already")
        leaving = hosts.pop(old)
        await _require_majority(config, ledger, list(hosts.values()), old)
        if (is_serving := await member_serves(config, leaving)) and due:
            raise ElasticError(f"nothing was changed; first let {due.new} take the place of {due.old}")
        longer = (*known, Replacement(BESIDE * is_serving + leaving.client_address, new))
        if await ledger.swap(config.replacements_key(), entry.revision if entry else 0, encode(longer)):
            config.learn(longer)
            return


async def _require_majority(
    config: ClusterConfig, ledger: EtcdLedger, staying: list[LedgerHost], old: str
) -> None:
    serving = await every(member_serves(config, host) for host in staying)
    listing, _ = await ledger.gateway.post("cluster/member/list", {})
    if 2 * sum(serving) <= sum(not member.get("isLearner") for member in listing["members"]):
        out = [host.hostname for host, serves in zip(staying, serving, strict=True) if not serves]
        raise ElasticError(
            f"the ledger would stop without {old}, so nothing was changed;"
            f" first start or replace {', '.join(out)}"
        )


async def until_serving(config: ClusterConfig, host: LedgerHost, timeout: float) -> None:
    deadline = now() + timeout
    while not (await member_serves(config, host) and await _is_recorded(config, host)):
        if now() >= deadline:
            async with connect(config) as (network, _):
                report = (await ask_reports(network, [host])).get(host.hostname)
            silent = f"no answer; start `elastic-cp node` there, with a copy of {config.path} and the keys"
            why = (report.complaint or "it is catching up") if report else silent
            state = f"does not serve yet: {why}"
            if await member_serves(config, host):
                state = "the old host is still needed, until the others serve and have recorded the change"
            raise ElasticError(
                f"{host.hostname} is a ledger host now, but {state}; repeat this command to wait again"
            )
        await asyncio.sleep(RETRY_S)
    await host_list.record(config)


async def _is_recorded(config: ClusterConfig, new: LedgerHost) -> bool:
    """Whether the old host has given way, and no host that answers would wait for it or counts its seat."""
    async with connect(config) as (network, _):
        reports = await current_reports(config, network)
    if due := unfinished(config.replacements):
        return due.new != new.client_address
    hosts = tuple(config.ledger_hosts)
    return all(
        each.hosts_on_file == hosts and each.seats <= len(hosts) for each in reports.values() if each.votes
    )
