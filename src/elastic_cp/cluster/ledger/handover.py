"""The end of a replacement in which the new ledger host was added beside the old one.

Until the new host votes, the old one counts like any other, so a restart waits for both. Once the hosts that
stay are a majority of all seats, the new one commits the entry that drops the old one, whose seat then goes.
Whatever is committed in between is on a majority of the hosts that stay, since there is one seat more.
"""

from typing import Any

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger, serves
from elastic_cp.cluster.ledger.etcd_process import LedgerHost, ledger_hosts_of
from elastic_cp.cluster.ledger.ledger_peers import LedgerPeers
from elastic_cp.cluster.ledger.replacements import decode, encode, unfinished
from elastic_cp.protocol.core.tasks import every


async def advance(config: ClusterConfig, peers: LedgerPeers, seats: int) -> None:
    """Takes the steps that are due, on a host that votes. Its database shows so many `seats`."""
    known, hosts = config.replacements, peers.hosts
    if (due := unfinished(known)) and peers.host(peers.me).client_address == due.new:
        staying = [name for name, host in hosts.items() if host.client_address != due.old]
        if 2 * sum(await every(_serves(peers, name) for name in staying)) <= len(hosts):
            return
        async with peers.ledger(staying) as ledger:
            entry = await ledger.read(key := config.replacements_key())
            config.learn(stored := decode(entry))
            if entry and stored == known and await ledger.swap(key, entry.revision, encode((*known, due))):
                config.learn((*known, due))
    if seats > len(config.ledger_hosts):
        async with peers.ledger(peers.hosts) as ledger:
            await unseat_former_hosts(config, ledger)


def has_given_way(config: ClusterConfig, host: LedgerHost) -> bool:
    """Whether the latest replacement of this former host was by one that had been added beside it."""
    known = config.replacements
    entries = [at for at, each in enumerate(known) if each.old == host.client_address]
    return bool(entries) and unfinished(known[: entries[-1]]) == known[entries[-1]]


async def current_members(config: ClusterConfig, ledger: EtcdLedger) -> list[dict[str, Any]]:
    """etcd's members. Afterwards `config` knows every replacement that gave one of them its seat."""
    listing, _ = await ledger.gateway.post("cluster/member/list", {})
    config.learn(decode(await ledger.read(config.replacements_key())))
    return list(listing["members"])


async def unseat_former_hosts(config: ClusterConfig, ledger: EtcdLedger) -> None:
    members = await current_members(config, ledger)
    named = {host.peer_url for host in ledger_hosts_of(config)}
    for member in members:
        if named.isdisjoint(member["peerURLs"]):
            await ledger.gateway.post("cluster/member/remove", {"ID": member["ID"]})


async def _serves(peers: LedgerPeers, name: str) -> bool:
    async with peers.ledger([name]) as ledger:
        return await serves(ledger)
