"""A ledger whose leader's entries reach nobody, and one that is merely slow."""

import asyncio
import base64
import contextlib
import json
import os
import socket
import ssl
import threading
from types import SimpleNamespace

import pytest
import uvloop

from elastic_cp import Cluster
from elastic_cp.cluster.config import connect
from elastic_cp.cluster.ledger.etcd_ledger import PAGE_VALUES, EtcdLedger
from elastic_cp.cluster.ledger.etcd_process import ledger_hosts_of
from elastic_cp.model.problem import Settings
from elastic_cp.protocol.access.control import LEDGER_PATIENCE_S, Control
from elastic_cp.protocol.core import distance
from elastic_cp.protocol.core.ports import Entry, LedgerUnavailable, Member
from elastic_cp.protocol.core.records import JobRecord, Lease, Spec
from elastic_cp.protocol.core.registry import Registry, encode
from elastic_cp.protocol.jobs.messages import Look, News, Progress, ReadKey
from elastic_cp.tensor.source import InputOptions
from tests.cluster.machines import Machines
from tests.cluster.test_machines import count_up, member_id
from tests.simulation.loop import Process, Scheduler

LARGEST_PACKET = 1000
LEADER = Member(
    id="m-0", machine="m", address="m:1", incarnation="1", host="m", pid=1, data_dir="", memory_bytes=1
)
SEAT = encode(Lease(LEADER, 1))
SILENT = SimpleNamespace(call=lambda *_: asyncio.Future())


def behind_proxy(machine):
    subnet, _, number = machine.address.rpartition(".")
    return f"{subnet}.{int(number) + 100}"


class Links(contextlib.ExitStack):
    """Carries what etcd's members send each other. A large packet of `lossy` holds up its connection."""

    lossy = None

    def __init__(self, machines):
        super().__init__()
        self._mended = threading.Event()
        self.callback(self.mend)
        for machine, host in zip(machines, ledger_hosts_of(machines.config), strict=True):
            listener = self.enter_context(socket.create_server((host.hostname, host.port + 1)))
            self.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self._accept, args=(listener, machine), daemon=True).start()

    def mend(self):
        self.lossy = None
        self._mended.set()

    def _accept(self, listener, machine):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._relay, args=(*listener.accept(), machine), daemon=True).start()

    def _relay(self, caller, origin, machine):
        def is_callers():
            etcds = [each for each in self.lossy.processes() if each.name() == "etcd"]
            return any(each.laddr == origin for etcd in etcds for each in etcd.net_connections("tcp4"))

        with caller, contextlib.suppress(OSError), socket.socket() as callee:
            callee.connect((behind_proxy(machine), caller.getsockname()[1]))
            back = callee, caller, lambda: machine is self.lossy
            threading.Thread(target=self._carry, args=back, daemon=True).start()
            self._carry(caller, callee, is_callers)

    def _carry(self, source, sink, is_from_lossy):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if len(data) > LARGEST_PACKET and self.lossy and is_from_lossy():
                    self._mended.wait()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_the_ledger_goes_on_when_its_leader_loses_its_large_packets(tmp_path):
    async def write_and_read():
        async with connect(machines.config) as (_, ledger):
            registry = Registry(ledger, LEDGER_PATIENCE_S)
            await registry.create_job(JobRecord(id="large", submitted_at=0, spec=None, reason=text))
            return (await registry.job("large")).reason

    text = os.urandom(10 * LARGEST_PACKET).hex()
    machines = Machines(tmp_path, nodes=0)
    with Links(machines) as links:
        links.push(machines)
        for machine in machines:
            machine.start_by_command(machines.path, "--listen", behind_proxy(machine))
        machines.wait_ready()
        count_up(machines)
        seats = [member_id(machines, number) for number in range(3)]
        links.lossy = lossy = machines.leader()
        assert uvloop.run(write_and_read()) == text
        links.mend()
        assert [member_id(machines, number) for number in range(3)] == seats
        next(each for each in machines if each is not lossy).kill()
        assert count_up(machines) == 2


class VirtualBridge:
    """Runs a client's calls in virtual time."""

    def __init__(self):
        self._scheduler = Scheduler()
        self._loop = Process(self._scheduler, "client", pytest.fail)

    @property
    def now(self):
        return self._scheduler.now

    def run(self, work):
        task = self._loop.create_task(work)
        self._scheduler.run(lambda: task.done() or self.now > 1000)
        return task.result()


