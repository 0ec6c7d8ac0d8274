"""No step that gives anything up is advised for a ledger that is only busy, or being upgraded."""

import itertools
import socket
from types import SimpleNamespace

import pytest
import uvloop

from elastic_cp.cluster.ledger import operator_commands
from elastic_cp.cluster.ledger.etcd_log import Position
from tests.cluster.test_ledger_seats import report

NAMES = ("a", "b", "c")


def advice(monkeypatch, states):
    """A `mute` host takes connections and gives no report, as when it is busy or of another release."""

    async def survey(*_):
        heard = {
            name: state for name, state in zip(NAMES, states, strict=True) if state in ("votes", "waits")
        }
        return {n: report(("first",), [], Position(2, 5), votes=s == "votes") for n, s in heard.items()}, []

    with socket.create_server(("127.0.0.1", 0)) as mute, socket.socket() as down:
        down.bind(("127.0.0.1", 0))
        ports = [(mute if state == "mute" else down).getsockname()[1] for state in states]
        hosts = [
            SimpleNamespace(hostname=name, gate_address=f"127.0.0.1:{port}")
            for name, port in zip(NAMES, ports, strict=True)
        ]
        monkeypatch.setattr(operator_commands, "_current_survey", survey)
        monkeypatch.setattr(operator_commands, "ledger_hosts_of", lambda _: hosts)
        return "\n".join(uvloop.run(operator_commands.why_waiting(SimpleNamespace(path="c.json"), None)))


@pytest.mark.parametrize(
    "states",
    list(itertools.combinations_with_replacement(("votes", "waits", "mute", "down"), 3)),
    ids="-".join,
)
def test_resuming_is_named_only_for_hosts_that_are_down_and_that_the_ledger_needs(monkeypatch, states):
    said = advice(monkeypatch, states)
    is_needed = "down" in states and "mute" not in states and states.count("votes") < 2
    assert ("resume" in said) == (is_needed and set(states) != {"down"})
    assert "resume" not in said or "only if" in said
    assert ("another release" in said) == ("mute" in states)
