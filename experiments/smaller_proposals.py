"""What 16-bit and sparse proposals would cost and save, for 1.56 MB of shared rows. See journal/relays.md.

    python experiments/smaller_proposals.py

Both carry their error forward. The costs do not depend on the values, so these are random.
"""

import time

import numpy as np

SHAPE = (12_177, 32)
LINK_BYTES_PER_S = 150e6
SPARSE_SHARE = 0.1


def plain(rows, error, total):
    total += rows
    return rows.nbytes


def brain_floats(rows, error, total):
    error += rows
    sent = ((error.view(np.uint32) + 0x8000) >> 16).astype(np.uint16)
    error -= (sent.astype(np.uint32) << 16).view(np.float32)
    total += (sent.astype(np.uint32) << 16).view(np.float32)  # At the relay.
    return sent.nbytes


def largest_tenth(rows, error, total):
    error += rows
    flat, kept = error.ravel(), int(SPARSE_SHARE * error.size)
    places = np.argpartition(np.abs(flat), -kept)[-kept:].astype(np.uint32)
    values = flat[places]
    flat[places] = 0
    total.ravel()[places] += values  # At the relay.
    return places.nbytes + values.nbytes


if __name__ == "__main__":
    rows = np.random.default_rng(0).standard_t(2, SHAPE).astype(np.float32)
    for send in (plain, brain_floats, largest_tenth):
        error, total, times = np.zeros_like(rows), np.zeros_like(rows), []
        for _ in range(50):
            began = time.thread_time()
            size = send(rows, error, total)
            times.append(time.thread_time() - began)
        cpu_ms, link_ms = 1e3 * np.mean(times), 1e3 * size / LINK_BYTES_PER_S
        print(
            f"{send.__name__:14} {size / 1e6:.2f} MB  {cpu_ms:4.1f} ms of CPU  {link_ms:4.1f} ms on the link"
        )
