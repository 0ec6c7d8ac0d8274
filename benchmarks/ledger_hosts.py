"""Three ledger hosts on this machine, each an `elastic-cp node` with no nodes on its own loopback address."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import urllib.request

from elastic_cp.cluster.setup import init


def new_cluster(folder):
    subnet = f"127.77.{os.getpid() % 256}"
    return init(folder / "cluster.json", [f"{subnet}.{number}" for number in (1, 2, 3)], [])


class Host:
    def __init__(self, config, address, prefix):
        name = address.partition(":")[0]
        self.address, self.data_dir, self._process = address, config.path.with_name(name), None
        self._command = [*prefix, sys.executable, "-m", "elastic_cp", "node", "--nodes", "0"]
        self._command += ["--cluster", config.path, "--data-dir", self.data_dir, "--address", name]
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=config.caller_tls)
        )

    def start(self):
        self._process = subprocess.Popen(self._command, stderr=subprocess.DEVNULL, start_new_session=True)

    def signal(self, number):
        os.killpg(self._process.pid, number)

    def kill(self):
        if self._process:
            self.signal(signal.SIGKILL)
            self._process.wait()
            self._process = None

    def ask(self, path, body=None):
        """Asks its etcd member."""
        with self._opener.open(f"https://{self.address}/{path}", body, timeout=10) as answer:
            return answer.read().decode()

    def leads(self):
        status = json.loads(self.ask("v3/maintenance/status", b"{}"))
        return status.get("leader") == status["header"]["member_id"]


@contextlib.contextmanager
def running(config, prefix=()):
    with contextlib.ExitStack() as stack:
        hosts = [Host(config, address, prefix) for address in config.file.ledger_hosts]
        for host in hosts:
            stack.callback(host.kill)
            host.start()
        yield hosts
