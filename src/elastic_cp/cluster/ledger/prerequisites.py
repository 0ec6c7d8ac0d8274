"""Refuses a ledger host whose member could start, but never serve."""

from cryptography import x509

from elastic_cp.cluster.ledger import etcd_log, founding
from elastic_cp.cluster.ledger.etcd_process import EtcdProcess
from elastic_cp.cluster.network import addresses
from elastic_cp.errors import InputError

BEFORE_3_6 = (3, 5, 26)
"""Earlier ones leave promoted and removed members wrong in the database, on which 3.6 relies."""


def require(etcd: EtcdProcess, hosts: int) -> None:
    if hosts > 1:
        _require_certified_name(etcd)
    _require_upgrade_in_order(etcd)


def _require_certified_name(etcd: EtcdProcess) -> None:
    """etcd checks the name of each member that it calls."""
    try:
        certificate = x509.load_pem_x509_certificate(etcd.keys.certificate.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot use the certificates in {etcd.keys.folder}: {error}") from error
    found = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    names, name = [str(each.value) for each in found], etcd.host.hostname
    if (addresses.resolve(name) if ":" in name else name) not in names:  # IPv6 has several spellings.
        raise InputError(
            f"the keys in {etcd.keys.folder} were made for the ledger hosts {', '.join(names)}, so {name}"
            " cannot join; repeat `elastic-cp cluster init` in a new folder with the new --ledger, stop all"
            " machines, give each the new cluster file and keys, and start them; jobs are kept"
        )


def _require_upgrade_in_order(etcd: EtcdProcess) -> None:
    if etcd.program.release < (3, 6) or not etcd_log.has_log(etcd.folder):
        return
    last = founding.load(etcd.folder).served_with.partition(" ")[0]
    if last and tuple(map(int, last.split("."))) < BEFORE_3_6:
        raise InputError(
            f"{etcd.folder} last served with etcd {last}, whose list of members 3.6 may refuse; first run"
            " every ledger host with etcd 3.5.26 or a later 3.5, until its log says `this member serves`"
        )