class SlowMembers:
    """Stand-ins with one database. A transaction takes COMMIT_S, as three fsyncs of 1.4 s do."""

    COMMIT_S = 4.2

    def __init__(self, jobs=0):
        records = (JobRecord(id=f"{number:03}", submitted_at=0, spec=None) for number in range(jobs))
        self.stored = {f"/jobs/{each.id}".encode(): (base64.b64encode(encode(each)), 1) for each in records}
        self.revision, self.takes_writes, self.is_silent = 1, True, False

    async def post(self, address, path, body):
        request = json.loads(body)
        if self.is_silent:
            await asyncio.Future()
        if path == "cluster/member/list":
            return {"members": [{"ID": name} for name in "abc"]}
        if path != "kv/txn":
            return self._header() | (self._range(request) if path == "kv/range" else {})
        step = request["success"][0]
        if put := step.get("request_put"):
            if not self.takes_writes:
                raise OSError("the connection was reset")
            key = base64.b64decode(put["key"])
            if self.stored.get(key, ("", 0))[1] == request["compare"][0]["mod_revision"]:
                self.revision += 1
                self.stored[key] = put["value"], self.revision
                # This member is one fsync behind the next, which refuses the repeat.
                return await asyncio.sleep(self.COMMIT_S * 4 / 3, self._header() | {"succeeded": True})
            step = request["failure"][0]
        found = {"responses": [{"response_range": self._range(step["request_range"])}]}
        return await asyncio.sleep(self.COMMIT_S, self._header() | found)

    def _header(self):
        return {"header": {"revision": self.revision, "member_id": "a"}}

    def _range(self, keys):
        start = base64.b64decode(keys["key"])
        end = base64.b64decode(keys.get("range_end", "")) or start + b"\0"
        found = [
            {"key": base64.b64encode(key), "value": value, "mod_revision": revision}
            for key, (value, revision) in sorted(self.stored.items())
            if start <= key < end
        ]
        return {"kvs": found[: keys.get("limit")], "more": len(found) > keys.get("limit", 1)}

    def run(self, call):
        ledger = EtcdLedger(["a", "b", "c"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        ledger.gateway._post_once, self.clock = self.post, VirtualBridge()
        return self.clock.run(call(ledger))


def test_a_slow_write_is_not_called_lost_because_its_own_repeat_is_refused():
    assert SlowMembers().run(lambda ledger: ledger.swap("key", 0, b"value")) == 2


def test_a_slow_write_that_another_has_forestalled_is_not_confirmed():
    with pytest.raises(LedgerUnavailable):
        SlowMembers(jobs=1).run(lambda ledger: ledger.swap("jobs/000", 0, b"value"))


def test_a_command_waits_for_as_long_as_a_slow_ledger_answers_and_shows_a_stall():
    members, stalls = SlowMembers(jobs=20 * PAGE_VALUES), []
    jobs = members.run(lambda ledger: Registry(ledger, LEDGER_PATIENCE_S, on_stall=stalls.append).jobs())
    assert len(jobs) == 20 * PAGE_VALUES and stalls and members.clock.now > LEDGER_PATIENCE_S


def test_a_command_still_ends_when_the_answers_stop():
    async def list_jobs(ledger):
        asyncio.get_running_loop().call_later(20, setattr, members, "is_silent", True)
        await Registry(ledger, LEDGER_PATIENCE_S).jobs()

    with pytest.raises(LedgerUnavailable):
        (members := SlowMembers(jobs=20 * PAGE_VALUES)).run(list_jobs)
    assert members.clock.now <= 20 + LEDGER_PATIENCE_S


def test_a_command_still_ends_when_only_its_reads_are_answered():
    members, record = SlowMembers(), JobRecord(id="new", submitted_at=0, spec=None)
    members.takes_writes = False
    with pytest.raises(LedgerUnavailable, match="reset"):
        members.run(lambda ledger: Registry(ledger, LEDGER_PATIENCE_S).create_job(record))
    assert members.clock.now <= LEDGER_PATIENCE_S + 2 * members.COMMIT_S


@pytest.mark.parametrize(
    "look", [lambda cluster: cluster.job("j").status(), lambda cluster: cluster.jobs()[0]]
)
def test_a_silent_leader_shows_in_time_although_its_host_led_the_ledger_too(look):
    """As the commands `status JOB` and `jobs` ask. The ledger answers once it has elected another."""
    spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=2))
    record = JobRecord(id="j", submitted_at=0, spec=spec, state="running")
    stored = {"seat": Entry(SEAT, 1), "jobs/j": Entry(encode(record), 2)}

    def once_elected(answer):
        return asyncio.sleep(max(0, 2 - clock.now), answer)

    ledger = SimpleNamespace(
        peek=lambda key: once_elected(stored[key]),
        read=lambda key: once_elected(stored[key]),
        scan=lambda _: once_elected({"jobs/j": stored["jobs/j"]}),
    )
    clock, cluster = VirtualBridge(), Cluster.__new__(Cluster)
    cluster._control = Control(SILENT, ledger)
    cluster._bridge, cluster._run = clock, clock.run
    assert look(cluster).state == "stalled" and clock.now < 4.5


def test_a_distant_client_has_time_to_greet_the_leader_after_greeting_the_ledger():
    spec = Spec(inputs=(), options=InputOptions(), settings=Settings(rank=2))
    record = JobRecord(id="j", submitted_at=0, spec=spec, state="running")
    stored = {"seat": Entry(SEAT, 1), "jobs/j": Entry(encode(record), 2)}

    async def read(key):
        distance.measure(asyncio.get_running_loop())
        distance.note_answer(await asyncio.sleep(max(0.25, 2.5 - clock.now), 0.25))
        return stored[key]

    def call(_, request):
        answers = {ReadKey: (encode(record), 2), Look: News(record, Progress(epoch=0, phase=""), ())}
        return asyncio.sleep(1.25, answers.get(type(request), LEADER))

    ledger, network = SimpleNamespace(read=read, peek=read), SimpleNamespace(call=call)
    clock, cluster = VirtualBridge(), Cluster.__new__(Cluster)
    cluster._control, cluster._bridge, cluster._run = Control(network, ledger), clock, clock.run
    assert cluster.job("j").status().state == "running"


def test_a_submission_shows_a_stall_while_the_leader_renews_its_lease_but_cannot_be_called():
    clock, told = VirtualBridge(), []
    ledger = SimpleNamespace(peek=lambda _: asyncio.sleep(0, Entry(SEAT, 1 + int(2 * clock.now))))
    clock.run(Control(SILENT, ledger, on_stall=lambda why: told.append((clock.now, why))).until_assembled())
    assert told and told[0][0] < 5 and "coordinator" in told[0][1]
