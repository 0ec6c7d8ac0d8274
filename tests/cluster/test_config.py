import datetime
import ssl

import pytest
from cryptography import x509

from elastic_cp.cluster.config import ClusterConfig
from elastic_cp.cluster.machine import MachineOptions, run_machine
from elastic_cp.cluster.network.tls import Tls
from elastic_cp.cluster.setup import init
from elastic_cp.errors import InputError


@pytest.fixture
def config(tmp_path):
    return init(tmp_path / "cluster.json", ["127.0.0.1", "localhost:9000", "[::1]"], [tmp_path / "a/../taps"])


def test_init_writes_a_cluster_that_loads(config, tmp_path):
    assert config.file.ledger_hosts == ("127.0.0.1:7380", "localhost:9000", "[::1]:7380")
    assert not config.is_local and config.data_folders == (str(tmp_path / "taps"),)
    assert not any(path.stat().st_mode & 0o077 for path in tmp_path.rglob("*"))
    with pytest.raises(InputError, match="exists already"):
        init(config.path, ["a"], [])
    assert ClusterConfig.load(config.path).key == config.key


def test_certificates_survive_a_wrong_clock(config):
    now, skew = datetime.datetime.now(datetime.UTC), datetime.timedelta(days=300)
    for path in (config.keys.authority, config.keys.certificate):
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        assert certificate.not_valid_before_utc < now - skew < now + skew < certificate.not_valid_after_utc


@pytest.mark.parametrize(
    "hosts", [[], ["a", "b"], ["a", "A", "b"], ["a:0"], ["a:x"], ["a:65535"], ["a,b"], ["::1"], ["https://a"]]
)
def test_bad_ledger_hosts_write_nothing(tmp_path, hosts):
    with pytest.raises(InputError):
        init(tmp_path / "cluster.json", hosts, [])
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda config: config.path.unlink(), "no cluster"),
        (lambda config: config.path.write_bytes(b"\xff{"), "not a cluster file"),
        (lambda config: config.path.write_text('{"format": 3, "new": 1}'), "format 3"),
        (lambda config: config.keys.secret.unlink(), "beside the cluster file"),
        (lambda config: config.keys.secret.write_bytes(b""), "damaged"),
        (lambda config: config.keys.folder.chmod(0o755), "open to all users"),
        (lambda config: config.keys.private_key.write_bytes(b""), "certificates"),
    ],
)
def test_a_damaged_cluster_is_explained(config, damage, message):
    damage(config)
    with pytest.raises(InputError, match=message):
        ClusterConfig.load(config.path).open_ledger()


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (MachineOptions(), "choose with --address"),
        (MachineOptions(address="127.0.0.1", etcd="no-such-etcd"), "install etcd"),
        (MachineOptions(address="127.0.0.9", nodes=0), "at least one node"),
        (MachineOptions(address="127.0.0.9", nodes=2, port=65535), "ports"),
    ],
)
def test_a_machine_that_cannot_start_says_why(config, tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        run_machine(config, tmp_path / "data", options)


def test_certificates_satisfy_a_strict_verifier(config):
    for context in (config.caller_tls, config.server_tls):
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    caller, server = Tls(config.caller_tls, is_caller=True), Tls(config.server_tls, is_caller=False)
    for _ in range(2):
        caller.decrypt(server.output())
        server.decrypt(caller.output())
    assert server.decrypt(caller.encrypt(b"hello")) == b"hello"
