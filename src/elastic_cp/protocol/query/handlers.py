"""The requests of queries that a node answers."""

from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any

from elastic_cp.protocol.core.peers import Peers
from elastic_cp.protocol.core.ports import Host
from elastic_cp.protocol.load.reader import Reader
from elastic_cp.protocol.query import census, exchange, keys, margins, verification
from elastic_cp.protocol.query.held_rows import GetRows, HeldRows, HoldRows
from elastic_cp.protocol.query.shares import QueryNode
from elastic_cp.protocol.windows.parts import Parts


def query_handlers(
    host: Host, peers: Peers, reader: Reader, parts: Parts
) -> dict[type, Callable[[Any], Coroutine[Any, Any, Any]]]:
    node = QueryNode(host, peers, reader, parts, HeldRows())
    orders: dict[str, verification.Order] = {}
    return {
        HoldRows: node.held.hold,
        GetRows: partial(exchange.get_rows, node),
        keys.ScatterKeys: partial(keys.scatter_keys, node),
        keys.SettleKeys: partial(keys.settle_keys, node),
        margins.SumBy: partial(margins.sum_by, node),
        census.TakeCensus: partial(census.take_census, node),
        verification.ScatterRows: partial(verification.scatter_rows, node),
        verification.PutOrder: partial(verification.put_order, orders),
        verification.CheckRange: partial(verification.check_range, node, orders),
    }
