import asyncio
import time

import psutil
import pytest

from elastic_cp.cluster.ledger.etcd_process import EtcdProcess, LedgerHost, Program
from elastic_cp.cluster.setup import init

STUBBORN = """#!/bin/sh
trap 'touch "$0.asked"' TERM
echo $$ > "$0.new" && mv "$0.new" "$0.pid"
while :; do sleep 0.05; done
"""


def test_etcd_is_asked_to_stop_and_killed_no_sooner_than_3_seconds_later(tmp_path):
    program, host = tmp_path / "etcd", LedgerHost("only", "127.0.0.1", 7380)
    program.write_text(STUBBORN)
    program.chmod(0o700)
    keys = init(tmp_path / "cluster.json", [host.hostname], ()).keys

    async def seconds_to_stop():
        running = asyncio.create_task(
            EtcdProcess(Program(str(program), (3, 4, 23)), host, host.hostname, tmp_path, keys).run([host])
        )
        while not (tmp_path / "etcd.pid").exists():
            await asyncio.sleep(0.05)
        began = time.monotonic()
        running.cancel()
        await asyncio.wait([running])
        return time.monotonic() - began

    assert asyncio.run(seconds_to_stop()) >= 3
    assert (tmp_path / "etcd.asked").exists()
    assert not psutil.pid_exists(int((tmp_path / "etcd.pid").read_text()))


@pytest.mark.parametrize(
    ("release", "prefix"), [((3, 5, 21), "experimental-"), ((3, 6, 0), ""), ((3, 6, 18), "")]
)
def test_etcd_gets_only_the_name_of_a_setting_that_its_release_knows(tmp_path, release, prefix):
    """3.6 ends at once if it is given both, by flags or by the environment."""
    program, host = tmp_path / "etcd", LedgerHost("only", "127.0.0.1", 7380)
    program.write_text('#!/bin/sh\n{ printf "%s\\n" "$@"; env; } > "$0.given"\n')
    program.chmod(0o700)
    keys = init(tmp_path / "cluster.json", [host.hostname], ()).keys
    asyncio.run(EtcdProcess(Program(str(program), release), host, host.hostname, tmp_path, keys).run([host]))
    given = (tmp_path / "etcd.given").read_text().lower().replace("_", "-").splitlines()
    assert [line for line in given if "client-san" in line] == [
        f"--{prefix}peer-skip-client-san-verification=true"
    ]
