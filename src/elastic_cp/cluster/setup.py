"""Writes the cluster file and the keys for a cluster of real machines."""

import datetime
import ipaddress
import re
import secrets
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from elastic_cp.cluster import folder_declarations
from elastic_cp.cluster.config import (
    DEFAULT_LEDGER_PORT,
    DEFAULT_NODE_PORT,
    FORMAT,
    KEY_BYTES,
    LEDGER_PORTS,
    ClusterConfig,
    ClusterFile,
    Keys,
)
from elastic_cp.cluster.network import sockets
from elastic_cp.cluster.storage import files
from elastic_cp.errors import InputError

VALID_BEFORE = datetime.timedelta(days=365)
"""So that a machine whose clock is behind still accepts the certificates."""
VALID_AFTER = datetime.timedelta(days=20 * 365)
_SIGNS_CERTIFICATES = x509.KeyUsage(
    key_cert_sign=True,
    crl_sign=False,
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)


def init(
    path: Path | str,
    ledger_hosts: Sequence[str],
    data_folders: Sequence[Path | str] = (),
    node_port: int = DEFAULT_NODE_PORT,
    *,
    local_folders: folder_declarations.LocalFolders | None = None,
    markers: Sequence[Path | str] = (),
) -> ClusterConfig:
    """Each ledger host is `host` or `host:port`. Never replaces an existing cluster's file or keys.

    All machines see the same `data_folders`. `local_folders` gives the machines that each have their own.
    """
    path = Path(path).absolute()
    members = [parse_ledger_host(text) for text in ledger_hosts]
    hosts = [host for host, _ in members]
    if len(hosts) not in (1, 3, 5) or len(set(hosts)) != len(hosts):
        raise InputError(f"the ledger needs 1, 3 or 5 different hosts, not: {', '.join(hosts) or 'none'}")
    if not 0 < node_port < 65536:
        raise InputError(f"{node_port} is not a port")
    if not path.name or path.suffix == ".keys":
        raise InputError(f"{path} cannot be the name of a cluster file; try cluster.json")
    keys = Keys.beside(path)
    for taken in (path, keys.folder):
        if taken.exists():
            raise InputError(f"{taken} exists already; new keys would lock out the cluster that uses it")
    said = folder_declarations.stamped(
        folder_declarations.checked(data_folders, local_folders or {}, markers)
    )
    folder_declarations.require_folders_of(said.markers, said)
    file = ClusterFile(
        format=FORMAT,
        id=secrets.token_hex(8),
        ledger_hosts=tuple(sockets.join_address(host, port) for host, port in members),
        data_folders=folder_declarations.prefixes_among(data_folders),
        folders=said.folders,
        markers=said.markers,
        node_port=node_port,
    )
    try:
        files.make_folder(keys.folder)
        files.write_durably(keys.secret, secrets.token_bytes(KEY_BYTES))
        _write_certificates(keys, hosts)
        file.write(path)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
    return ClusterConfig.load(path)


def parse_ledger_host(text: str) -> tuple[str, int]:
    has_port = ":" in text and not text.endswith("]")
    host, port = sockets.split_address(text if has_port else f"{text}:{DEFAULT_LEDGER_PORT}")
    is_ipv6 = text.startswith("[") and isinstance(_subject_name(host), x509.IPAddress)
    if not (is_ipv6 or re.fullmatch(r"[A-Za-z0-9._-]+", host)) or port + LEDGER_PORTS > 65536:
        raise InputError(f"{text!r} is not a ledger host; write host, host:port or [IPv6 address]:port")
    return host.lower(), port


def _subject_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("ascii", "replace").decode())


def _write_certificates(keys: Keys, ledger_hosts: Sequence[str]) -> None:
    """The authority signs one certificate, for the whole cluster, and its own key is never stored."""
    authority_key = ec.generate_private_key(ec.SECP256R1())
    key = ec.generate_private_key(ec.SECP256R1())
    issuer = f"elastic-cp authority {secrets.token_hex(8)}"
    now = datetime.datetime.now(datetime.UTC)
    authority, certificate = certificates(issuer, authority_key, key, ledger_hosts, now)
    private_key = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    files.write_durably(keys.authority, authority)
    files.write_durably(keys.certificate, certificate)
    files.write_durably(keys.private_key, private_key)


def certificates(
    issuer: str,
    authority_key: ec.EllipticCurvePrivateKey,
    key: ec.EllipticCurvePrivateKey,
    ledger_hosts: Sequence[str],
    now: datetime.datetime,
) -> tuple[bytes, bytes]:
    """The authority's own, and the one that it signs for `key`."""
    authority_name = _name(issuer)

    # Strict verifiers, such as Python's since 3.13, require the key identifiers and the authority's usage.
    def sign(name: x509.Name, holder: ec.EllipticCurvePrivateKey, *extensions: x509.ExtensionType) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=authority_name,
            subject_name=name,
            public_key=holder.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=now - VALID_BEFORE,
            not_valid_after=now + VALID_AFTER,
        )
        identifiers = (
            x509.SubjectKeyIdentifier.from_public_key(holder.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key()),
        )
        for extension in (*identifiers, *extensions):
            critical = isinstance(extension, x509.BasicConstraints | x509.KeyUsage)
            builder = builder.add_extension(extension, critical)
        return builder.sign(authority_key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    authority = sign(
        authority_name, authority_key, x509.BasicConstraints(ca=True, path_length=0), _SIGNS_CERTIFICATES
    )
    certificate = sign(
        _name("elastic-cp"),
        key,
        x509.BasicConstraints(ca=False, path_length=None),
        x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]),
        # Callers of etcd and of the dashboard may check the name.
        x509.SubjectAlternativeName([_subject_name(host) for host in ledger_hosts]),
    )
    return authority, certificate


def _name(organization: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, organization)])
