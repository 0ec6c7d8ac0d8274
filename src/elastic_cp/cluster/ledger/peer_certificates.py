"""The certificates that etcd's members show each other. etcd checks the name of each member that it calls.

The key that signed the cluster's certificate is not kept, so it cannot vouch for a later host. Among members
the authority is therefore the cluster's private key, with which each host signs its own name.
"""

from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from elastic_cp.cluster import setup
from elastic_cp.cluster.config import Keys
from elastic_cp.cluster.storage import files


def write(keys: Keys, host: str, authority: Path, certificate: Path) -> None:
    """Neither file is secret. On a full disk, those of the last start stay."""
    key = serialization.load_pem_private_key(keys.private_key.read_bytes(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    # As old as the keys, so that this host's clock does not matter.
    made = (
        x509.load_pem_x509_certificate(keys.certificate.read_bytes()).not_valid_before_utc
        + setup.VALID_BEFORE
    )
    signed = setup.certificates("elastic-cp ledger members", key, key, [host], made)
    for path, content in zip((authority, certificate), signed, strict=True):
        try:
            files.make_folder(path.parent)
            files.write_durably(path, content)
        except OSError:
            if not path.exists():
                raise
