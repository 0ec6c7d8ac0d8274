"""What a ledger's value has lost, such as an erased rider, is in none of its files."""

import asyncio

import pytest

from elastic_cp.cluster.ledger import sqlite_ledger


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write-ahead log keeps earlier pages")
def test_a_replaced_value_leaves_a_local_ledgers_files(tmp_path):
    async def stored():
        sqlite_ledger.create(path := tmp_path / "ledger.sqlite")
        ledger = sqlite_ledger.SqliteLedger(path)
        await ledger.swap("datasets/taps", 0, b"card != C00007")
        await ledger.swap("datasets/taps", 1, b"card != hashed")
        contents = b"".join(each.read_bytes() for each in tmp_path.iterdir())
        await ledger.close()
        return contents

    assert b"C00007" not in asyncio.run(stored())
