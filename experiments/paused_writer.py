"""How likely a pause of one process is to block the other writers of a local cluster's ledger.

python experiments/paused_writer.py FOLDER

One process writes twice a second, as a leader does. Another tries the write lock at random moments.
"""

import argparse
import asyncio
import multiprocessing
import random
import sqlite3
import tempfile
import time
from pathlib import Path

from elastic_cp.cluster.ledger import sqlite_ledger
from elastic_cp.protocol.jobs.election import RENEW_EVERY_S


def keep_writing(path):
    async def write():
        ledger, revision = sqlite_ledger.SqliteLedger(path), 0
        while True:
            revision = await ledger.swap("seat", revision, random.randbytes(200))
            await asyncio.sleep(RENEW_EVERY_S)

    asyncio.run(write())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, default=60)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        path = Path(folder, "ledger")
        sqlite_ledger.create(path)
        writer = multiprocessing.Process(target=keep_writing, args=(path,), daemon=True)
        writer.start()
        time.sleep(1)
        database = sqlite3.connect(path, timeout=0, isolation_level=None)
        tries, blocked, deadline = 0, 0, time.monotonic() + arguments.seconds
        while time.monotonic() < deadline:
            time.sleep(random.expovariate(1000))
            tries += 1
            try:
                database.executescript("BEGIN IMMEDIATE; ROLLBACK")
            except sqlite3.OperationalError:
                blocked += 1
        writer.kill()
    print(f"the lock was held at {blocked} of {tries} moments: {blocked / tries:.3%}")


if __name__ == "__main__":
    main()
