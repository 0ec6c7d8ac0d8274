"""Refuses a ledger host whose member could start, but never serve."""

from elastic_cp.cluster.ledger import bootstrap, etcd_log
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess
from elastic_cp.errors import InputError

BEFORE_3_6 = (3, 5, 26)
"""Earlier ones leave promoted and removed members wrong in the database, on which 3.6 relies."""


def require(etcd: EtcdProcess) -> None:
    if etcd.program.release < (3, 6) or not etcd_log.has_log(etcd.folder):
        return
    last = bootstrap.load(etcd.folder).served_with.partition(" ")[0]
    if last and tuple(map(int, last.split("."))) < BEFORE_3_6:
        raise InputError(
            f"{etcd.folder} last served with etcd {last}, whose list of members 3.6 may refuse; first run"
            " every ledger host with etcd 3.5.26 or a later 3.5, until its log says `this member serves`"
        )
