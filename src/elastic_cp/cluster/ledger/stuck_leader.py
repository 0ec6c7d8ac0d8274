"""Has etcd elect another leader when this member leads, but its entries reach no majority.

A host that loses its large packets still gets its heartbeats through, so nobody calls an election. etcd
hands the lead only to a member that has caught up. So the member is paused until the others have missed it,
which Raft tolerates at any moment, and which changes nothing on its disk.
"""

import asyncio
import contextlib
import logging
import signal
import sys
from pathlib import Path
from typing import Never

from elastic_cp.cluster.ledger import etcd_log
from elastic_cp.cluster.ledger.gateway import Gateway
from elastic_cp.protocol.core.ports import LedgerUnavailable
from elastic_cp.protocol.core.tasks import now

LOOK_EVERY_S = 1.0
STUCK_LOOKS = 5
"""Doubled for each recent pause, so that a large entry gets over a thin link in the end."""
RECENT_S = 600.0
PAUSE_S = 3.0
"""A follower calls an election after 1 to 2 s."""

log = logging.getLogger(__name__)


async def keep_watch(etcd: asyncio.subprocess.Process, member: Gateway, folder: Path) -> Never:
    pauses, last, looks = list[float](), None, 0
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        committed = await _committed_as_leader(member)
        is_stuck = committed is not None and committed == last and await _has_more(folder, committed)
        last, looks = committed, looks + 1 if is_stuck else 0
        pauses = [each for each in pauses if now() - each < RECENT_S]
        if looks >= STUCK_LOOKS << len(pauses):
            log.warning(
                "this member leads the ledger, but its writes reach no majority, so it lets another lead;"
                " check whether this host's network loses large packets"
            )
            await _pause(etcd)
            pauses, looks = [*pauses, now()], 0


async def _committed_as_leader(member: Gateway) -> int | None:
    """The last entry that it has committed, or None unless it leads."""
    with contextlib.suppress(LedgerUnavailable):
        status = await member.post_patiently("maintenance/status", {})
        if status.get("leader") == status["header"]["member_id"]:
            return int(status.get("raftIndex", 0))
    return None


async def _has_more(folder: Path, committed: int) -> bool:
    found = await asyncio.to_thread(etcd_log.read, folder)
    return found is not None and found.end.entry > committed


async def _pause(etcd: asyncio.subprocess.Process) -> None:
    """Another process ends the pause too, in case this one is itself paused meanwhile."""
    waking = f"import os, time; time.sleep({PAUSE_S + 1}); os.kill({etcd.pid}, {signal.SIGCONT:d})"
    waker = None
    with contextlib.suppress(OSError):
        waker = await asyncio.create_subprocess_exec(
            sys.executable, "-I", "-S", "-c", waking, stderr=asyncio.subprocess.DEVNULL
        )
    try:
        with contextlib.suppress(ProcessLookupError):
            etcd.send_signal(signal.SIGSTOP)
        await asyncio.sleep(PAUSE_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            etcd.send_signal(signal.SIGCONT)
        if waker:
            with contextlib.suppress(ProcessLookupError):
                waker.kill()
