"""The second member's answer does not wait for the leader's disk, and a copy that lags is no witness.

The members are stand-ins, on which a read that needs the leader never ends, as behind a slow disk.
"""

import asyncio
import base64
import json
import ssl

import pytest

from elastic_cp.cluster.ledger.etcd_ledger import EtcdLedger
from elastic_cp.protocol.core.ports import Entry

POLLS = 3
"""How often a member that lags is asked before it catches up."""
NEVER_S = 10


class Member:
    def __init__(self, *values, applied=10, coming=()):
        """The one key has had `values`, at the revisions from 1."""
        self.values, self.applied, self.coming, self.polls = list(values), applied, list(coming), 0

    async def answer(self, path, request):
        if path == "cluster/member/list":
            return {"members": [{"ID": name} for name in "abc"]}
        if path == "kv/txn" and "compare" in request:
            self.values.append(base64.b64decode(request["success"][0]["request_put"]["value"]))
            return {"header": self.header(), "succeeded": True}
        if path == "kv/txn":
            return {"header": self.header(), "responses": [{"response_range": self.range(len(self.values))}]}
        if path == "kv/range" and not request.get("serializable"):
            await asyncio.Future()
        self.polls += 1
        if self.coming and self.polls > POLLS:
            self.values, self.applied, self.coming = self.values + self.coming, 10, []
        if path == "maintenance/status":
            return {"header": self.header(), "raftAppliedIndex": self.applied}
        if (revision := request.get("revision", len(self.values))) > len(self.values):
            raise ValueError("required revision is a future revision")
        return {"header": self.header(), **self.range(revision)}

    def header(self):
        return {"revision": len(self.values), "member_id": "a"}

    def range(self, revision):
        key, value = map(base64.b64encode, (b"/key", self.values[revision - 1]))
        return {"kvs": [{"key": key, "value": value, "mod_revision": revision}]}


def outcome(members, call, patience_s=NEVER_S):
    """None if it does not end. The first member is asked first."""

    async def post(address, path, body):
        return await members[int(address)].answer(path, json.loads(body))

    async def main():
        ledger = EtcdLedger(["0", "1", "2"], ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
        ledger.gateway._post_once, ledger.gateway._preferred = post, 0
        done, _ = await asyncio.wait([asyncio.create_task(call(ledger))], timeout=patience_s)
        return done.pop().result() if done else None

    return asyncio.run(main())


def lagging(*coming):
    return [Member(b"old", applied=9, coming=coming) for _ in range(2)]


def test_a_write_is_confirmed_once_another_member_has_applied_it():
    assert outcome([Member(b"old"), *lagging(b"new")], lambda ledger: ledger.swap("key", 1, b"new")) == 2


@pytest.mark.parametrize("first", [[b"old", b"new"], [b"old"]], ids=["sound", "missed the write"])
def test_a_read_waits_for_a_member_that_lags_but_not_for_the_leader(first):
    assert outcome([Member(*first), *lagging(b"new")], lambda ledger: ledger.read("key")) == Entry(b"new", 2)


def test_a_write_that_the_others_have_not_taken_is_not_confirmed():
    members = [Member(b"old"), *lagging(b"another")]
    assert outcome(members, lambda ledger: ledger.swap("key", 1, b"new"), patience_s=1) is None


def test_a_witness_that_has_missed_a_write_does_not_take_the_read_back():
    members = [Member(b"old", b"new"), Member(b"old"), Member(b"old", applied=9)]
    assert outcome(members, lambda ledger: ledger.read("key"), patience_s=1) is None
