"""Gives each test cluster loopback addresses of its own, so that many can run at once on the default ports.

A subnet is reserved by listening on its last address, which the kernel grants to one process only.
It stays reserved until this process ends, since a cluster's own ports are free whenever a test has killed it.
"""

import atexit
import errno
import random
import socket

from elastic_cp.cluster.config import DEFAULT_LEDGER_PORT, DEFAULT_NODE_PORT

GATE_PORT = DEFAULT_LEDGER_PORT + 2


def loopback_subnet():
    unseeded = random.SystemRandom()
    for _ in range(100):
        subnet = f"127.{unseeded.randint(1, 254)}.{unseeded.randint(0, 255)}"
        try:
            atexit.register(socket.create_server((f"{subnet}.254", GATE_PORT)).close)
            for number in range(1, 254):  # The machines of a test that was killed outlive its reservation.
                for port in (GATE_PORT, DEFAULT_NODE_PORT):
                    socket.create_server((f"{subnet}.{number}", port)).close()
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            return subnet
    raise AssertionError(f"something listens on port {GATE_PORT} or {DEFAULT_NODE_PORT} of all addresses")
