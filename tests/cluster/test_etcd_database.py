"""The reader of etcd's database, on files that real etcd wrote."""

import contextlib
import random
import struct
import zlib

import pytest
import uvloop

from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger import etcd_database, etcd_log
from tests.cluster.machines import Machines


def test_it_finds_what_was_written_and_calls_any_damage_damage(tmp_path):
    draw = random.Random(0)
    values = {f"key-{n}": draw.randbytes(draw.choice([1, 300, 9000])) for n in range(400)}
    values["largest"] = draw.randbytes(9_000_000)

    async def write():
        async with connect(cluster.config) as (_, ledger):
            keys = {await ledger.swap(key, 0, value): key for key, value in values.items()}
            await ledger.commit({"a": 0}, {"a": b"", "jobs/b": b""})
            await ledger.commit({"c": 0}, {"c": b"", "jobs/b": None})
            return keys

    with Machines(tmp_path, count=1, ledgers=1, nodes=0) as cluster:
        keys = uvloop.run(write())
        cluster[0].stop()
    folder = cluster[0].data_dir / "etcd"
    database, log = etcd_database.read(folder, checks_every_page=True), etcd_log.read(folder)
    assert len(values) < database.applied <= log.end.entry
    assert [(seat.id, seat.is_learner) for seat in database.seats] == [(log.member, False)]
    written = {(revision, f"/{key}".encode()): zlib.crc32(values[key]) for revision, key in keys.items()}
    at = max(keys) + 1
    written |= {(at, b"/a"): 0, (at, b"/jobs/b"): 0, (at + 1, b"/c"): 0, (at + 1, b"/jobs/b"): None}
    assert etcd_database.writes(folder) == written

    refused = 0
    with open(folder / "member/snap/db", "r+b", buffering=0) as file:
        for _ in range(150):
            at = file.seek(4096 * draw.randrange(400) + draw.choice([0, 8, 10, 12, 16, 24]))
            sound = file.read(length := draw.choice([1, 4, 4096]))
            file.seek(at), file.write(draw.randbytes(length))
            refused += 1
            with contextlib.suppress(etcd_database.Damaged):
                etcd_database.read(folder, checks_every_page=True), etcd_database.writes(folder)
                refused -= 1
            file.seek(at), file.write(sound)
    assert refused > 5


def leaf(number, items):
    elements, rest = b"", b""
    for index, (key, value) in enumerate(items):
        elements += struct.pack("<IIII", 0, 16 * (len(items) - index) + len(rest), len(key), len(value))
        rest += key + value
    return struct.pack("<QHHI", number, 2, len(items), 0) + elements + rest


@pytest.mark.parametrize(
    ("configuration", "is_learner"),
    [
        (b'{"voters":[5,14517796123491008689],"auto_leave":false}', False),
        (b'{"voters":[5],"learners":[14517796123491008689],"auto_leave":false}', True),
        (b'{"auto_leave":false}', True),
        (None, True),
    ],
)
def test_a_promotion_counts_that_only_rafts_configuration_shows(tmp_path, configuration, is_learner):
    """The values are shaped as etcd 3.5.16 writes them."""
    members = [
        (b"5", b'{"id":5,"peerURLs":["https://alpha:7381"],"name":"ledger-0"}'),
        (b"c", b'{"id":14517796123491008689,"peerURLs":["https://beta:7381"],"isLearner":true}'),
    ]
    buckets = {b"members": members, b"meta": [(b"confState", configuration)] * bool(configuration)}
    root = leaf(2, [(name, bytes(16) + leaf(0, items)) for name, items in buckets.items()])
    meta = struct.pack("<IIIIQQQQQ", 0xED0CDAED, 2, 4096, 0, 2, 0, 0, 3, 1)
    first = bytes(16) + meta + struct.pack("<Q", etcd_database._fnv1a(meta))
    (path := tmp_path / "member/snap/db").parent.mkdir(parents=True)
    path.write_bytes(b"".join(page.ljust(4096, b"\0") for page in (first, first, root)))
    seats = etcd_database.read(tmp_path, checks_every_page=True).seats
    assert [seat.is_learner for seat in seats] == [False, is_learner]
