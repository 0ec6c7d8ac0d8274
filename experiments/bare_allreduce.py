"""What an allreduce costs in Python with nothing around it: blocking sockets, fixed buffers, no coordinator.

Every process sends a slice of its rows to each owner, which adds them up and sends the sum back. It has no
framing, sequence numbers, retries or saving, so it bounds what a dedicated path for `sync` could gain.
"""

import argparse
import json
import multiprocessing
import socket
import threading
import time

import numpy as np

PAYLOAD_BYTES = [4 * 32 * (stations + 168 + 9) for stations in (1200, 12_000)]
WARM_UP_ROUNDS = 20


def receive(link: socket.socket, rows: np.ndarray) -> None:
    if link.recv_into(rows, rows.nbytes, socket.MSG_WAITALL) != rows.nbytes:
        raise ConnectionError("the peer has gone")


def own(listener: socket.socket, processes: int, floats: int, rounds: int) -> None:
    links = [listener.accept()[0] for _ in range(processes)]
    part = np.empty(floats, np.float32)
    for _ in range(rounds):
        total = np.zeros(floats, np.float32)
        for link in links:
            receive(link, part)
            total += part
        for link in links:
            link.sendall(total)


def work(rank: int, listeners: list[socket.socket], processes: int, payload: int, rounds: int) -> None:
    mine = np.ones((len(listeners), payload // 4 // len(listeners)), np.float32)
    if rank < len(listeners):
        threading.Thread(target=own, args=(listeners[rank], processes, mine.shape[1], rounds)).start()
    links = [socket.create_connection(listener.getsockname()) for listener in listeners]
    total, times = np.empty_like(mine), []
    for link in links:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(rounds):
        times.append(time.perf_counter())
        for link, rows in zip(links, mine, strict=True):
            link.sendall(rows)
        for link, rows in zip(links, total, strict=True):
            receive(link, rows)
    assert (total == processes).all()
    if rank == processes - 1:
        median_ms = round(1000 * float(np.median(np.diff(times)[WARM_UP_ROUNDS:])), 3)
        report = {"processes": processes, "owners": len(links), "payload_bytes": payload}
        print(json.dumps(report | {"median_ms": median_ms}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=16)
    parser.add_argument("--owners", type=int, nargs="+", default=[2, 4, 8])
    parser.add_argument("--rounds", type=int, default=300)
    args = parser.parse_args()
    for payload in PAYLOAD_BYTES:
        for owners in args.owners:
            listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(owners)]
            for listener in listeners:
                listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            rest = (listeners, args.processes, payload, args.rounds)
            fork = multiprocessing.get_context("fork")
            workers = [fork.Process(target=work, args=(rank, *rest)) for rank in range(args.processes)]
            for worker in workers:
                worker.start()
            for worker in workers:
                worker.join()


if __name__ == "__main__":
    main()
